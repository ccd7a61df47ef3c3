package manifest

import (
	"bufio"
	"io"
	"math"
	"regexp"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// maxLineSize exceeds the size of any key of the input after tsv.QuoteCell.
const maxLineSize = 16 * tsv.MaxLineSize

// truncatedIDPattern matches a blank line, or one that a crash cut off within its ID.
var truncatedIDPattern = regexp.MustCompile(`^[\s\x{feff}]*[[:alnum:]]{0,31}[\s\x00]*$`)

// Line is one "ID<TAB>name" line. The name is a path or a key.
type Line struct {
	ID   client.ID
	Name string
	// Number starts at 1. It is 0 for a truncated line that only the state file has.
	Number int
	// paddedName is the name's cell as it is written, and suffix the text after it, with the line end.
	paddedName, suffix string
	// hasEmptyCell is set if an empty cell precedes the name.
	hasEmptyCell bool
}

// GetChecksum returns the checksum of the content of the photo with id.
func GetChecksum(id client.ID) uint32 {
	fields, _ := photoid.Parse(id.String()) // A client.ID is valid.
	return fields.Checksum
}

// FormatLine returns a line without its line end.
func FormatLine(id client.ID, name string) string { return id.String() + "\t" + tsv.QuoteCell(name) }

// ParseLine takes the first two cells that are not empty.
func ParseLine(text string) (line Line, err error) {
	// Concatenated files have byte order marks inside, and a power loss may leave NUL bytes.
	text = strings.TrimLeft(text, "\ufeff\x00 ")
	var idText string
	var offset int
	for paddedCell := range strings.SplitSeq(strings.TrimRight(text, "\x00\r\n"), "\t") {
		if cell := strings.TrimSpace(paddedCell); cell == "" {
			line.hasEmptyCell = true
		} else if idText == "" {
			idText = tsv.UnquoteCell(cell)
		} else {
			line.Name, line.paddedName, line.suffix = tsv.UnquoteCell(cell), paddedCell, text[offset+len(paddedCell):]
			break
		}
		offset += len(paddedCell) + 1
	}
	line.ID, err = client.ParseID(idText)
	return line, err
}

// scanLines calls visit for each line of the file, with its line end. The line's ID is zero if text has none.
func (m *Manifest) scanLines(visit func(line Line, text string) error) error {
	scanner := bufio.NewScanner(io.NewSectionReader(m.file, 0, math.MaxInt64))
	scanner.Buffer(nil, maxLineSize)
	scanner.Split(tsv.ScanLinesWithEnds)
	for number := 1; scanner.Scan() && scanner.Err() == nil; number++ {
		text := scanner.Text()
		line, err := ParseLine(text)
		if err != nil && !truncatedIDPattern.MatchString(text) {
			return errcode.InvalidArgument.Errorf(`line %d is not of the form "ID<TAB>path" or "ID<TAB>KEY", in UTF-8 and with a tab as the separator`, number)
		}
		line.Number = number
		if err := visit(line, text); err != nil {
			return err
		}
	}
	return scanner.Err()
}
