package shard

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/clockcache"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// File is an open shard file. It is safe for concurrent use. A read of a truncated file may fail with io.EOF.
type File struct {
	Header *Header

	file            vfs.File
	index           IndexReader
	ownPages        ownPages
	bodyOffset      int64
	checksumsOffset int64
	// offsetTables is nil before UseCaches.
	offsetTables *clockcache.Cache
}

// Open reads only the header of the file at path. A damaged header is errcode.Corrupt.
func Open(fs vfs.FS, path string) (*File, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	header := &Header{}
	headerSize, err := format.Decode(file, header)
	if err == nil {
		err = header.Validate()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return newFile(file, header, headerSize), nil
}

// GetBodyOffset returns the offset of the body in the file that starts with h.
func (h *Header) GetBodyOffset() (int64, error) {
	encoded, err := format.Encode(h)
	return alignUp(int64(len(encoded))), err
}

func newFile(file vfs.File, header *Header, headerSize int64) *File {
	bodyOffset := alignUp(headerSize)
	pages := io.NewSectionReader(file, bodyOffset+header.GetDataSize(header.ShardIndex), header.Index.Size())
	return &File{
		Header:          header,
		file:            file,
		index:           IndexReader{Volume: header.Volume, Summary: header.Index, Pages: pages},
		ownPages:        findOwnPages(header),
		bodyOffset:      bodyOffset,
		checksumsOffset: bodyOffset + header.GetBodySize(header.ShardIndex),
	}
}

// Close invalidates the sections that f has returned.
func (f *File) Close() error {
	f.releaseTables()
	return f.file.Close()
}

// Size returns the file length that the header implies.
func (f *File) Size() int64 {
	return f.checksumsOffset + getChecksumsSize(f.checksumsOffset-f.bodyOffset)
}

// VerifySize returns errcode.Corrupt unless the file has Size bytes.
func (f *File) VerifySize() error {
	size, err := f.file.Size()
	if err == nil && size != f.Size() {
		return errcode.Corrupt.Errorf("shard %d of volume %s has %d bytes, expected %d", f.Header.ShardIndex, f.Header.Volume, size, f.Size())
	}
	return err
}

// A mark is a number of zero bytes after the end of the file, with which VerifySize fails.
const (
	corruptionMarkSize = 1
	ioErrorMarkSize    = 2
)

// MarkCorrupt durably records a checksum mismatch.
func (f *File) MarkCorrupt() error { return f.addMark(corruptionMarkSize) }

// MarkIOError durably records a failed read.
func (f *File) MarkIOError() error { return f.addMark(ioErrorMarkSize) }

func (f *File) addMark(markSize int64) error {
	if f.VerifySize() != nil {
		return nil
	}
	return f.setMarkSize(markSize)
}

// HasIOErrorMark reports whether the file has the size that MarkIOError gives it.
func (f *File) HasIOErrorMark() bool {
	size, err := f.file.Size()
	return err == nil && size == f.Size()+ioErrorMarkSize
}

// RemoveMark undoes MarkIOError. The caller has verified every block.
func (f *File) RemoveMark() error { return f.setMarkSize(0) }

func (f *File) setMarkSize(markSize int64) error {
	return errors.Join(f.file.Truncate(f.Size()+markSize), f.file.Sync())
}

// FindNeedle looks id up in the index.
func (f *File) FindNeedle(id photoid.ID) (entry IndexEntry, found bool, err error) {
	index := f.index
	index.Pages = lookupReader{f}
	return index.Find(id)
}

// lookupReader reads the index for a client, so an overloaded disk may refuse it.
type lookupReader struct{ *File }

func (r lookupReader) ReadAt(page []byte, offset int64) (int, error) {
	offset += r.bodyOffset + r.Header.GetDataSize(r.Header.ShardIndex)
	section := vfs.Section{File: r.file, Offset: offset, Length: int64(len(page)), Class: ioscheduler.IndexRead}
	if err := section.Load(context.Background()); err != nil {
		return 0, err
	}
	return r.file.ReadAt(page, offset)
}

// ListNeedleIDs returns the IDs of the index in the order of photoid.Compare.
func (f *File) ListNeedleIDs() ([]photoid.ID, error) {
	return f.index.listPageIDs(0, len(f.index.Summary.FenceKeys))
}

// HasChecksumMismatch reports whether the index has the key and the cookie of id with another checksum.
func (f *File) HasChecksumMismatch(id photoid.ID) bool { return f.index.HasChecksumMismatch(id) }

// GetSection returns an unverified range of the data, which may extend into the zero padding of a data shard.
func (f *File) GetSection(offset, length int64) (vfs.Section, error) {
	start, end, err := f.clipToStoredData(offset, length)
	if err != nil {
		return vfs.Section{}, err
	}
	section := vfs.Section{File: f.file, Offset: f.bodyOffset + offset, Length: length}
	if end-start < length {
		section.File = paddedFile{File: f.file, paddingOffset: f.bodyOffset + end}
	}
	return section, nil
}

// VerifyRange checks the blocks that hold a range of the data.
func (f *File) VerifyRange(offset, length int64) error {
	start, end, err := f.clipToStoredData(offset, length)
	for start -= start % BlockSize; start < end && err == nil; start += ChunkSize {
		err = f.VerifyBlocks(start, min(ChunkSize, alignUp(end)-start))
	}
	return err
}

func (f *File) clipToStoredData(offset, length int64) (start, end int64, err error) {
	storedSize, paddedSize := f.Header.GetDataSize(f.Header.ShardIndex), f.Header.GetDataSize(clustermap.DataShardCount)
	return min(offset, storedSize), min(offset+length, storedSize), checkRange(offset, length, paddedSize)
}

// GetBlocks returns at most ChunkSize bytes of whole blocks of the body, unverified, and their stored checksums.
func (f *File) GetBlocks(offset, length int64) (blocks vfs.Section, checksums []byte, err error) {
	if err := f.Header.checkBlockRange(offset, length); err != nil {
		return vfs.Section{}, nil, err
	}
	return f.locateBlocks(offset, length)
}

func (f *File) locateBlocks(offset, length int64) (blocks vfs.Section, checksums []byte, err error) {
	checksums = make([]byte, getChecksumsSize(length))
	if _, err := f.file.ReadAt(checksums, f.checksumsOffset+getChecksumsSize(offset)); err != nil {
		return vfs.Section{}, nil, err
	}
	return vfs.Section{File: f.file, Offset: f.bodyOffset + offset, Length: length}, checksums, nil
}

// VerifyBlocks checks whole blocks of the body with one read, for which it allocates length bytes.
func (f *File) VerifyBlocks(offset, length int64) error {
	if err := cmp.Or(f.Header.checkBlockRange(offset, length%ChunkSize), checkRange(offset, length, f.Header.GetBodySize(f.Header.ShardIndex))); err != nil {
		return err
	}
	section, checksums, err := f.locateBlocks(offset, length)
	if err != nil {
		return err
	}
	blocks, err := section.Read()
	if err != nil {
		return err
	}
	defer blocks.Release()
	return f.Header.VerifyBlocks(offset, blocks.Bytes, checksums)
}

// paddedFile reads as zeros from paddingOffset on. It is not a syscall.Conn, so it is never sent with sendfile.
type paddedFile struct {
	vfs.File
	paddingOffset int64
}

func (f paddedFile) Load(ctx context.Context, class ioscheduler.Class, offset, length int64) error {
	return vfs.Section{File: f.File, Offset: offset, Length: min(max(f.paddingOffset-offset, 0), length), Class: class}.Load(ctx)
}

func (f paddedFile) ReadAt(destination []byte, offset int64) (int, error) {
	storedLength := min(max(f.paddingOffset-offset, 0), int64(len(destination)))
	if count, err := f.File.ReadAt(destination[:storedLength], offset); int64(count) < storedLength {
		return count, err
	}
	clear(destination[storedLength:])
	return len(destination), nil
}
