package reconcile

import (
	"bytes"
	"context"
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// fragmentSize is the shortest part of an ID that identifies it: the first 13 characters hold the volume and the key.
const fragmentSize = 13

// The sets in which a fragment was seen.
const (
	inExportedWord byte = 1 << iota
	inOrphan
)

// fragmentIndex finds an orphan of which the export has a part. A program that wraps or cuts a cell ends a word there,
// so the part is at the start or the end of a word.
type fragmentIndex struct{ *partitions }

func (f *fragmentIndex) addExportedText(text []byte) error {
	return f.addFragment(text, inExportedWord)
}

func (f *fragmentIndex) addOrphan(id photoid.ID) error {
	for text := []byte(id.String()); len(text) >= fragmentSize; text = text[1:] {
		if err := f.addFragment(text[:fragmentSize], inOrphan); err != nil {
			return err
		}
	}
	return nil
}

// addFragment stores text as the last bytes of an ID.
func (f *fragmentIndex) addFragment(text []byte, set byte) error {
	var encoded [photoid.BinarySize]byte
	for index, character := range text {
		encoded[photoid.BinarySize-fragmentSize+index] = character | 0x20 // This lowers a letter, and keeps a digit.
	}
	var key photoid.ID
	if err := key.UnmarshalBinary(encoded[:]); err != nil {
		return err
	}
	return f.addID(key, set)
}

// checkOrphans fails if the export has a fragment of an orphan.
func (f *fragmentIndex) checkOrphans(ctx context.Context) error {
	var example []byte
	if err := f.visitIDs(ctx, func(key photoid.ID, sets byte) {
		if sets == inExportedWord|inOrphan {
			example = bytes.TrimLeft(key.Append(nil), "\x00")
		}
	}); err != nil {
		return fmt.Errorf("search the export for fragments of IDs: %w", err)
	}
	if example != nil {
		return errcode.InvalidArgument.Errorf("the export has only a fragment of the ID of a stored photo, near %q: "+
			"its program wraps or cuts long values; use a format that does not, such as CSV", example)
	}
	return nil
}
