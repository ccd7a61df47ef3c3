package traffic

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

const (
	prefixSize = 16
	// windowOffsetCount is small so that the windows overlap, and verification reads from the CPU cache.
	windowOffsetCount = 1 << 16
)

// content is a photo's bytes: a pseudorandom prefix, which makes it unique, followed by a window of
// a random pool that all photos share.
type content struct{ prefix, window []byte }

func (c content) getSize() int { return len(c.prefix) + len(c.window) }

func (c content) copyTo(destination []byte) {
	copy(destination[copy(destination, c.prefix):], c.window)
}

// matchesAt requires offset <= getSize().
func (c content) matchesAt(offset int, body []byte) bool {
	prefix := c.prefix[min(offset, len(c.prefix)):]
	splitIndex := min(len(prefix), len(body))
	return bytes.HasPrefix(prefix, body[:splitIndex]) && bytes.HasPrefix(c.window[max(0, offset-len(c.prefix)):], body[splitIndex:])
}

// contentGenerator derives each photo from the seed and its index, so that any driver can verify it.
type contentGenerator struct {
	seed    uint64
	sizes   []workload.SizeRange
	weights weightTable
	pool    []byte
}

func newContentGenerator(seed uint64, sizes []workload.SizeRange) *contentGenerator {
	generator := &contentGenerator{seed: seed, sizes: sizes}
	maxSize := 0
	for _, size := range sizes {
		generator.weights.addWeight(size.Weight)
		maxSize = max(maxSize, size.MaxBytes)
	}
	generator.pool = make([]byte, windowOffsetCount+maxSize)
	_, _ = generator.newStream(0).Read(generator.pool) // ChaCha8.Read never fails.
	return generator
}

func (g *contentGenerator) newStream(streamIndex uint64) *rand.ChaCha8 {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], g.seed)
	binary.LittleEndian.PutUint64(key[8:], streamIndex)
	return rand.NewChaCha8(key)
}

func (g *contentGenerator) getContent(photoIndex uint32) content {
	stream := g.newStream(1 + uint64(photoIndex))
	random := rand.New(stream)
	sizeRange := g.sizes[g.weights.chooseIndex(random)]
	size := sizeRange.MinBytes + random.IntN(sizeRange.MaxBytes-sizeRange.MinBytes+1)
	window := g.pool[random.IntN(windowOffsetCount):]
	prefix := make([]byte, min(size, prefixSize))
	_, _ = stream.Read(prefix)
	return content{prefix, window[:size-len(prefix)]}
}

// weightTable holds cumulative weights.
type weightTable []float64

func (t *weightTable) addWeight(weight float64) {
	if len(*t) > 0 {
		weight += (*t)[len(*t)-1]
	}
	*t = append(*t, weight)
}

func (t weightTable) chooseIndex(random *rand.Rand) int {
	// The target is in (0, total], which excludes the entries of weight zero.
	index, _ := slices.BinarySearch(t, (1-random.Float64())*t[len(t)-1])
	return index
}
