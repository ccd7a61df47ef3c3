package history

import (
	"encoding/hex"
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

func TestFileRoundTripIsCompact(t *testing.T) {
	const readCount = 50_000
	random := rand.New(rand.NewPCG(1, 2))
	h := newSealedHistory()
	h.Counters = Counters{ServedBytes: 5}
	stopServers(5, 6, 1)(h)
	for index := range readCount {
		h.Reads = append(h.Reads, Read{FromSeconds(1.8e9 + float64(index)/1200), uint32(300 + 2000*random.ExpFloat64()), random.Uint32N(1_000_000), Exact})
	}
	path := filepath.Join(t.TempDir(), "history")
	require.NoError(t, Format.Save(path, h))
	loaded, err := Format.Load(path)
	require.NoError(t, err)
	assert.Equal(t, h, loaded)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	t.Logf("%.2f bytes per read", float64(len(content))/readCount)
	assert.Less(t, len(content), 5*readCount)

	_, err = FileFormat[History]("other format").Load(path)
	require.ErrorContains(t, err, "another format")
	require.NoError(t, os.WriteFile(path, content[:len(content)-1], 0o600))
	_, err = Format.Load(path)
	require.ErrorContains(t, err, path)
}

func TestReadListGoldenBytes(t *testing.T) {
	encoded, err := ReadList{{301, 5, 128, Failed}, {300, 200, 1, Exact}}.MarshalBinary()
	require.NoError(t, err)
	assert.Equal(t, "ac0201"+"c80105"+"018001"+"0002", hex.EncodeToString(encoded))
	assert.Error(t, new(ReadList).UnmarshalBinary(encoded[:1]))
	assert.Error(t, new(ReadList).UnmarshalBinary(encoded[:3]))
}

func TestParseFaultLog(t *testing.T) {
	log, err := ParseFaultLog(strings.NewReader(`{"server": "a", "down_s": 1.5, "up_s": 3, "new_address": true}` + "\r\n\n" + `{"server": "b", "down_s": 2}
		{"server": "a", "files": ["/d/shards/0000002a-00000000000000ff-09-0000000000000001.shard", "/d/identity", "/d/journals/0000002a.journal.tmp"]}`))
	require.NoError(t, err)
	assert.Equal(t, []Outage{{Interval{1_500_000, 3 * second}, "a", true}, {Interval{2 * second, Never}, "b", false}}, log.Outages)
	assert.Equal(t, []File{{Interval: Interval{0, Never}, Server: "a", Kind: datadir.Shards, Volume: 42, ShardIndex: 9}}, log.Files)

	for text, expected := range map[string]string{
		`{"down_s": 1}`: "server is required", `{"server": "a", "down_s": 2, "up_s": 1}`: "earlier down_s", `{"server": "a"} {"host": "a"}`: "record 2",
	} {
		_, err := ParseFaultLog(strings.NewReader(text))
		assert.ErrorContains(t, err, expected)
	}
}

func TestFigureEncodesInfinity(t *testing.T) {
	encoded, err := json.Marshal([]Figure{1.23456789, Figure(math.Inf(1))})
	require.NoError(t, err)
	assert.JSONEq(t, `[1.23457, "+Inf"]`, string(encoded))
}
