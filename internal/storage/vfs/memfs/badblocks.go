package memfs

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// DamageBlock makes the reads of the block at offset of an existing file fail with syscall.EIO, also after a crash.
// A write of the whole block repairs it. A write of a part fails, because it has to read the rest.
func (f *FS) DamageBlock(path string, offset int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.files[path].badBlockOffsets = append(f.files[path].badBlockOffsets, offset-offset%vfs.DirectAlignment)
}

func (i *inode) hasBadBlock(offset int64, length int) bool {
	return length > 0 && slices.ContainsFunc(i.badBlockOffsets, func(blockOffset int64) bool {
		return blockOffset < offset+int64(length) && offset < blockOffset+vfs.DirectAlignment
	})
}

// repairBlocks repairs the blocks that lie wholly within a written range.
func (i *inode) repairBlocks(offset int64, length int) {
	i.badBlockOffsets = slices.DeleteFunc(i.badBlockOffsets, func(blockOffset int64) bool {
		return offset <= blockOffset && blockOffset+vfs.DirectAlignment <= offset+int64(length)
	})
}
