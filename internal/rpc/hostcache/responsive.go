package hostcache

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// firstAttemptDelay is the time after which the next address is tried too, as in RFC 8305. The delay doubles after
	// evenAttemptCount attempts, one more than the servers that may fail, so that slow servers attract few further dials.
	firstAttemptDelay = 200 * time.Millisecond
	evenAttemptCount  = 5
)

// Attempt is the result of the dial of one IP address.
type Attempt[Connection any] struct {
	Connection Connection
	Err        error
	// IsFinal is set with Err if a node has refused the caller, as the others would.
	IsFinal bool
}

// DialResponsive returns the first connection that dial makes to an IP address of address. A paused node still accepts
// connections, so dial must wait for a reply if hasAlternative is set. discard closes a surplus connection. cache may be nil.
func DialResponsive[Connection any](
	ctx context.Context, cache *Cache, address string, dial func(ctx context.Context, ipAddress string, hasAlternative bool) Attempt[Connection], discard func(Connection),
) (connection Connection, err error) {
	record := cache.GetRecord(address)
	if record == nil {
		attempt := dial(ctx, address, false)
		return attempt.Connection, attempt.Err
	}
	addresses, err := record.resolveAddresses(ctx)
	addresses = record.sortByResponsiveness(addresses)
	_, port, _ := net.SplitHostPort(address)
	type result struct {
		Attempt[Connection]
		ip netip.Addr
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(addresses))
	var pending []netip.Addr
	defer func() {
		go func() {
			for range pending {
				if surplus := <-results; surplus.Err == nil {
					discard(surplus.Connection)
				}
			}
		}()
	}()
	for index := 0; index < len(addresses) || len(pending) > 0; index++ {
		var delay <-chan time.Time
		if index < len(addresses) {
			ip := addresses[index]
			pending, delay = append(pending, ip), time.After(firstAttemptDelay<<min(max(len(pending)+1-evenAttemptCount, 0), evenAttemptCount))
			go func() { results <- result{dial(ctx, net.JoinHostPort(ip.String(), port), len(addresses) > 1), ip} }()
		}
		select {
		case <-delay:
		case done := <-results:
			position := slices.Index(pending, done.ip)
			if done.Err == nil {
				record.recordReply(done.ip, pending[:position])
			}
			if pending = slices.Delete(pending, position, position+1); done.Err == nil || done.IsFinal {
				return done.Connection, done.Err
			}
			if err = cmp.Or(err, done.Err); ctx.Err() != nil {
				return connection, err
			}
		}
	}
	return connection, err
}

// sortByResponsiveness returns addresses with the silent ones last.
func (r *Record) sortByResponsiveness(addresses []netip.Addr) []netip.Addr {
	r.mutex.Lock()
	silent := r.silentAddresses
	r.mutex.Unlock()
	return slices.SortedStableFunc(slices.Values(addresses), func(a, b netip.Addr) int {
		return cmp.Compare(slices.Index(silent, a), slices.Index(silent, b))
	})
}

// recordReply takes the addresses whose attempts have started before that of ip, and still run.
func (r *Record) recordReply(ip netip.Addr, overtaken []netip.Addr) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.silentAddresses = append(slices.DeleteFunc(slices.Clone(r.silentAddresses), func(silent netip.Addr) bool {
		return silent == ip || slices.Contains(overtaken, silent) || !slices.Contains(r.addresses, silent)
	}), overtaken...)
}
