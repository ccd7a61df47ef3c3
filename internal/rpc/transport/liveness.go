package transport

import (
	"net"
	"sync/atomic"
	"time"
)

const (
	// keepAliveInterval is the age of a call from which its connection sends TCP keep-alives, and their
	// period. The kernel accepts no shorter one.
	keepAliveInterval = time.Second
	// acknowledgementTimeout is the time for which the peer's kernel may leave such a connection unanswered.
	acknowledgementTimeout = 5 * time.Second
	// lossCheckInterval exceeds the time until the kernel's first retransmission timeout, which follows a loss probe.
	lossCheckInterval = 450 * time.Millisecond
)

// livenessMonitor fails a slow call whose connection the peer's host has lost, for example in a power loss.
// A probe on another connection cannot detect that: a graceful shutdown also refuses it, and a restarted
// server answers it. Idle connections and fast calls cause no packet and no system call.
type livenessMonitor struct {
	// socket is nil if the connection is not TCP.
	socket           *tcpSocket
	timer, lossTimer *time.Timer
	// isWatching is set while lossTimer runs for a write that no reply has followed.
	isWatching atomic.Bool
}

func newLivenessMonitor(socket net.Conn) *livenessMonitor {
	plain, _ := socket.(*tcpSocket)
	return &livenessMonitor{socket: plain}
}

func (m *livenessMonitor) startCall() {
	if m.timer == nil {
		m.timer = time.AfterFunc(keepAliveInterval, func() { m.setKeepAlive(true) })
	} else {
		m.timer.Reset(keepAliveInterval)
	}
}

// watchAcknowledgement closes the connection if the peer's kernel acknowledges neither the next request nor its retransmission.
// A firewall may have dropped its state while it was in the pool, and the caller then dials a new one.
func (m *livenessMonitor) watchAcknowledgement() {
	if m.socket == nil || m.isWatching.Swap(true) {
		return
	}
	if m.lossTimer == nil {
		m.lossTimer = time.AfterFunc(lossCheckInterval, m.closeIfLost)
	}
	m.lossTimer.Reset(lossCheckInterval)
}

// recordAcknowledgement makes the next write start a new period.
func (m *livenessMonitor) recordAcknowledgement() { m.isWatching.Store(false) }

func (m *livenessMonitor) closeIfLost() {
	switch quietDuration, hasTimedOut := m.socket.getAcknowledgementDelay(); {
	case hasTimedOut && quietDuration >= lossCheckInterval*9/10: // The kernel's clock is coarse.
		_ = m.socket.Close()
	case quietDuration > 0:
		m.lossTimer.Reset(lossCheckInterval)
	default:
		m.recordAcknowledgement()
	}
}

// finishCall may overtake the timer's function. The idle connection then sends needless keep-alives until its next slow call, or its expiry.
func (m *livenessMonitor) finishCall() {
	if m.lossTimer != nil {
		m.lossTimer.Stop()
		m.recordAcknowledgement()
	}
	if !m.timer.Stop() {
		m.setKeepAlive(false)
	}
}

func (m *livenessMonitor) setKeepAlive(isInCall bool) {
	config := net.KeepAliveConfig{Enable: true, Idle: keepAliveDelay, Interval: keepAliveInterval, Count: int(acknowledgementTimeout/keepAliveInterval) - 1}
	if isInCall {
		config.Idle = keepAliveInterval
	}
	if m.socket != nil {
		m.socket.setKeepAlive(config)
	}
}
