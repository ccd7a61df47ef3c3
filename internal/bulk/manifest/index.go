package manifest

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/diskmap"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// numberSize is the size of a line number in an index.
const numberSize = 8

func (m *Manifest) buildIndexes() error {
	info, err := m.file.Stat()
	if err != nil {
		return err
	}
	m.maxLineCount = info.Size() / photoid.TextSize
	indexes := []**diskmap.Map{&m.byName, &m.byID, &m.claims}
	if m.options.Kind == Paths {
		indexes = append(indexes, &m.byChecksum)
	} else if m.sources, err = openSourceTable(m.path + sourceTableSuffix); err != nil {
		return err
	}
	for _, index := range indexes {
		if *index, err = diskmap.New(m.directory, m.maxLineCount); err != nil {
			return err
		}
	}
	truncated := slices.Clone(m.state.Truncated)
	var unterminatedLine Line
	var unterminatedSize int
	err = m.scanLines(func(line Line, text string) error {
		if !tsv.HasLineEnd(text) {
			unterminatedLine, unterminatedSize = line, len(text)
		}
		if line.ID == (client.ID{}) || unterminatedSize > 0 && m.options.Kind == Keys {
			return nil
		}
		truncated = slices.DeleteFunc(truncated, func(other truncatedLine) bool {
			return other.ID == line.ID && (m.options.Kind == Keys || string(other.Name) != line.Name || !m.mayBeTruncated(line))
		})
		return m.indexLine(line)
	})
	if err != nil {
		return err
	}
	if entry := (truncatedLine{unterminatedLine.ID, quotedText(unterminatedLine.Name)}); m.mayBeTruncated(unterminatedLine) && !slices.Contains(truncated, entry) {
		truncated = append(truncated, entry)
	}
	// The state comes first, so that a crash loses no ID.
	if err := m.saveTruncatedLines(truncated); err != nil || unterminatedSize == 0 {
		return err
	}
	if m.options.Kind == Keys { // A truncated key may be another key, whereas a path also needs the checksum.
		return m.file.Truncate(info.Size() - int64(unterminatedSize))
	}
	return m.appender.appendLine("")
}

func (m *Manifest) mayBeTruncated(unterminatedLine Line) bool {
	return unterminatedLine.ID != client.ID{} &&
		(m.options.Kind == Keys || !HasChecksum(joinPath(m.directory, unterminatedLine.Name), GetChecksum(unterminatedLine.ID)))
}

func (m *Manifest) indexLine(line Line) error {
	number, id := string(binary.BigEndian.AppendUint64(nil, uint64(line.Number))), line.ID.String()
	if m.options.Kind == Paths {
		path, contentChecksum := m.resolveLine(line), GetChecksum(line.ID)
		value := number + id + path
		return errors.Join(m.byName.AddValue(m.buildFileKey(path, contentChecksum), value), m.byID.AddValue(id, number),
			m.byChecksum.AddValue(formatChecksum(contentChecksum), value))
	}
	if line.Name == "" || line.hasEmptyCell {
		return errcode.InvalidArgument.Errorf("line %d has no key in its second column, so its photo would be uploaded again", line.Number)
	}
	// Only such a key supersedes a line, which then has another spelling of it.
	if tsv.QuoteCell(line.Name) != line.Name || strings.ContainsAny(line.Name, `"\`) {
		if err := m.byID.AddValue(id, number); err != nil {
			return err
		}
	}
	return m.byName.AddValue(line.Name, number+id+line.Name)
}

func formatChecksum(contentChecksum uint32) string {
	return strconv.FormatUint(uint64(contentChecksum), 16)
}

// buildFileKey takes a resolved path.
func (m *Manifest) buildFileKey(path string, contentChecksum uint32) string {
	if m.options.GetFileKey != nil {
		path = m.options.GetFileKey(path)
	}
	return formatChecksum(contentChecksum) + ":" + path
}

// BuildFileKey returns the same text for all files with contentChecksum that ListFileLines takes for the one at path.
func (m *Manifest) BuildFileKey(path string, contentChecksum uint32) string {
	return m.buildFileKey(m.resolver.resolveFile(path), contentChecksum)
}

// listLines yields the lines of key that are not superseded, newest first. Their paths are absolute.
func (m *Manifest) listLines(index *diskmap.Map, key string) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		for value, err := range index.ListValues(key) {
			if err != nil {
				yield(Line{}, err)
				return
			}
			number, id, name := value[:numberSize], value[numberSize:][:photoid.TextSize], value[numberSize+photoid.TextSize:]
			line := Line{Name: name, Number: int(binary.BigEndian.Uint64([]byte(number)))}
			line.ID, _ = client.ParseID(id) // indexLine has written it.
			if lastNumber, _, err := m.byID.FindValue(id); lastNumber <= number && !yield(line, err) {
				return
			}
		}
	}
}

// ListFileLines yields the lines of the file at path with contentChecksum.
func (m *Manifest) ListFileLines(path string, contentChecksum uint32) iter.Seq2[Line, error] {
	return m.listLines(m.byName, m.BuildFileKey(path, contentChecksum))
}

// ListChecksumLines yields the lines of all files with contentChecksum.
func (m *Manifest) ListChecksumLines(contentChecksum uint32) iter.Seq2[Line, error] {
	return m.listLines(m.byChecksum, formatChecksum(contentChecksum))
}

// FindKey returns the newest line of key whose ID no other key has claimed.
func (m *Manifest) FindKey(key string) (line Line, found bool, err error) {
	for line, err := range m.listLines(m.byName, key) {
		if err != nil {
			return line, false, err
		}
		if owner, isClaimed, err := m.claims.FindValue(line.ID.String()); !isClaimed || owner == key {
			return line, err == nil, err
		}
	}
	return Line{}, false, nil
}

// ListTruncatedLines returns the lines with contentChecksum that had no line end, and may be the start of one for name.
func (m *Manifest) ListTruncatedLines(name string, contentChecksum uint32) (lines []Line) {
	for _, line := range m.state.Truncated {
		recordedName, prefix := m.getRecordedName(name), string(line.Name)
		if GetChecksum(line.ID) == contentChecksum && (strings.HasPrefix(recordedName, prefix) || strings.HasPrefix(tsv.QuoteCell(recordedName), prefix)) {
			lines = append(lines, Line{ID: line.ID, Name: prefix})
		}
	}
	return lines
}
