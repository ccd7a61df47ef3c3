package cli

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// truncatedIDPattern matches a blank line, or one that a crash cut off within its ID.
var truncatedIDPattern = regexp.MustCompile(`^[\s\x{feff}]*[[:alnum:]]{0,31}[\s\x00]*$`)

// manifestLine is one "ID<TAB>name" line. The name is a path or a key.
type manifestLine struct {
	id     client.ID
	fields photoid.ID
	name   string
	// paddedName is an unquoted name with the spaces around it, which may be part of a path. It is "" if there are none.
	paddedName string
	// hasEmptyCell is set if an empty cell precedes the name.
	hasEmptyCell bool
}

func formatManifestLine(id client.ID, name string) string {
	return id.String() + "\t" + quoteName(name)
}

// quoteName also quotes a name whose outer spaces would look like padding.
func quoteName(name string) string {
	if name != strings.TrimSpace(name) {
		return strconv.Quote(name)
	}
	return quoteIfNeeded(name)
}

// unquoteIfNeeded is the inverse of quoteIfNeeded.
func unquoteIfNeeded(text string) string {
	if unquoted, err := strconv.Unquote(text); err == nil && text[0] == '"' {
		return unquoted
	}
	return text
}

// unquoteManifestCell reads escapes only in a cell that formatManifestLine would have quoted. Any other quotes are
// those of a spreadsheet that has saved the manifest.
func unquoteManifestCell(cell string) string {
	if !strings.HasPrefix(cell, `"`) {
		return cell
	}
	if name := unquoteIfNeeded(cell); name != cell && quoteName(name) != name {
		return name
	}
	row, _ := newInputParser(strings.NewReader(cell)).readRow()
	return unquoteIfNeeded(row.cells[0])
}

// parseManifestLine takes the first two cells that are not empty.
func parseManifestLine(text string) (line manifestLine, err error) {
	var idText string
	// Concatenated files have byte order marks inside, and a power loss may leave NUL bytes.
	for paddedCell := range strings.SplitSeq(strings.TrimRight(strings.TrimLeft(text, "\ufeff\x00 "), "\x00\r\n"), "\t") {
		cell := strings.TrimSpace(paddedCell)
		if cell == "" {
			line.hasEmptyCell = true
		} else if idText == "" {
			idText = unquoteManifestCell(cell)
		} else {
			if line.name = unquoteManifestCell(cell); line.name == cell && cell != paddedCell {
				line.paddedName = paddedCell
			}
			break
		}
	}
	if line.fields, err = photoid.Parse(idText); err == nil {
		line.id, err = client.ParseID(idText)
	}
	return line, err
}

// scanLinesWithEnds is a bufio.SplitFunc for LF, CRLF and CR line ends. A token includes its line end.
func scanLinesWithEnds(data []byte, isAtEOF bool) (advance int, token []byte, err error) {
	end := bytes.IndexAny(data, "\r\n") + 1
	switch {
	case end > 0 && bytes.HasPrefix(data[end-1:], []byte("\r\n")):
		end++
	case end > 0 && (end < len(data) || data[end-1] == '\n'):
	case isAtEOF && len(data) > 0:
		end = len(data)
	default:
		return 0, nil, nil
	}
	return end, data[:end], nil
}
