package datagram

import (
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"
)

// recentRequestCount is the number of later batches after which the replies to a batch are dropped.
const recentRequestCount = 4096

// requestIDSet holds the IDs of the latest batches of requests. An ID is random, apart from its index, so that no recorded
// reply answers a later request. A counter would repeat in a virtual machine that is restored with its memory, where the
// kernel reseeds its generator.
type requestIDSet struct {
	count atomic.Uint64
	ids   [recentRequestCount]atomic.Uint64
}

// addID returns a new ID, which is not zero.
func (s *requestIDSet) addID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	index := s.count.Add(1) % recentRequestCount
	id := (binary.LittleEndian.Uint64(random[:])|1)*recentRequestCount + index
	s.ids[index].Store(id)
	return id
}

func (s *requestIDSet) containsID(id uint64) bool {
	return id != 0 && s.ids[id%recentRequestCount].Load() == id
}
