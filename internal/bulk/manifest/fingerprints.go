package manifest

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/diskmap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// fingerprintTable is MANIFEST.bellstore-fingerprints. It tells a new file from a deleted photo with the same checksum. Its
// loss costs only a refusal of such a file, so it is never synced.
type fingerprintTable struct {
	appender lineAppender
	// buildIndex sets byID to the lines of earlier runs. Few runs need them.
	buildIndex func() error
	byID       *diskmap.Map
}

// computeFingerprint uses another polynomial than the checksum in an ID.
func computeFingerprint(content []byte) string {
	return fmt.Sprintf("%08x%08x", len(content), crc32.ChecksumIEEE(content))
}

func openFingerprintTable(path string) (*fingerprintTable, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	t := &fingerprintTable{appender: lineAppender{file: file}}
	t.buildIndex = sync.OnceValue(func() (err error) {
		t.byID, err = diskmap.New(filepath.Dir(path), info.Size()/photoid.TextSize)
		for reader := bufio.NewReader(io.NewSectionReader(file, 0, info.Size())); err == nil; {
			var text string
			text, err = reader.ReadString('\n')
			// A line that a crash has cut off, or that continues such a line, has another length.
			if id, value, _ := strings.Cut(strings.TrimSpace(text), "\t"); len(value) == len(computeFingerprint(nil)) {
				err = cmp.Or(t.byID.AddValue(id, value), err)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return t, nil
}

func (t *fingerprintTable) closeFiles() error {
	if t == nil {
		return nil
	}
	return errors.Join(t.appender.file.Close(), t.byID.Close())
}

// RecordContent lets later runs compare a file with the photo id after its delete. It needs a manifest of Paths.
func (m *Manifest) RecordContent(id client.ID, content []byte) error {
	return m.fingerprints.appender.appendLine(id.String() + "\t" + computeFingerprint(content))
}

// HasOtherContent reports whether an earlier run has recorded that the photo id differs from content.
func (m *Manifest) HasOtherContent(id client.ID, content []byte) (bool, error) {
	if err := m.fingerprints.buildIndex(); err != nil {
		return false, err
	}
	recorded, found, err := m.fingerprints.byID.FindValue(id.String())
	return found && recorded != computeFingerprint(content), err
}
