package cli

import (
	"bytes"
	"regexp"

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
}

func formatManifestLine(id client.ID, name string) string {
	return id.String() + "\t" + quoteIfNeeded(name)
}

// parseManifestLine ignores the columns after the name.
func parseManifestLine(text string) (line manifestLine, err error) {
	cells := append(splitCells(text), "", "")
	line.name = cells[1]
	if line.fields, err = photoid.Parse(cells[0]); err == nil {
		line.id, err = client.ParseID(cells[0])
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
