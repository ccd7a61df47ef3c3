package admission

import (
	"cmp"
	"container/list"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// Pool is a use of memory. A request that holds memory of one pool waits for memory of later pools, on any server.
// Each pool has a guaranteed share, or always admits one user, so no pool can lock out another.
// A share holds the largest photo, unless PlanMemory has shrunk the limit.
type Pool int

const (
	// DownloadPool holds the photos of HTTP responses.
	DownloadPool Pool = iota
	// ReplyPool holds the replies to the calls of clients and of routed operations.
	ReplyPool
	// UploadPool holds the request bodies of clients.
	UploadPool
	// ReconstructionPool holds the ranges and the output of reconstructions.
	ReconstructionPool
	// StripedReconstructionPool replaces that pool for large photos, which hold their memory while they take turns.
	// It has no share, but one of them can always run.
	StripedReconstructionPool
	// JobPool holds the stripes of seals, repairs and moves. It has no share, but one job can always run.
	JobPool
	// PeerPool holds the request bodies of other nodes, and the ranges that are sent to them.
	PeerPool
	poolCount
)

func (p Pool) hasShare() bool { return p != JobPool && p != StripedReconstructionPool }

const (
	minMemoryLimit = 512 << 20
	// The limit has shareCount shares. Any pool may use those that are guaranteed to none.
	shareCount = 8
	// A transfer may be evicted once it is maxTransferLag behind MinTransferRate, in bytes per second.
	MinTransferRate = 1 << 20
	maxTransferLag  = 500 * time.Millisecond
	// evictionInterval is the time between searches for such transfers while requests wait for memory.
	evictionInterval = maxTransferLag / 16
)

// ErrMemoryExhausted is the refusal or the eviction of a Reservation in this process.
var ErrMemoryExhausted = errcode.Overloaded.Errorf("the server is overloaded: its memory for photo transfers is exhausted")

// GetMemoryLimit returns the memory limit of a server that accepts photos of up to maxPhotoSize bytes.
func GetMemoryLimit(maxPhotoSize int64) int64 { return max(minMemoryLimit, shareCount*maxPhotoSize) }

// poolSizes holds the reserved bytes of each pool.
type poolSizes [poolCount]int64

// memoryLimit bounds the reservations of a process.
type memoryLimit struct {
	size int64
	// totalUsed is the sum of used, for readers without the mutex.
	totalUsed atomic.Int64

	mutex sync.Mutex
	used  poolSizes
	// oversized holds the reservation of each pool, if any, that far exceeds a share and is charged for only that.
	// So a photo that was stored under a higher size limit is still served.
	oversized [poolCount]*Reservation
	// waiters holds *memoryWaiter, the newest first, so a backlog of stalled clients does not delay later requests.
	waiters list.List
	// transfers holds the *Reservation between StartTransfer and FinishTransfer.
	transfers  list.List
	isEvicting bool
}

type memoryWaiter struct {
	reservation *Reservation
	size        int64
	element     *list.Element
	// done is closed when the waiter leaves the list.
	done chan struct{}
}

// getFreeBytes returns the bytes that pool could add while the pools hold used.
func (m *memoryLimit) getFreeBytes(used poolSizes, pool Pool) int64 {
	freeBytes := m.size
	for other, usedBytes := range used {
		if Pool(other) != pool && Pool(other).hasShare() {
			usedBytes = max(usedBytes, m.size/shareCount)
		}
		freeBytes -= usedBytes
	}
	return freeBytes
}

// getRequiredFreeBytes returns the free bytes with which r may grow to size. They include a headroom that rises with
// size, to half a share for the largest photo, so that no size locks out a smaller one. A share's only user needs none.
func (m *memoryLimit) getRequiredFreeBytes(r *Reservation, size int64) int64 {
	switch isOnlyUser := m.used[r.pool] == r.size; {
	case isOnlyUser && r.pool == JobPool:
		return math.MinInt64
	case isOnlyUser && r.pool.hasShare():
		return size - r.size
	}
	return size - r.size + int64(math.Sqrt(float64(size)*float64(m.size/shareCount))/2)
}

func (m *memoryLimit) setSize(r *Reservation, size int64) {
	m.used[r.pool] += size - r.size
	m.totalUsed.Add(size - r.size)
	if r.size = size; size == 0 && m.oversized[r.pool] == r {
		m.oversized[r.pool] = nil
	}
}

// tryGrow reports whether r needs no further wait to reach size.
func (m *memoryLimit) tryGrow(r *Reservation, size int64) bool {
	if size <= r.size || r.isReleased || r.isEvicted.Load() || m.oversized[r.pool] == r {
		return true
	}
	// The buffers for a photo within the size limit exceed a share by less than a quarter.
	isOversized := size > max(m.size, minMemoryLimit)/shareCount*5/4 && r.pool != JobPool && m.oversized[r.pool] == nil
	if isOversized {
		size = max(r.size, m.size/shareCount)
	}
	canGrow := m.getFreeBytes(m.used, r.pool) >= m.getRequiredFreeBytes(r, size)
	if !canGrow && r.pool == StripedReconstructionPool && m.used[r.pool] == 0 {
		// It exceeds the limit, because a charge would take the shares of the other pools.
		canGrow, isOversized, size = true, true, 1
	}
	if canGrow {
		if m.setSize(r, size); isOversized {
			m.oversized[r.pool] = r
		}
	}
	return canGrow
}

func (m *memoryLimit) addWaiter(r *Reservation, size int64) *memoryWaiter {
	waiter := &memoryWaiter{reservation: r, size: size, done: make(chan struct{})}
	waiter.element = m.waiters.PushFront(waiter)
	if !m.isEvicting {
		m.isEvicting = true
		time.AfterFunc(0, m.runEviction)
	}
	return waiter
}

func (m *memoryLimit) wakeWaiters() {
	for element := m.waiters.Front(); element != nil; {
		waiter := element.Value.(*memoryWaiter)
		if element = element.Next(); m.tryGrow(waiter.reservation, waiter.size) {
			m.waiters.Remove(waiter.element)
			close(waiter.done)
		}
	}
}

func (m *memoryLimit) runEviction() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isEvicting = m.waiters.Len() > 0; m.isEvicting {
		m.evictSlowest()
		m.wakeWaiters()
		time.AfterFunc(evictionInterval, m.runEviction)
	}
}

// evictSlowest gives each waiter the bytes of as many lagging transfers as it needs, the slowest first. It evicts none
// for a waiter that would still not fit. The bytes change hands at once, or a new request would take them, so
// the limit is exceeded until the aborted goroutines have run.
func (m *memoryLimit) evictSlowest() {
	lagging := m.listLaggingTransfers()
	for element := m.waiters.Front(); element != nil && len(lagging) > 0; element = element.Next() {
		waiter := element.Value.(*memoryWaiter)
		victims, isEnough := m.selectVictims(lagging, waiter)
		if !isEnough {
			continue
		}
		for _, victim := range victims {
			victim.isEvicted.Store(true)
			m.setSize(victim, 0)
			victim.abort()
		}
		m.setSize(waiter.reservation, max(waiter.size, waiter.reservation.size))
		for len(lagging) > 0 && lagging[0].size == 0 {
			lagging = lagging[1:]
		}
	}
}

// selectVictims asks for no headroom if the victims hold as many bytes as waiter adds, because the free bytes then do not fall.
func (m *memoryLimit) selectVictims(lagging []*Reservation, waiter *memoryWaiter) (victims []*Reservation, isEnough bool) {
	r, used := waiter.reservation, m.used
	if r.isEvicted.Load() || r.isReleased {
		return nil, false
	}
	requiredFreeBytes := min(m.getFreeBytes(used, r.pool)+waiter.size-r.size, m.getRequiredFreeBytes(r, waiter.size))
	for _, victim := range lagging {
		if m.getFreeBytes(used, r.pool) >= requiredFreeBytes {
			break
		}
		// No other pool can use the bytes of a guaranteed share.
		if victim.size > 0 && victim != r && (victim.pool == r.pool || used[victim.pool] > m.size/shareCount) {
			used[victim.pool] -= victim.size
			victims = append(victims, victim)
		}
	}
	return victims, m.getFreeBytes(used, r.pool) >= requiredFreeBytes
}

// listLaggingTransfers returns the transfers that may be evicted, the slowest first.
func (m *memoryLimit) listLaggingTransfers() (lagging []*Reservation) {
	now := time.Now()
	for element := m.transfers.Front(); element != nil; element = element.Next() {
		if r := element.Value.(*Reservation); r.size > 0 && now.Sub(r.progressTime) > maxTransferLag {
			lagging = append(lagging, r)
		}
	}
	getRate := func(r *Reservation) float64 { return float64(r.transferredBytes) / now.Sub(r.startTime).Seconds() }
	// Of equally slow transfers, the oldest stays first.
	slices.SortStableFunc(lagging, func(a, b *Reservation) int { return cmp.Compare(getRate(a), getRate(b)) })
	return lagging
}
