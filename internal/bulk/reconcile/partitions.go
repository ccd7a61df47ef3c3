package reconcile

import (
	"bufio"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"os"

	"github.com/bellhaven-photos/bellstore/internal/bulk/diskmap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const (
	partitionCount = 64
	// defaultMaxLoadedCount bounds the distinct IDs in memory, of about 50 bytes each.
	defaultMaxLoadedCount = 1 << 19
)

// partitions spreads records of an ID and a bit set over unnamed files, so that one file has every record of an ID.
type partitions struct {
	directory      string
	maxLoadedCount int
	seed           maphash.Seed
	files          [partitionCount]*os.File
	writers        [partitionCount]*bufio.Writer
}

func newPartitions(directory string) *partitions {
	return &partitions{directory: directory, maxLoadedCount: defaultMaxLoadedCount, seed: maphash.MakeSeed()}
}

func (p *partitions) closeFiles() {
	for index, file := range p.files {
		if file != nil {
			_ = file.Close() // Its contents are no longer needed.
			p.files[index] = nil
		}
	}
}

func (p *partitions) addID(id photoid.ID, sets byte) (err error) {
	index := maphash.Comparable(p.seed, id) % partitionCount
	if p.files[index] == nil {
		if p.files[index], err = diskmap.CreateUnnamedFile(p.directory); err != nil {
			return err
		}
		p.writers[index] = bufio.NewWriterSize(p.files[index], 64<<10)
	}
	_, err = p.writers[index].Write(append(id.Append(p.writers[index].AvailableBuffer()), sets))
	return err
}

// visitIDs calls visit once for each ID, with the union of its bit sets.
func (p *partitions) visitIDs(ctx context.Context, visit func(id photoid.ID, sets byte)) error {
	for index, file := range p.files {
		if file == nil {
			continue
		}
		if err := errors.Join(context.Cause(ctx), p.writers[index].Flush()); err != nil {
			return err
		}
		if err := p.visitFile(ctx, file, visit); err != nil {
			return err
		}
	}
	return nil
}

// visitFile partitions the file again if it has more than maxLoadedCount distinct IDs.
func (p *partitions) visitFile(ctx context.Context, file *os.File, visit func(photoid.ID, byte)) error {
	loaded, errTooMany := map[photoid.ID]byte{}, errors.New("too many IDs")
	err := readRecords(file, func(id photoid.ID, sets byte) error {
		if loaded[id] |= sets; len(loaded) > p.maxLoadedCount {
			return errTooMany
		}
		return nil
	})
	if errors.Is(err, errTooMany) {
		parts := newPartitions(p.directory)
		parts.maxLoadedCount = p.maxLoadedCount
		defer parts.closeFiles()
		if err := readRecords(file, parts.addID); err != nil {
			return err
		}
		return parts.visitIDs(ctx, visit)
	}
	for id, sets := range loaded {
		visit(id, sets)
	}
	return err
}

func readRecords(file *os.File, visit func(photoid.ID, byte) error) error {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	reader, record := bufio.NewReader(file), make([]byte, photoid.BinarySize+1)
	for {
		var id photoid.ID
		if _, err := io.ReadFull(reader, record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := id.UnmarshalBinary(record[:photoid.BinarySize]); err != nil {
			return err
		}
		if err := visit(id, record[photoid.BinarySize]); err != nil {
			return err
		}
	}
}
