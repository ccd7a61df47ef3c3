package consensus

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"math"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// The layout of bbolt's file format 2. Integers have the byte order of the machine.
const (
	boltMetaPageCount = 2
	boltHeaderSize    = 16
	boltElementSize   = 16
	boltBucketSize    = 16
	boltBranchPage    = 0x01
	boltLeafPage      = 0x02

	// These offsets are from the start of a page.
	boltFlagsOffset       = 8
	boltCountOffset       = 10
	boltOverflowOffset    = 12
	boltPageSizeOffset    = 24
	boltRootOffset        = 32
	boltFreelistOffset    = 48
	boltTransactionOffset = 64
	boltChecksumOffset    = 72
)

// boltReader parses a bbolt file that may be damaged. bbolt itself trusts every page but the meta pages: a wrong
// offset is a segmentation fault, and a wrong page ID can be an endless recursion. An offset that is out of
// range panics here too, but recoverably.
type boltReader struct {
	contents     []byte
	pageSize     uint64
	visitedPages map[uint64]bool
	// checksSizes also bounds the sizes that only a write uses: those of pages, branch keys and the freelist.
	checksSizes bool
	// readsLastChild skips the other children of each branch page.
	readsLastChild bool
}

// readBoltRecords returns every record of every bucket, or errcode.Corrupt. It does not detect damage that leaves a valid tree.
func readBoltRecords(contents []byte) (recordSet, error) {
	reader, records := boltReader{contents: slices.Clip(contents)}, recordSet{}
	return records, reader.walkFile(func(bucket, key, value []byte) { records[recordKey{string(bucket), string(key)}] = bytes.Clone(value) })
}

// checkBoltPages returns errcode.Corrupt if a transaction could recurse or allocate without a bound. If isAppend
// is set, it checks only the path to the last leaf of each bucket.
func checkBoltPages(contents []byte, isAppend bool) error {
	reader := boltReader{contents: slices.Clip(contents), checksSizes: true, readsLastChild: isAppend}
	return reader.walkFile(func(_, _, _ []byte) {})
}

func (r *boltReader) walkFile(visit func(bucket, key, value []byte)) error {
	r.visitedPages = map[uint64]bool{}
	return convertPanic(func() error {
		root, err := r.findRootPage()
		if err != nil {
			return err
		}
		return r.walkPageID(root, func(bucket, header []byte) error {
			visitRecord := func(key, value []byte) error {
				visit(bucket, key, value)
				return nil
			}
			if page := binary.NativeEndian.Uint64(header); page != 0 {
				return r.walkPageID(page, visitRecord)
			}
			return r.walkPage(header[boltBucketSize:], visitRecord)
		})
	})
}

// findRootPage requires both meta pages. bbolt would fall back to the older one, and silently undo a transaction.
func (r *boltReader) findRootPage() (root uint64, err error) {
	var lastTransaction, freelist uint64
	for index := range uint64(boltMetaPageCount) {
		page, hash := r.contents[index*r.pageSize:], fnv.New64a()
		hash.Write(page[boltHeaderSize:boltChecksumOffset])
		if hash.Sum64() != binary.NativeEndian.Uint64(page[boltChecksumOffset:]) {
			return 0, errcode.Corrupt.Errorf("meta page %d fails its checksum", index)
		}
		r.pageSize = uint64(binary.NativeEndian.Uint32(page[boltPageSizeOffset:]))
		if transaction := binary.NativeEndian.Uint64(page[boltTransactionOffset:]); transaction >= lastTransaction {
			lastTransaction, root = transaction, binary.NativeEndian.Uint64(page[boltRootOffset:])
			freelist = binary.NativeEndian.Uint64(page[boltFreelistOffset:])
		}
	}
	if r.checksSizes {
		// The highest count means that the first element holds the real one, which bbolt allocates in a rollback.
		page := r.getPage(freelist)
		if binary.NativeEndian.Uint16(page[boltCountOffset:]) == math.MaxUint16 && binary.NativeEndian.Uint64(page[boltHeaderSize:]) > uint64(len(page)) {
			return 0, errcode.Corrupt.Errorf("freelist page %d has more elements than bytes", freelist)
		}
	}
	return root, nil
}

func (r *boltReader) getPage(id uint64) []byte {
	page := r.contents[id*r.pageSize:]
	if !r.checksSizes {
		return page
	}
	size := (1 + uint64(binary.NativeEndian.Uint32(page[boltOverflowOffset:]))) * r.pageSize
	return page[:size:size]
}

func (r *boltReader) walkPageID(id uint64, visit func(key, value []byte) error) error {
	page := r.getPage(id)
	if storedID := binary.NativeEndian.Uint64(page); storedID != id || r.visitedPages[id] {
		return errcode.Corrupt.Errorf("page %d has ID %d, or more than one parent", id, storedID)
	}
	r.visitedPages[id] = true
	return r.walkPage(page, visit)
}

func (r *boltReader) walkPage(page []byte, visit func(key, value []byte) error) (err error) {
	flags, count := binary.NativeEndian.Uint16(page[boltFlagsOffset:]), int(binary.NativeEndian.Uint16(page[boltCountOffset:]))
	if flags != boltBranchPage && flags != boltLeafPage {
		return errcode.Corrupt.Errorf("page has flags %#x, expected a branch or a leaf", flags)
	}
	for index := 0; index < count && err == nil; index++ {
		element := page[boltHeaderSize+index*boltElementSize:]
		if flags == boltBranchPage { // Key offset (4 bytes), key size (4), child page (8).
			if keyEnd := int(binary.NativeEndian.Uint32(element)) + int(binary.NativeEndian.Uint32(element[4:])); r.checksSizes && keyEnd > len(element) {
				return errcode.Corrupt.Errorf("key %d of a branch page ends outside the page", index)
			}
			if !r.readsLastChild || index == count-1 {
				err = r.walkPageID(binary.NativeEndian.Uint64(element[8:]), visit)
			}
		} else { // Flags (4 bytes), key offset (4), key size (4), value size (4).
			data, keySize := element[binary.NativeEndian.Uint32(element[4:]):], binary.NativeEndian.Uint32(element[8:])
			err = visit(data[:keySize], data[keySize:][:binary.NativeEndian.Uint32(element[12:])])
		}
	}
	return err
}

// convertPanic returns errcode.Corrupt if action panics. It is for code that parses stored bytes.
func convertPanic(action func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = errcode.Corrupt.Errorf("%v", cause)
		}
	}()
	return action()
}
