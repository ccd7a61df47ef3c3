package needlelog

import (
	"io"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// maxReorderDistance is the number of frames by which SearchNeedle lets concurrent uploads overtake each other.
const maxReorderDistance = 128

// SearchNeedle returns the unverified record of a needle. It relies on the order of the keys' sequence numbers, in which
// a primary writes its frames, so a miss proves no absence. It may run concurrently with itself and with ScanFrames.
func (u *UnscannedLog) SearchNeedle(id photoid.ID) (record vfs.Section, found bool) {
	reader := &vfs.TolerantReader{File: u.log.watchedFile}
	for _, distance := range []int64{0, maxReorderDistance} {
		offset := u.bisectFrames(reader, int64(id.Key.Sequence())-distance)
		for range 3*distance + 1 {
			frame, found, _ := u.log.findNextFrame(reader, offset, u.size) // The scan reports a read error.
			if !found {
				break
			}
			if frame.needle.ID == id && frame.endOffset() <= u.size {
				file := vfs.GetUnwatchedFile(u.log.watchedFile)
				return vfs.Section{File: file, Offset: frame.offset + framePrefixSize, Length: int64(frame.needle.RecordSize())}, true
			}
			offset = frame.endOffset()
		}
	}
	return vfs.Section{}, false
}

// bisectFrames returns the end of the frames whose sequence number is below sequence.
func (u *UnscannedLog) bisectFrames(reader io.ReaderAt, sequence int64) int64 {
	low, high := int64(firstFrameOffset), u.size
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
