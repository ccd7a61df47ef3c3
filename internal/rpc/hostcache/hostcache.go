// Package hostcache keeps the IP addresses of host names through a DNS outage.
package hostcache

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// defaultDialTimeout bounds a dial without a deadline.
	defaultDialTimeout = 5 * time.Second
	// minLookupInterval bounds the rate of the lookups of one host name.
	minLookupInterval = time.Second
	// lookupTimeout exceeds that of a dial, because the resolver waits 5 s for each unresponsive name server.
	lookupTimeout = 30 * time.Second
	// maxRefreshDelay is the time from the start of a lookup after which dials use the previous result.
	maxRefreshDelay = 100 * time.Millisecond
)

// Cache dials host names at the IP addresses of their last successful lookup, so that a DNS outage stops no dial.
// An outdated result is safe, because each call names the cluster and the server that it is for.
type Cache struct {
	LookUpHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
	DialIP     func(ctx context.Context, network, address string) (net.Conn, error)
	// records maps a host name to its *Record.
	records sync.Map
}

// Record is the state of one host name.
type Record struct {
	cache *Cache
	name  string

	mutex sync.Mutex
	// addresses is the result of the last successful lookup, and is immutable.
	addresses []netip.Addr
	// silentAddresses have been overtaken by a later attempt since they last answered, the latest one last. It is immutable.
	silentAddresses []netip.Addr
	// lookupTime, lookupDone and lookupErr describe the last lookup, which may be running.
	lookupTime time.Time
	lookupDone chan struct{}
	lookupErr  error
	isRunning  bool
}

// GetRecord returns nil if c is nil, or if address has no host name.
func (c *Cache) GetRecord(address string) *Record {
	host, _, _ := net.SplitHostPort(address)
	if _, err := netip.ParseAddr(host); c == nil || err == nil || host == "" {
		return nil
	}
	record, _ := c.records.LoadOrStore(host, &Record{cache: c, name: host})
	return record.(*Record)
}

// DialContext returns the first TCP connection that DialResponsive gets.
func (c *Cache) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if c.GetRecord(address) == nil {
		return c.DialIP(ctx, network, address)
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultDialTimeout)
		defer cancel()
	}
	return DialResponsive(ctx, c, address, func(ctx context.Context, ipAddress string, _ bool) Attempt[net.Conn] {
		socket, err := c.DialIP(ctx, network, ipAddress)
		return Attempt[net.Conn]{Connection: socket, Err: err}
	}, func(socket net.Conn) { _ = socket.Close() })
}

// resolveAddresses returns either addresses or an error.
func (r *Record) resolveAddresses(ctx context.Context) ([]netip.Addr, error) {
	r.StartLookup()
	r.mutex.Lock()
	done := r.lookupDone
	var timeout <-chan time.Time
	if r.addresses != nil {
		timeout = time.After(time.Until(r.lookupTime.Add(maxRefreshDelay)))
	}
	r.mutex.Unlock()
	select {
	case <-done:
	case <-timeout:
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: ctx.Err().Error(), Name: r.name, IsTimeout: true}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.addresses == nil {
		return nil, r.lookupErr
	}
	return r.addresses, nil
}

// StartLookup does nothing if r is nil, or if its last lookup is recent. The lookup outlasts the dial that starts it.
func (r *Record) StartLookup() {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning || time.Since(r.lookupTime) < minLookupInterval {
		return
	}
	r.isRunning, r.lookupTime, r.lookupDone = true, time.Now(), make(chan struct{})
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		addresses, err := r.cache.LookUpHost(ctx, "ip", r.name)
		for index, ip := range addresses {
			addresses[index] = ip.Unmap()
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.isRunning, r.lookupErr = false, err; err == nil {
			r.addresses = addresses
		}
		close(r.lookupDone)
	}()
}

// IsOutdated reports whether the host no longer has the IP address of remote, or that has been silent in a dial. It is false if r is nil.
func (r *Record) IsOutdated(remote net.Addr) bool {
	tcpAddress, isTCP := remote.(*net.TCPAddr)
	if r == nil || !isTCP {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ip := tcpAddress.AddrPort().Addr().Unmap()
	return !slices.Contains(r.addresses, ip) || len(r.addresses) > 1 && slices.Contains(r.silentAddresses, ip)
}
