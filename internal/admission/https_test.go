package admission

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

// handshakeCost is that of a read, as on real processes.
const handshakeCost = stepCount * stepCost

func (s *modelServer) acceptTLSConnection() {
	s.useCPU(connectionCost)
	s.controller.PaceHandshake(context.Background(), func() bool { return false })
	s.useCPU(handshakeCost)
}

// httpsClient behaves as an http.Transport: a request that finds no idle connection starts a dial, and waits for the first
// connection that any dial or request provides. clientTimeout starts once it has one.
type httpsClient struct {
	server          *modelServer
	idleConnections chan struct{}
}

func (c httpsClient) acquireConnection() {
	select {
	case <-c.idleConnections:
		return
	default:
	}
	c.server.requests.Go(func() {
		c.server.acceptTLSConnection()
		c.idleConnections <- struct{}{}
	})
	<-c.idleConnections
}

// sendRead returns context.DeadlineExceeded if it has closed its connection.
func (c httpsClient) sendRead() error {
	c.acquireConnection()
	ctx, cancel := context.WithTimeout(context.Background(), clientTimeout)
	defer cancel()
	done := make(chan error, 1)
	// The dial has paid for the connection.
	c.server.addIdleConnections(1)
	c.server.requests.Go(func() { done <- c.server.serveRead(ctx, 0) })
	select {
	case err := <-done:
		if ctx.Err() == nil {
			c.idleConnections <- struct{}{}
			return err
		}
	case <-ctx.Done():
	}
	return ctx.Err()
}

// runOpenLoop returns the counter of the reads that succeed within 2 s.
func (c httpsClient) runOpenLoop(rate int, duration time.Duration) *atomic.Int64 {
	timelyCount := new(atomic.Int64)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / time.Duration(rate)) {
		c.server.requests.Go(func() {
			for startTime := time.Now(); time.Since(startTime) < 2*time.Second; {
				if err := c.sendRead(); !errors.Is(err, context.DeadlineExceeded) {
					if err == nil && time.Since(startTime) < 2*time.Second {
						timelyCount.Add(1)
					}
					return
				}
			}
		})
	}
	return timelyCount
}

func TestHTTPSOverloadKeepsHalfOfTheGoodput(t *testing.T) {
	const seconds, maxConnectionCount = 5, 1 << 20
	var normal, overloaded *atomic.Int64
	runModel(t, clientTimeout, func(s *modelServer) {
		client := httpsClient{s, make(chan struct{}, maxConnectionCount)}
		normal = client.runOpenLoop(peakRate/3, time.Second)
		overloaded = client.runOpenLoop(4*peakRate, seconds*time.Second)
	})
	require.GreaterOrEqual(t, int(normal.Load()), peakRate/3-1)
	knownbug.ExpectFailure(t, "K780", func() error {
		if goodput := int(overloaded.Load()) / seconds; goodput < peakRate/2 {
			return fmt.Errorf("goodput is %d reads/s, expected half of the peak of %d", goodput, peakRate)
		}
		return nil
	})
}
