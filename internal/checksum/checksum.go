// Package checksum computes CRC-32C, the checksum of photo IDs and of every file format.
package checksum

import (
	"hash"
	"hash/crc32"
)

// Size is the length of an encoded checksum in bytes.
const Size = 4

var table = crc32.MakeTable(crc32.Castagnoli)

// Compute returns the CRC-32C of data.
func Compute(data []byte) uint32 { return Update(0, data) }

// Update returns the CRC-32C of the bytes that produced previous, followed by data.
func Update(previous uint32, data []byte) uint32 { return crc32.Update(previous, table, data) }

// NewHash returns a streaming form of Compute.
func NewHash() hash.Hash { return crc32.New(table) }
