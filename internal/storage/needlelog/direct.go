package needlelog

import (
	"net"
	"slices"
	"unsafe"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	// maxDirectWriteSize bounds one write, and the buffer in which frames are aligned.
	maxDirectWriteSize = 2 << 20
	// minAlignedContentSize is the size from which a gap before a frame, of 2 KiB on average, is cheaper than a copy of its content.
	minAlignedContentSize = 64 << 10
)

var zeroBlock [vfs.DirectAlignment]byte

// computeGapSize returns the number of zeros before a directly written frame that put its content on a block boundary.
// The first frame has none, because its fixed offset identifies the salt.
func computeGapSize(offset int64, header needle.Header) int64 {
	if header.ContentSize < minAlignedContentSize || offset == firstFrameOffset {
		return 0
	}
	return -(offset + int64(framePrefixSize+header.Size())) & (vfs.DirectAlignment - 1)
}

// directWriter appends to a file in whole blocks. Like the writeback of the page cache, it writes the
// partial block at the end of the file again, and pads the new end with zeros.
type directWriter struct {
	file vfs.File
	// partialBlock holds the bytes from the last block boundary to endOffset, the end of the last append.
	partialBlock []byte
	endOffset    int64
}

// appendParts writes parts at offset, after which the file must hold no data.
func (w *directWriter) appendParts(offset int64, parts net.Buffers) error {
	scratch := buffer.Get(maxDirectWriteSize)
	defer scratch.Release()
	for len(parts) > 0 {
		prefix := scratch.Bytes[:offset%vfs.DirectAlignment]
		blockOffset := offset - int64(len(prefix))
		if offset == w.endOffset {
			copy(prefix, w.partialBlock)
		} else if _, err := w.file.ReadAt(prefix, blockOffset); err != nil {
			return err
		}
		blocks, length := gatherBlocks(scratch.Bytes, len(prefix), &parts)
		if err := w.file.WriteDirectAt(blockOffset, blocks...); err != nil {
			return err
		}
		offset = blockOffset + int64(length)
		last := blocks[len(blocks)-1]
		w.endOffset, w.partialBlock = offset, append(w.partialBlock[:0], last[len(last)-vfs.DirectAlignment:][:length%vfs.DirectAlignment]...)
	}
	return nil
}

// gatherBlocks consumes parts, up to the size of scratch, whose first prefixLength bytes precede them. It copies only
// the bytes that are not aligned both in memory and in the file. length excludes the zeros that fill the last block.
func gatherBlocks(scratch []byte, prefixLength int, parts *net.Buffers) (blocks [][]byte, length int) {
	copyStart, copyEnd := 0, prefixLength
	for length = prefixLength; len(*parts) > 0 && length < len(scratch); {
		remaining := &(*parts)[0]
		part := (*remaining)[:min(len(*remaining), len(scratch)-length)]
		address := uintptr(unsafe.Pointer(unsafe.SliceData(part)))
		if len(part) >= vfs.DirectAlignment && length%vfs.DirectAlignment == 0 && address%vfs.DirectAlignment == 0 {
			part = part[:len(part)-len(part)%vfs.DirectAlignment]
			blocks, copyStart = append(blocks, scratch[copyStart:copyEnd], part), copyEnd
		} else {
			copyEnd += copy(scratch[copyEnd:], part)
		}
		length += len(part)
		if *remaining = (*remaining)[len(part):]; len(*remaining) == 0 {
			*parts = (*parts)[1:]
		}
	}
	clear(scratch[copyEnd:vfs.AlignUp(copyEnd)])
	// The kernel refuses a direct write with an empty vector, which has no aligned address.
	return slices.DeleteFunc(append(blocks, scratch[copyStart:vfs.AlignUp(copyEnd)]), func(block []byte) bool { return len(block) == 0 }), length
}
