// Package datagram exchanges small, encrypted messages between the servers of a cluster, without a connection.
// It neither repeats nor orders them. See docs/formats/wire.md and journal/digest-polls.md.
package datagram

import (
	"encoding/binary"
	"net/netip"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

const (
	formatVersion = 1
	headerSize    = 42
	// MaxPacketSize is below the least MTU of IPv6, so no packet is fragmented.
	MaxPacketSize = 1024
	// MaxPayloadSize bounds Message.Payload.
	MaxPayloadSize = MaxPacketSize - auth.DatagramOverhead - headerSize
)

const (
	kindRequest = iota
	kindReply
)

// Packet is one datagram. Address is its destination or its source.
type Packet struct {
	Address netip.AddrPort
	Bytes   []byte
}

// Socket is UDP, or its simulation.
type Socket interface {
	// ReceivePackets calls handle with each batch until the socket is closed. The batch is valid only during the call.
	ReceivePackets(handle func([]Packet))
	// SendPackets never blocks, and drops what it cannot send. It is safe for concurrent use.
	SendPackets([]Packet)
	Close() error
}

// Message is a request or a reply that has arrived.
type Message struct {
	Sender clustermap.ServerID
	// SenderVersion is that of the sender's boot.
	SenderVersion uint64
	Payload       []byte

	kind      byte
	requestID uint64
	source    netip.AddrPort
}

// Handler runs on the goroutine that receives the packets, so it must not block. Its arguments are valid only during a call.
type Handler interface {
	// AnswerRequest appends a reply to destination, or nothing. A request may be a copy of any earlier one.
	AnswerRequest(destination []byte, request *Message) []byte
	// HandleReplies receives replies to recent requests of this process. One may arrive several times.
	HandleReplies(replies []Message)
}

// Config is the socket of a server and its identity.
type Config struct {
	Socket Socket
	// Keys is nil in a cluster without a key.
	Keys    *auth.Keyring
	Cluster clustermap.ClusterID
	ID      clustermap.ServerID
	// GetBoot describes this process. A superseded one answers no request.
	GetBoot func() (version uint64, isSuperseded bool)
}

// Endpoint sends and receives the datagrams of one server. It is safe for concurrent use. A nil endpoint reaches no peer.
type Endpoint struct {
	config     Config
	requestIDs requestIDSet

	mutex sync.Mutex
	paths map[clustermap.ServerID]*path
}

// NewEndpoint returns an endpoint that knows no peer.
func NewEndpoint(config Config) *Endpoint {
	return &Endpoint{config: config, paths: map[clustermap.ServerID]*path{}}
}

// Close closes the socket, and may be called again.
func (e *Endpoint) Close() {
	if e != nil {
		_ = e.config.Socket.Close()
	}
}

// Serve passes the authentic messages for e to handler, until Close. It answers probes itself.
func (e *Endpoint) Serve(handler Handler) {
	if e == nil {
		return
	}
	var replies []Message
	var message Message
	var plaintexts []byte
	scratch := make([]byte, 0, MaxPayloadSize)
	e.config.Socket.ReceivePackets(func(packets []Packet) {
		replies, plaintexts = replies[:0], plaintexts[:0]
		answers := e.NewBatch()
		for _, packet := range packets {
			extended, isAuthentic := e.config.Keys.OpenDatagram(plaintexts, packet.Bytes)
			if !isAuthentic || !e.parseMessage(&message, extended[len(plaintexts):], packet.Address) {
				continue
			}
			switch plaintexts = extended; {
			case message.kind == kindReply:
				if e.recordReply(message.Sender); len(message.Payload) > 0 {
					replies = append(replies, message)
				}
			case len(message.Payload) == 0:
				answers.addReply(&message, nil)
			default:
				if payload := handler.AnswerRequest(scratch, &message); len(payload) > 0 {
					answers.addReply(&message, payload)
				}
			}
		}
		if answers.Send(); len(replies) > 0 {
			handler.HandleReplies(replies)
		}
	})
}

func (e *Endpoint) appendHeader(destination []byte, kind byte, receiver clustermap.ServerID, requestID uint64) []byte {
	version, _ := e.config.GetBoot()
	destination = append(destination, formatVersion, kind)
	for _, field := range [...]uint64{uint64(e.config.Cluster), uint64(receiver), uint64(e.config.ID), version, requestID} {
		destination = binary.LittleEndian.AppendUint64(destination, field)
	}
	return destination
}

func (e *Endpoint) parseMessage(message *Message, plaintext []byte, source netip.AddrPort) (isAccepted bool) {
	if len(plaintext) < headerSize || plaintext[0] != formatVersion {
		return false
	}
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(plaintext[2+8*index:]) }
	if clustermap.ClusterID(getField(0)) != e.config.Cluster || clustermap.ServerID(getField(1)) != e.config.ID {
		return false
	}
	*message = Message{
		Sender: clustermap.ServerID(getField(2)), SenderVersion: getField(3), Payload: plaintext[headerSize:],
		kind: plaintext[1], requestID: getField(4), source: source,
	}
	_, isSuperseded := e.config.GetBoot()
	return message.kind == kindRequest && !isSuperseded || message.kind == kindReply && e.requestIDs.containsID(message.requestID)
}
