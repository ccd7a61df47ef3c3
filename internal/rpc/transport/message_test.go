package transport

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

type sampleMessage struct {
	offset            int64
	size              uint32
	isFirst, isSecond bool
	names             []string
}

func (m *sampleMessage) CodeFields(c *FieldCoder) {
	CodeInteger(c, &m.offset)
	CodeInteger(c, &m.size)
	c.CodeFlags(&m.isFirst, &m.isSecond)
	CodeList(c, &m.names, (*FieldCoder).CodeString)
}

func TestCompactMessageGoldenBytes(t *testing.T) {
	message := sampleMessage{offset: -1, size: 300, isSecond: true, names: []string{"ab", ""}}
	var encoded bytes.Buffer
	require.NoError(t, encodeMessage(&message, &encoded))
	require.Equal(t, "ffffffffffffffffff01"+"ac02"+"02"+"02"+"026162"+"00", hex.EncodeToString(encoded.Bytes()))

	var decoded sampleMessage
	require.NoError(t, decodeMessage(encoded.Bytes(), &decoded))
	require.Equal(t, message, decoded)
	for size := range encoded.Len() {
		require.ErrorIs(t, decodeMessage(encoded.Bytes()[:size], new(sampleMessage)), errcode.InvalidArgument, "prefix of %d bytes", size)
	}
}

func TestMalformedCompactMessageIsRefused(t *testing.T) {
	for name, text := range map[string]string{
		"surplus byte":        "00000000" + "00",
		"size over 32 bits":   "00" + "8080808010" + "0000",
		"varint over 64 bits": "ffffffffffffffffffff01" + "000000",
		"unknown flag":        "0000" + "04" + "00",
		"huge list":           "000000" + "ffffffffffffffff7f",
		"negative length":     "00000001" + "ffffffffffffffffff01",
	} {
		encoded, err := hex.DecodeString(text)
		require.NoError(t, err)
		require.ErrorIs(t, decodeMessage(encoded, new(sampleMessage)), errcode.InvalidArgument, name)
	}
}
