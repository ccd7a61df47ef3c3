// Package tcpsocket holds what the transport needs of the kernel: raw system calls, socket options and the state of a connection.
package tcpsocket

import (
	"net"
	"sync/atomic"
	"time"
)

const (
	// IdleKeepAliveDelay keeps the state of an idle connection in a firewall.
	IdleKeepAliveDelay = 3 * time.Minute
	// keepAliveInterval is the age of a call from which its connection sends TCP keep-alives, and their
	// period. The kernel accepts no shorter one.
	keepAliveInterval = time.Second
	// AcknowledgementTimeout is the time for which the peer's kernel may leave such a connection unanswered.
	AcknowledgementTimeout = 5 * time.Second
	// LossCheckInterval exceeds the time until the kernel's first retransmission timeout, which follows a loss probe.
	LossCheckInterval = 450 * time.Millisecond
)

// LivenessMonitor fails a slow call whose connection the peer's host has lost, for example in a power loss.
// A probe on another connection cannot detect that: a graceful shutdown also refuses it, and a restarted
// server answers it. Idle connections and fast calls cause no packet and no system call.
type LivenessMonitor struct {
	// socket is nil if the connection is not TCP.
	socket           *Socket
	timer, lossTimer *time.Timer
	// isWatching is set while lossTimer runs for a write that no reply has followed.
	isWatching atomic.Bool
}

// NewLivenessMonitor returns a monitor that does nothing unless socket is a *Socket.
func NewLivenessMonitor(socket net.Conn) *LivenessMonitor {
	plain, _ := socket.(*Socket)
	return &LivenessMonitor{socket: plain}
}

// StartCall starts keep-alives unless FinishCall follows within keepAliveInterval.
func (m *LivenessMonitor) StartCall() {
	if m.timer == nil {
		m.timer = time.AfterFunc(keepAliveInterval, func() { m.setKeepAlive(true) })
	} else {
		m.timer.Reset(keepAliveInterval)
	}
}

// WatchAcknowledgement closes the connection if the peer's kernel acknowledges neither the next request nor its retransmission.
// A firewall may have dropped its state while it was in the pool, and the caller then dials a new one.
func (m *LivenessMonitor) WatchAcknowledgement() {
	if m.socket == nil || m.isWatching.Swap(true) {
		return
	}
	if m.lossTimer == nil {
		m.lossTimer = time.AfterFunc(LossCheckInterval, m.closeIfLost)
	}
	m.lossTimer.Reset(LossCheckInterval)
}

// RecordAcknowledgement makes the next write start a new period.
func (m *LivenessMonitor) RecordAcknowledgement() { m.isWatching.Store(false) }

// CountLostPackets returns a number that rises when a packet is lost in either direction.
func (m *LivenessMonitor) CountLostPackets() uint32 {
	if m.socket == nil {
		return 0
	}
	return m.socket.countLostPackets()
}

// GetRoundTrip returns the least round trip that the kernel has measured, or zero.
func (m *LivenessMonitor) GetRoundTrip() time.Duration {
	if m.socket == nil {
		return 0
	}
	return m.socket.getLeastRoundTrip()
}

func (m *LivenessMonitor) closeIfLost() {
	switch quietDuration, hasTimedOut := m.socket.getAcknowledgementDelay(); {
	case hasTimedOut && quietDuration >= LossCheckInterval*9/10: // The kernel's clock is coarse.
		_ = m.socket.Close()
	case quietDuration > 0:
		m.lossTimer.Reset(LossCheckInterval)
	default:
		m.RecordAcknowledgement()
	}
}

// FinishCall may overtake the timer's function. The idle connection then sends needless keep-alives until its next slow call, or its expiry.
func (m *LivenessMonitor) FinishCall() {
	if m.lossTimer != nil {
		m.lossTimer.Stop()
		m.RecordAcknowledgement()
	}
	if !m.timer.Stop() {
		m.setKeepAlive(false)
	}
}

func (m *LivenessMonitor) setKeepAlive(isInCall bool) {
	config := net.KeepAliveConfig{Enable: true, Idle: IdleKeepAliveDelay, Interval: keepAliveInterval, Count: int(AcknowledgementTimeout/keepAliveInterval) - 1}
	if isInCall {
		config.Idle = keepAliveInterval
	}
	if m.socket != nil {
		m.socket.setKeepAlive(config)
	}
}
