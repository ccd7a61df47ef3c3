package protocol

import (
	"encoding/binary"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/datagram"
)

const (
	digestPollPrefixSize = 24
	volumeDigestSize     = 12
)

// AppendTo appends the payload of p. The header of its datagram holds Sender and SenderVersion.
func (p *DigestPoll) AppendTo(destination []byte) []byte {
	for _, field := range [...]uint64{uint64(p.BootID), p.Sequence, uint64(p.SendTime)} {
		destination = binary.LittleEndian.AppendUint64(destination, field)
	}
	for _, entry := range p.Volumes {
		destination = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(destination, uint32(entry.Volume)), entry.Digest)
	}
	return destination
}

// ParseMessage sets p, and reuses the memory of p.Volumes.
func (p *DigestPoll) ParseMessage(message *datagram.Message) (isValid bool) {
	payload := message.Payload
	listSize := len(payload) - digestPollPrefixSize
	if listSize < 0 || listSize%volumeDigestSize != 0 || listSize > MaxDigestPollVolumeCount*volumeDigestSize {
		return false
	}
	*p = DigestPoll{
		Sender: message.Sender, SenderVersion: message.SenderVersion, BootID: clustermap.BootID(binary.LittleEndian.Uint64(payload)),
		Sequence: binary.LittleEndian.Uint64(payload[8:]), SendTime: time.Duration(binary.LittleEndian.Uint64(payload[16:])), Volumes: p.Volumes[:0],
	}
	for list := payload[digestPollPrefixSize:]; len(list) > 0; list = list[volumeDigestSize:] {
		p.Volumes = append(p.Volumes, VolumeDigest{clustermap.VolumeID(binary.LittleEndian.Uint32(list)), binary.LittleEndian.Uint64(list[4:])})
	}
	return true
}
