package transport

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// Beyond these numbers of goroutines, a connection runs its next call itself, and so reads no further one meanwhile.
const (
	maxCallGoroutinesPerConnection = 1024
	// maxClientCallGoroutines applies to all untrusted connections together, so that waiting calls alone cause no eviction.
	// Each may still have minCallGoroutinesPerConnection.
	maxClientCallGoroutines        = 8192
	minCallGoroutinesPerConnection = 16
)

// multiplexedCalls is the state of a server's connection from its first frame with a call ID.
type multiplexedCalls struct {
	// writeMutex is held for one frame. A reply with a body first takes bodySlot, so that any other waits for at most one body.
	writeMutex wait.Mutex
	bodySlot   chan struct{}

	// goroutines keeps the connection in the server's set until its handlers have returned.
	goroutines sync.WaitGroup

	mutex   sync.Mutex
	running map[uint32]*callContext
	// nodeCallCount is the number of running calls with the scope of nodes.
	nodeCallCount int
}

// checkMultiplexing returns an error if header must close the connection.
func (c *serverConnection) checkMultiplexing(header frameHeader) error {
	switch {
	case header.callID == 0 && c.multiplexed == nil:
		return nil
	case header.callID == 0 || header.bodySize != 0 || header.methodID >= presentTokenMethod.ID || header.kind == kindCancel && header.messageSize != 0:
		return fmt.Errorf("header %+v is invalid on a multiplexed connection", header)
	case c.multiplexed == nil:
		c.multiplexed = &multiplexedCalls{bodySlot: make(chan struct{}, 1), running: map[uint32]*callContext{}}
	}
	return nil
}

// waitForMultiplexed closes a multiplexed connection, and waits for its handlers. Their contexts must have ended.
func (c *serverConnection) waitForMultiplexed() {
	if c.multiplexed != nil {
		c.abort()
		c.multiplexed.goroutines.Wait()
	}
}

func (m *multiplexedCalls) cancelCall(callID uint32) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if ctx := m.running[callID]; ctx != nil {
		ctx.cancel()
	}
}

// startMultiplexed answers request, and then calls finishCall.
func (c *serverConnection) startMultiplexed(ctx *callContext, request incomingRequest, message *buffer.Buffer) error {
	if c.server.acceptCtx.Err() != nil {
		c.finishCall(ctx, request.header, message)
		c.multiplexed.writeMutex.Lock()
		defer c.multiplexed.writeMutex.Unlock()
		return c.writeParts([][]byte{encodeCancelFrame(request.header.callID)})
	}
	var nodeCallCount, clientCallCount int64
	if request.handler.scope == auth.ScopeNode {
		nodeCallCount = 1
	}
	if !request.call.IsTrusted() {
		clientCallCount = 1
	}
	callID, isDuplicate, runningCount := request.header.callID, false, 0
	c.updateRunningCalls(func(m *multiplexedCalls) {
		if isDuplicate, runningCount = m.running[callID] != nil, len(m.running); !isDuplicate {
			m.running[callID], m.nodeCallCount = ctx, m.nodeCallCount+int(nodeCallCount)
		}
	})
	if isDuplicate {
		return fmt.Errorf("call %d is already running", callID)
	}
	answer := func() {
		if c.answerRequest(ctx, request) != nil {
			c.abort()
		}
		c.finishCall(ctx, request.header, message)
		c.server.clientCallCount.Add(-clientCallCount)
		c.updateRunningCalls(func(m *multiplexedCalls) {
			delete(m.running, callID)
			m.nodeCallCount -= int(nodeCallCount)
		})
	}
	maxRunningCount := maxCallGoroutinesPerConnection
	if clientCallCount > 0 && c.server.clientCallCount.Add(clientCallCount) > maxClientCallGoroutines {
		maxRunningCount = minCallGoroutinesPerConnection
	}
	if runningCount >= maxRunningCount {
		answer()
	} else {
		c.multiplexed.goroutines.Go(func() {
			parallel.GrowStack()
			answer()
		})
	}
	return nil
}

// updateRunningCalls gives the connection the state of the calls that run after update.
func (c *serverConnection) updateRunningCalls(update func(*multiplexedCalls)) {
	m := c.multiplexed
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := stateIdle
	if update(m); m.nodeCallCount > 0 {
		state = stateNodeRequest
	} else if len(m.running) > 0 {
		state = stateClientRequest
	}
	c.server.connections.setState(c, state)
}

// acquireBodySlot first reads a section that sendfile cannot send, so that no other reply waits for the disk. If the
// caller cancels the call meanwhile, its body is not sent.
func (c *serverConnection) acquireBodySlot(ctx context.Context, reply *Body) (release func(), _ error) {
	var copied *buffer.Buffer
	_, isPlain := c.Conn.(*tcpsocket.Socket)
	section := reply.Section
	if _, isOSFile := section.File.(syscall.Conn); section.Length > 0 && section.Length <= MaxMultiplexedReplySize && (!isPlain || !isOSFile) {
		copied = buffer.Get(int(section.Length))
		if _, err := section.File.ReadAt(copied.Bytes, section.Offset); err != nil {
			copied.Release()
			return nil, newSectionError(section, err, false).error
		}
		reply.Parts, reply.Section = append(reply.Parts[:len(reply.Parts):len(reply.Parts)], copied.Bytes), vfs.Section{}
	}
	if err := c.multiplexed.waitForBodySlot(ctx); err != nil {
		copied.Release()
		return nil, err
	}
	return func() {
		<-c.multiplexed.bodySlot
		copied.Release()
	}, nil
}

func (m *multiplexedCalls) waitForBodySlot(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	// Done would start the timer of a callContext.
	select {
	case m.bodySlot <- struct{}{}:
		return nil
	default:
	}
	select {
	case m.bodySlot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
