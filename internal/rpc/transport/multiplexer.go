package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
)

const (
	// MaxMultiplexedReplySize bounds the time for which one reply delays the others: 4 ms at 1 Gbit/s. It leaves room for the
	// headers beside 512 KiB of a photo.
	MaxMultiplexedReplySize = 516 << 10
	// maxPendingCallCount bounds the calls of a multiplexer that have no reply, the canceled ones included.
	maxPendingCallCount = 4096
	// maxInlineRequestSize fits in any empty send buffer.
	maxInlineRequestSize = 2 << 10
)

var (
	errTooManyCalls = errcode.Overloaded.Errorf("%d earlier calls to the node have no reply", maxPendingCallCount)
	errRetired      = errors.New("the connection takes no further call")
	errStalled      = fmt.Errorf("the node has sent nothing for %v after a cancel frame", drainTimeout)
)

// multiplexer runs concurrent calls on one connection. No caller blocks on the socket.
type multiplexer struct {
	*clientConnection

	mutex      sync.Mutex
	pending    map[uint32]*pendingCall
	lastCallID uint32
	// unsent holds whole frames. isWriting is set while a goroutine sends them.
	unsent    []byte
	isWriting bool
	// cancelTime is that of the first cancel frame since the last reply, or zero.
	cancelTime time.Time
	// isRetired closes the connection after its pending calls, and refuses new ones.
	isRetired bool
	// callTime is the start of the latest call.
	callTime time.Time
	// lossCount is the result of CountLostPackets, whose last change was found at lossTime.
	lossCount uint32
	lossTime  time.Time
}

// pendingCall is the part of a call that the receiving goroutine uses, also after the caller has left.
type pendingCall struct {
	replyExpectation
	transfer    *peertable.Transfer
	minCapacity int
	// ctx is nil once the caller has canceled. The mutex of the multiplexer guards it.
	ctx    context.Context
	result chan multiplexedReply
}

type multiplexedReply struct {
	header        frameHeader
	message, body *buffer.Buffer
	// refusal replaces a reply that has arrived, and err one that has not, or only in part.
	refusal, err error
	hasStarted   bool
}

func (r *multiplexedReply) release() {
	r.message.Release()
	r.body.Release()
}

func newMultiplexer(dialed *clientConnection) *multiplexer {
	m := &multiplexer{clientConnection: dialed, pending: map[uint32]*pendingCall{}, callTime: time.Now()}
	go m.receiveReplies()
	return m
}

// exchangeFrames returns nil if call received a complete reply.
func (m *multiplexer) exchangeFrames(ctx context.Context, call *outgoingCall) error {
	pending := &pendingCall{replyExpectation: call.replyExpectation, transfer: call.body.ReplyTransfer, minCapacity: call.body.MinReplyCapacity, ctx: ctx, result: make(chan multiplexedReply, 1)}
	if call.isLatencySampled {
		pending.sendTime = call.entry.RecordRequest()
	}
	callID, err := m.sendRequest(m.newRequestHeader(ctx, call), call.request, pending)
	if err != nil {
		return err
	}
	var reply multiplexedReply
	select {
	case reply = <-pending.result:
	case <-ctx.Done():
		if m.cancelCall(callID, pending) {
			return ctx.Err()
		}
		reply = <-pending.result
	}
	if call.hasReplyStarted, call.replyCluster = reply.hasStarted, reply.header.cluster; reply.err != nil {
		return reply.err
	}
	defer reply.message.Release()
	if reply.refusal != nil {
		return reply.refusal
	}
	if reply.header.kind == kindError {
		reply.body.Release()
	} else {
		call.replyBody = reply.body
	}
	return call.decodeReply(reply.header, reply.message.Bytes)
}

func (m *multiplexer) sendRequest(header frameHeader, request any, pending *pendingCall) (callID uint32, _ error) {
	encoder := encoderPool.Get().(*frameEncoder)
	defer encoder.release()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch m.callTime = time.Now(); {
	case m.isRetired:
		return 0, errRetired
	case !m.cancelTime.IsZero() && m.callTime.Sub(m.cancelTime) > drainTimeout:
		// The path may lose only large packets, which the kernel's acknowledgements do not show.
		m.isRetired = true
		go m.abort()
		return 0, errStalled
	case len(m.pending) >= maxPendingCallCount:
		return 0, &sendError{error: errTooManyCalls}
	}
	for m.lastCallID++; m.lastCallID == 0 || m.pending[m.lastCallID] != nil; {
		m.lastCallID++
	}
	header.callID = m.lastCallID
	if err := encoder.encodeFrame(header, request, Body{}); err != nil {
		return 0, &sendError{error: err}
	}
	if m.pending[header.callID] = pending; len(m.pending) == 1 {
		m.liveness.StartCall()
	}
	// The peer has read every earlier request, so this write cannot block, and needs no goroutine.
	if frame := encoder.parts[0]; len(m.pending) == 1 && !m.isWriting && len(frame) <= maxInlineRequestSize {
		m.isWriting = true
		m.liveness.WatchAcknowledgement()
		m.writeUnlocked(frame)
		if m.isWriting = len(m.unsent) > 0; m.isWriting {
			go m.sendFrames()
		}
	} else {
		m.queueFrame(frame)
	}
	return header.callID, nil
}

// cancelCall returns false if pending already has its result. The server still replies, if only with an error.
func (m *multiplexer) cancelCall(callID uint32, pending *pendingCall) (isCanceled bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pending[callID] != pending {
		return false
	}
	if pending.ctx = nil; m.cancelTime.IsZero() {
		m.cancelTime = time.Now()
	}
	m.queueFrame(encodeCancelFrame(callID))
	m.closeIfFinished()
	return true
}

// queueFrame needs m.mutex.
func (m *multiplexer) queueFrame(frame []byte) {
	m.unsent = append(m.unsent, frame...)
	m.liveness.WatchAcknowledgement()
	if !m.isWriting {
		m.isWriting = true
		go m.sendFrames()
	}
}

// sendFrames merges the frames that queue during one write into the next.
func (m *multiplexer) sendFrames() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.unsent) > 0 {
		frames := m.unsent
		m.unsent = nil
		m.writeUnlocked(frames)
	}
	m.isWriting = false
}

// writeUnlocked needs m.mutex and m.isWriting, and releases the mutex during the write.
func (m *multiplexer) writeUnlocked(frames []byte) {
	m.mutex.Unlock()
	defer m.mutex.Lock()
	if _, err := m.Write(frames); err != nil {
		m.abort()
	}
}

func (m *multiplexer) receiveReplies() {
	var err error
	for err == nil {
		err = m.receiveReply()
	}
	m.abort()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRetired = true
	for callID := range m.pending {
		m.finishCall(callID, multiplexedReply{err: err})
	}
}

// receiveReply returns an error if the connection is no longer usable.
func (m *multiplexer) receiveReply() error {
	header, err := m.readHeader()
	if err != nil {
		return err
	}
	m.liveness.RecordAcknowledgement()
	reply := multiplexedReply{header: header, hasStarted: true}
	m.mutex.Lock()
	pending := m.pending[header.callID]
	isAwaited := pending != nil && pending.ctx != nil
	if isAwaited && header.bodySize > 0 {
		reply.refusal = admission.ReserveBuffer(pending.ctx, header.bodySize)
	}
	m.cancelTime = time.Time{}
	m.mutex.Unlock()
	if pending == nil {
		return fmt.Errorf("reply header %+v belongs to no call", header)
	}
	if header.kind == kindCancel {
		// The server is shutting down, and has not started the call.
		m.retire()
		reply = multiplexedReply{err: errRetired}
	} else if err = m.readPayload(pending, &reply, isAwaited && reply.refusal == nil); err != nil {
		reply.release()
		reply = multiplexedReply{header: header, err: err, hasStarted: true}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The caller may have canceled during the body, and no further reply need follow.
	m.cancelTime = time.Time{}
	m.finishCall(header.callID, reply)
	return err
}

func (m *multiplexer) readPayload(pending *pendingCall, reply *multiplexedReply, keepsBody bool) (err error) {
	header := reply.header
	if err := m.acceptReplyHeader(&pending.replyExpectation, header); err != nil {
		return err
	}
	if reply.message, err = m.readMessage(header); err != nil {
		return err
	}
	if keepsBody {
		reply.body, err = m.readReplyBody(header.bodySize, pending.minCapacity, pending.transfer)
		return err
	}
	_, err = io.CopyN(io.Discard, &m.connection, header.bodySize)
	return err
}

// finishCall needs m.mutex.
func (m *multiplexer) finishCall(callID uint32, reply multiplexedReply) {
	if pending := m.pending[callID]; pending.ctx != nil {
		pending.result <- reply
	} else if pending.transfer.IsResumable() {
		reply.message.Release() // The caller may still read the bytes that it has received.
	} else {
		reply.release()
	}
	if delete(m.pending, callID); len(m.pending) == 0 {
		m.liveness.FinishCall()
	}
	m.closeIfFinished()
}

// retire lets the calls in flight finish. It does nothing if m is nil.
func (m *multiplexer) retire() {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRetired = true
	m.closeIfFinished()
}

// closeIfFinished needs m.mutex.
func (m *multiplexer) closeIfFinished() {
	if !m.isRetired {
		return
	}
	for _, pending := range m.pending {
		if pending.ctx != nil {
			return
		}
	}
	m.abort()
}

// getIdleDuration returns the time since the start of the latest call.
func (m *multiplexer) getIdleDuration() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.callTime)
}
