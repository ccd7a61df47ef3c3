package admission

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestReadAtMostReservesInProportionToReceivedBytes(t *testing.T) {
	const maxSize = 9 << 20
	source := bytes.Repeat([]byte("0123456789"), 1<<20)
	for _, size := range []int{0, 1, initialReadSize, initialReadSize + 1, 1 << 20, maxSize, maxSize + 1} {
		reservation := New(Config{}).NewReservation(UploadPool)
		contents, err := reservation.ReadAtMost(t.Context(), iotest.HalfReader(bytes.NewReader(source[:size])), maxSize)
		require.NoError(t, err)
		require.Equal(t, source[:min(size, maxSize)], contents.Bytes)
		require.LessOrEqual(t, int(reservation.size), max(size*readGrowthFactor, initialReadSize))
	}
}

func TestReadAtMostFailsWithoutPartialContents(t *testing.T) {
	for expected, source := range map[error]io.Reader{
		io.ErrUnexpectedEOF: io.MultiReader(strings.NewReader("prefix"), iotest.ErrReader(io.ErrUnexpectedEOF)),
		errcode.Overloaded:  bytes.NewReader(make([]byte, 1<<20)),
	} {
		contents, err := New(Config{MemoryLimit: 1 << 20}).NewReservation(UploadPool).ReadAtMost(t.Context(), source, 1<<20)
		require.ErrorIs(t, err, expected)
		require.Nil(t, contents)
	}
}
