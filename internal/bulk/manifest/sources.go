package manifest

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/diskmap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// Source is the last response that is known to have had the bytes of a photo. It is zero if none is known.
type Source struct {
	URLDigest string
	// ETag is "" unless the response had a strong one.
	ETag string
}

// sourceTable is MANIFEST.url-digests. Its loss costs only downloads.
type sourceTable struct {
	appender lineAppender
	// byID covers the lines of earlier runs.
	byID *diskmap.Map
}

func openSourceTable(path string) (*sourceTable, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	t := &sourceTable{appender: lineAppender{file: file}}
	info, err := file.Stat()
	if err == nil {
		t.byID, err = diskmap.New(filepath.Dir(path), info.Size()/photoid.TextSize)
	}
	if err == nil {
		err = t.indexLines()
	}
	if err != nil {
		return nil, errors.Join(err, t.closeFiles())
	}
	return t, nil
}

// indexLines removes a last line that a crash has truncated.
func (t *sourceTable) indexLines() error {
	var size int64
	for reader := bufio.NewReader(t.appender.file); ; {
		text, err := reader.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return t.appender.file.Truncate(size)
		}
		id, source, _ := strings.Cut(strings.TrimSpace(text), "\t")
		if err := errors.Join(err, t.byID.AddValue(id, source)); err != nil {
			return err
		}
		size += int64(len(text))
	}
}

func (t *sourceTable) syncFile() error {
	if t == nil {
		return nil
	}
	return t.appender.file.Sync()
}

func (t *sourceTable) closeFiles() error {
	if t == nil {
		return nil
	}
	return errors.Join(t.appender.file.Close(), t.byID.Close())
}

// FindSource returns what an earlier run has recorded for id.
func (m *Manifest) FindSource(id client.ID) (source Source, err error) {
	value, _, err := m.sources.byID.FindValue(id.String())
	source.URLDigest, source.ETag, _ = strings.Cut(value, "\t")
	return source, err
}

// RecordSource replaces the source of id for later runs.
func (m *Manifest) RecordSource(id client.ID, source Source) error {
	return m.sources.appender.appendLine(strings.TrimSpace(id.String() + "\t" + source.URLDigest + "\t" + source.ETag))
}
