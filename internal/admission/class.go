package admission

import (
	"math"
	"time"
)

// Class is a kind of request with its own slots and its own queue. A request that holds a slot waits only for
// classes that are declared after its own, on any server, so requests cannot wait for each other in a cycle.
type Class int

const (
	// The routed classes are the operations of a Go client or of a server's HTTP API, which call other servers.
	// RoutedRead is an HTTP read. Its slots follow the rules of saturation.go, so that slow servers cannot occupy those of others.
	RoutedRead Class = iota
	// RoutedSearch is an HTTP read or lookup of a volume without a known route. It mostly waits for lookups, and anyone can invent such an ID,
	// so it takes no slot of the others, and its timeout says nothing about the load. The memory of connections bounds its number.
	RoutedSearch
	RoutedUpload
	RoutedDelete
	RoutedLookup

	// Read, Upload and Delete are the calls that a server receives from clients and from routed operations.
	Read
	Upload
	Delete

	// Reconstruction gets a record from other servers.
	Reconstruction

	// Append writes one needle to a local log.
	Append
	// Lookup reads a local index or record in a call that cannot be canceled.
	Lookup
	// Peer is a call that is part of work which another node has admitted, or an operator's. It is never shed.
	Peer
)

const (
	// A class whose slots bound the use of the CPUs and the network has slotsPerCore of them, and at least
	// baseSlotCount. It falls to minSlotCount while most of its requests are slow.
	minSlotCount  = 16
	baseSlotCount = 128
	slotsPerCore  = 16
	// blockingSlotCount applies to a class whose requests mostly wait, so that its slots only bound goroutines.
	// It admits the highest --concurrency of "bellstore put".
	blockingSlotCount = 1024
	// deleteSlotCount lets thousands of deletes per second wait for their rounds.
	deleteSlotCount = 4096

	// maxReadWait is the promised bound of a read, so one that has waited for it has missed its deadline.
	maxReadWait = 2 * time.Second
	// maxRoutedWait absorbs a stall that the other timeouts of a request would survive.
	maxRoutedWait = 1500 * time.Millisecond
	// maxServerWait is short, because the caller can try another server. It is below the longest silence timeout
	// of callers, so a server that sheds at this delay still answers probes in time.
	maxServerWait = 500 * time.Millisecond
)

// classPolicy holds the limits of a class.
type classPolicy struct {
	name string
	// The number of slots adapts between minSlots and maxSlots. Zero means no limit.
	minSlots, maxSlots int
	// maxWait is the longest queue delay. Zero means no limit.
	maxWait time.Duration
}

// listPolicies gives a client a fixed number of slots, because its latency may be distance and not queueing.
func listPolicies(isClient bool, coreCount int) [Peer + 1]classPolicy {
	busySlotCount := max(baseSlotCount, slotsPerCore*coreCount)
	policies := [...]classPolicy{
		RoutedRead:   {"routed read", minSlotCount, math.MaxInt, maxReadWait},
		RoutedSearch: {"routed search", 0, 0, maxReadWait},
		RoutedUpload: {"routed upload", minSlotCount, busySlotCount, maxRoutedWait},
		RoutedDelete: {"routed delete", deleteSlotCount, deleteSlotCount, maxRoutedWait},
		RoutedLookup: {"routed lookup", baseSlotCount, baseSlotCount, maxRoutedWait},
		// These two wait for syncs, which may never come, so they take slots only for their later steps.
		Read:           {"read", 0, 0, maxServerWait},
		Upload:         {"upload", 0, 0, maxServerWait},
		Delete:         {"delete", deleteSlotCount, deleteSlotCount, maxServerWait},
		Reconstruction: {"reconstruction", minSlotCount, baseSlotCount, maxServerWait},
		Append:         {"append", blockingSlotCount, blockingSlotCount, maxServerWait},
		Lookup:         {"lookup", blockingSlotCount, blockingSlotCount, maxServerWait},
		Peer:           {"peer", 0, 0, 0},
	}
	if isClient {
		policies[RoutedUpload].minSlots, policies[RoutedUpload].maxSlots = blockingSlotCount, blockingSlotCount
	}
	return policies
}
