package needlelog

import (
	"net"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// maxDirectWriteSize bounds the buffer in which frames are aligned.
const maxDirectWriteSize = 2 << 20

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
		count, _ := parts.Read(scratch.Bytes[len(prefix):]) // The only error is io.EOF.
		length := len(prefix) + count
		blocks := scratch.Bytes[:vfs.AlignUp(length)]
		clear(blocks[length:])
		if err := w.file.WriteDirectAt(blocks, blockOffset); err != nil {
			return err
		}
		offset += int64(count)
		w.endOffset, w.partialBlock = offset, append(w.partialBlock[:0], blocks[length-length%vfs.DirectAlignment:length]...)
	}
	return nil
}
