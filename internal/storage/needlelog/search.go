package needlelog

import (
	"io"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// maxReorderDistance is the number of frames by which SearchNeedle lets concurrent uploads overtake each other.
const maxReorderDistance = 128

// SearchNeedle returns the unverified record of a needle. It relies on the run list, which may be outdated or damaged,
// so a miss proves no absence. It may run concurrently with itself and with ScanFrames.
func (u *UnscannedLog) SearchNeedle(id photoid.ID) (record vfs.Section, found bool) {
	reader := &vfs.TolerantReader{File: u.log.watchedFile}
	// A later frame supersedes an earlier one.
	endOffset := u.size
	for _, runOffset := range slices.Backward(u.runOffsets) {
		var headEndOffset int64
		if record, found, headEndOffset = u.searchFrames(reader, id, runOffset, endOffset, maxReorderDistance); !found {
			record, found = u.searchSortedFrames(reader, id, headEndOffset, endOffset)
		}
		if found {
			return record, true
		}
		endOffset = runOffset
	}
	return u.searchSortedFrames(reader, id, firstFrameOffset, endOffset)
}

func (u *UnscannedLog) searchSortedFrames(reader io.ReaderAt, id photoid.ID, offset, endOffset int64) (record vfs.Section, found bool) {
	for _, distance := range []int{0, maxReorderDistance} {
		firstOffset := u.bisectFrames(reader, int64(id.Key.Sequence())-int64(distance), offset, endOffset)
		if record, found, _ = u.searchFrames(reader, id, firstOffset, endOffset, 3*distance+1); found {
			break
		}
	}
	return record, found
}

// searchFrames reads up to maxCount frames from offset, until it finds id. nextOffset is the end of the last one.
func (u *UnscannedLog) searchFrames(reader io.ReaderAt, id photoid.ID, offset, endOffset int64, maxCount int) (record vfs.Section, found bool, nextOffset int64) {
	for range maxCount {
		frame, isValid, _ := u.log.findNextFrame(reader, offset, endOffset) // The scan reports a read error.
		if !isValid {
			return vfs.Section{}, false, endOffset
		}
		if offset = frame.endOffset(); frame.needle.ID == id && offset <= u.size {
			file := vfs.GetUnwatchedFile(u.log.watchedFile)
			return vfs.Section{File: file, Offset: frame.offset + framePrefixSize, Length: int64(frame.needle.RecordSize())}, true, offset
		}
	}
	return vfs.Section{}, false, offset
}

// bisectFrames returns the end of the frames from low to high whose sequence number is below sequence.
func (u *UnscannedLog) bisectFrames(reader io.ReaderAt, sequence, low, high int64) int64 {
	for low < high {
		middle := low + (high-low)/2
		if high-low <= searchWindowSize {
			middle = low // A frame starts there, so this needs no search for the salt.
		}
		if frame, found, _ := u.log.findNextFrame(reader, middle, high); found && int64(frame.needle.ID.Key.Sequence()) < sequence {
			low = frame.endOffset()
		} else {
			high = middle
		}
	}
	return low
}
