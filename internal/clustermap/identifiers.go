// Package clustermap defines volume placements, the address book, and the map that holds both.
package clustermap

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// VolumeID identifies a volume. Zero is not a valid ID.
type VolumeID uint32

// ServerID identifies the data directories of a server, whatever its address. Zero means no server.
type ServerID uint64

// ClusterID identifies a cluster. "master init" generates it. Zero means no ID.
type ClusterID uint64

// Generation identifies one encoding run of a volume. Those of one volume ascend in random steps.
type Generation uint64

// InstallID identifies one copy of a shard, so that a delayed drop order cannot remove a later copy.
type InstallID uint64

// BootID identifies one process start. State that a peer confirmed under another boot ID may be lost.
type BootID uint64

// NewRandomID returns a random nonzero identifier.
func NewRandomID[T ~uint32 | ~uint64]() T {
	return rand.N(^T(0)) + 1
}

func (id VolumeID) String() string   { return fmt.Sprintf("%08x", uint32(id)) }
func (id ServerID) String() string   { return fmt.Sprintf("%016x", uint64(id)) }
func (id ClusterID) String() string  { return fmt.Sprintf("%016x", uint64(id)) }
func (id Generation) String() string { return fmt.Sprintf("%016x", uint64(id)) }
func (id InstallID) String() string  { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText returns the hexadecimal form of id.
func (id VolumeID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// MarshalText returns the hexadecimal form of id.
func (id ServerID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses 8 hexadecimal digits.
func (id *VolumeID) UnmarshalText(text []byte) error {
	return parseHexadecimal(id, "volume ID", 8, text)
}

// UnmarshalText parses 16 hexadecimal digits.
func (id *ServerID) UnmarshalText(text []byte) error {
	return parseHexadecimal(id, "server ID", 16, text)
}

// MarshalText returns the hexadecimal form of id.
func (id ClusterID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses 16 hexadecimal digits, which must not all be zero.
func (id *ClusterID) UnmarshalText(text []byte) error {
	err := parseHexadecimal(id, "cluster ID", 16, text)
	if err == nil && *id == 0 {
		return fmt.Errorf("invalid cluster ID %q: expected a nonzero value", text)
	}
	return err
}

func parseHexadecimal[T ~uint32 | ~uint64](id *T, name string, digitCount int, text []byte) error {
	digits := strings.TrimSpace(string(text))
	value, err := strconv.ParseUint(digits, 16, 4*digitCount)
	if err != nil || len(digits) != digitCount {
		return fmt.Errorf("invalid %s %q: expected %d hexadecimal digits", name, text, digitCount)
	}
	*id = T(value)
	return nil
}
