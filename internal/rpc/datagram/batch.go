package datagram

import (
	"net/netip"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// Batch collects messages, so that one system call sends them.
type Batch struct {
	endpoint *Endpoint
	// requestID and startTime are set with the first request.
	requestID uint64
	startTime time.Time
	// packets refers to sealed.
	packets           []Packet
	plaintext, sealed []byte
}

var batchPool = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch. Its use ends with Send.
func (e *Endpoint) NewBatch() *Batch {
	batch := batchPool.Get().(*Batch)
	batch.endpoint = e
	return batch
}

// AddRequest copies payload, which has 1 to MaxPayloadSize bytes. It reports whether peer answers datagrams. If
// peer has only stopped answering, it still adds the request, because that may be packet loss.
func (b *Batch) AddRequest(peer clustermap.ServerID, payload []byte) (isOpen bool) {
	if b.startTime.IsZero() {
		b.startTime = time.Now()
	}
	address, isOpen := b.endpoint.startRequest(peer, b.startTime)
	if address.IsValid() {
		b.addRequest(peer, address, payload)
	}
	return isOpen
}

func (b *Batch) addRequest(peer clustermap.ServerID, address netip.AddrPort, payload []byte) {
	if b.requestID == 0 {
		b.requestID = b.endpoint.requestIDs.addID()
	}
	b.addPacket(address, append(b.endpoint.appendHeader(b.plaintext[:0], kindRequest, peer, b.requestID), payload...))
}

func (b *Batch) addReply(request *Message, payload []byte) {
	b.addPacket(request.source, append(b.endpoint.appendHeader(b.plaintext[:0], kindReply, request.Sender, request.requestID), payload...))
}

func (b *Batch) addPacket(address netip.AddrPort, plaintext []byte) {
	start := len(b.sealed)
	b.plaintext, b.sealed = plaintext, b.endpoint.config.Keys.SealDatagram(b.sealed, plaintext)
	b.packets = append(b.packets, Packet{Address: address, Bytes: b.sealed[start:]})
}

// Send sends the messages, and never blocks.
func (b *Batch) Send() {
	if len(b.packets) > 0 {
		b.endpoint.config.Socket.SendPackets(b.packets)
	}
	*b = Batch{packets: b.packets[:0], plaintext: b.plaintext, sealed: b.sealed[:0]}
	batchPool.Put(b)
}
