package needlelog

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// The damage list holds the record offsets of damaged needles, in a sector of its own. Open verifies the needles
// that it names, so it needs no checksum, and an outdated entry is harmless.
const (
	damageListOffset    = 512
	damageListSize      = 512
	damageListEntrySize = 8
)

// PersistDamage makes the next Open check the needles that are damaged now. It writes even after a Failure,
// because a full disk is a reason why a needle is not replaced, and this write needs no space.
func (l *Log) PersistDamage() error {
	if hasChanged, err := l.writeDamageList(); !hasChanged || err != nil {
		return err
	}
	return l.syncCheckpoint()
}

func (l *Log) writeDamageList() (hasChanged bool, err error) {
	if !l.GetStatus(0).IsDamaged {
		return false, nil
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	list := l.encodeDamageList()
	if list == nil || bytes.Equal(list, l.writtenDamageList) {
		return false, nil
	}
	if _, err := l.watchedFile.WriteAt(list, damageListOffset); err != nil {
		return false, err
	}
	l.writtenDamageList = list
	return true, nil
}

func (l *Log) encodeDamageList() (list []byte) {
	var offsets []int64
	l.mutex.RLock()
	for key := range l.damagedNeedles {
		offsets = append(offsets, l.index[key].recordOffset)
	}
	l.mutex.RUnlock()
	slices.Sort(offsets)
	for _, offset := range offsets[:min(len(offsets), damageListSize/damageListEntrySize)] {
		list = binary.BigEndian.AppendUint64(list, uint64(offset))
	}
	return list
}

func parseDamageList(block []byte) map[int64]bool {
	offsets := map[int64]bool{}
	for entry := range slices.Chunk(block[damageListOffset:][:damageListSize], damageListEntrySize) {
		if offset := int64(binary.BigEndian.Uint64(entry)); offset != 0 {
			offsets[offset] = true
		}
	}
	return offsets
}

// verifyListedNeedles enters the damage that the list names, and that still exists, into the Status.
func (l *Log) verifyListedNeedles(reader io.ReaderAt, offsets map[int64]bool) error {
	for key, value := range l.index {
		if !offsets[value.recordOffset] {
			continue
		}
		contents := make([]byte, framePrefixSize+value.recordSize)
		if _, err := reader.ReadAt(contents, value.recordOffset-framePrefixSize); err != nil && !IsDamage(err) {
			return err
		}
		if verifyContents(key.getID(l.identity.Volume), value.recordOffset, contents) != nil {
			l.damagedNeedles[key] = true
		}
	}
	return nil
}
