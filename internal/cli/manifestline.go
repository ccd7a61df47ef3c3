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

// manifestLine is one "ID<TAB>path" line.
type manifestLine struct {
	id     client.ID
	fields photoid.ID
	path   string
}

func formatManifestLine(id client.ID, path string) string {
	return id.String() + "\t" + quoteIfNeeded(path)
}

// parseManifestLine ignores padding, and the columns after the path. A path with a tab is always quoted.
func parseManifestLine(text string) (line manifestLine, err error) {
	// An editor may add a byte order mark, and a power loss may leave NUL bytes.
	idText, path, _ := strings.Cut(strings.Trim(text, "\ufeff\x00 \t"), "\t")
	path, _, _ = strings.Cut(strings.TrimSpace(path), "\t")
	line.path = strings.TrimSpace(path)
	if unquoted, err := strconv.Unquote(line.path); err == nil && line.path[0] == '"' {
		line.path = unquoted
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
