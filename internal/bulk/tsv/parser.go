package tsv

import (
	"bufio"
	"bytes"
	"io"
	"strings"
)

// MaxLineSize bounds the part of a line that is parsed, and the search of later lines for a closing quote.
const MaxLineSize = 1 << 20

// parser splits tab-separated text into rows. A cell is quoted as in a spreadsheet's export. A quote that does
// not enclose a whole cell is an ordinary character, as SQL clients write it. encoding/csv would consume the
// lines after such a quote, has no size limit, and accepts neither CR line ends nor padding after a quote.
type parser struct {
	scanner *bufio.Scanner
	// lines holds the lines that are read and not yet consumed, with their line ends.
	lines         []string
	consumedCount int
	// skipsLine is set within the remainder of a line that exceeds MaxLineSize.
	skipsLine bool
}

// textPosition is a byte offset in an element of parser.lines.
type textPosition struct{ lineIndex, offset int }

func newParser(input io.Reader) *parser {
	p := &parser{scanner: bufio.NewScanner(input)}
	p.scanner.Buffer(nil, MaxLineSize)
	p.scanner.Split(p.splitLine)
	return p
}

// splitLine is ScanLinesWithEnds, but returns only the cells that end within MaxLineSize. A longer first
// cell is truncated, and is then neither an ID nor followed by a URL.
func (p *parser) splitLine(data []byte, isAtEOF bool) (advance int, token []byte, err error) {
	advance, token, err = ScanLinesWithEnds(data, isAtEOF)
	isTooLong := advance == 0 && len(data) >= MaxLineSize
	if isTooLong {
		// The last byte may be a CR.
		advance, token = len(data)-1, data[:len(data)-1]
		if tabIndex := bytes.LastIndexByte(token, '\t'); tabIndex > 0 {
			token = token[:tabIndex+1]
		}
	}
	if advance > 0 {
		if p.skipsLine {
			token = []byte{}
		}
		p.skipsLine = isTooLong
	}
	return advance, token, err
}

// loadLine reports whether p.lines has lineIndex, after reading as far as necessary.
func (p *parser) loadLine(lineIndex int) bool {
	// After a read error, the scanner returns the incomplete rest as a line.
	for lineIndex >= len(p.lines) && p.scanner.Scan() && p.scanner.Err() == nil {
		if text := p.scanner.Text(); text != "" {
			p.lines = append(p.lines, text)
		}
	}
	return lineIndex < len(p.lines)
}

// readRow returns false at the end of the input, and after an error of p.scanner.
func (p *parser) readRow() (row Row, found bool) {
	if !p.loadLine(0) {
		return row, false
	}
	// Concatenated files have byte order marks inside, and a power loss may leave NUL bytes.
	p.lines[0] = strings.TrimLeft(p.lines[0], "\ufeff\x00")
	row.Text = p.lines[0]
	var position textPosition
	for {
		cell, end, isQuoted := p.readQuotedCell(position)
		isFirstCell := len(row.Cells) == 0
		// Quotes that enclose a "KEY<TAB>URL" line belong to two keys.
		if isFirstCell && end.lineIndex > 0 && strings.Contains(strings.ToLower(cell), "\thttp") {
			isQuoted = false
		}
		if !isQuoted {
			cell, end = p.readPlainCell(position)
			cell = strings.TrimSpace(cell)
		}
		if isFirstCell {
			row.Number, row.ExactFirstCell = p.consumedCount+1+end.lineIndex, cell
		}
		row.Cells = append(row.Cells, strings.TrimSpace(cell))
		if end.offset == len(p.lines[end.lineIndex]) {
			row.Continuations = p.lines[row.Number-p.consumedCount : end.lineIndex+1]
			p.lines, p.consumedCount = p.lines[end.lineIndex+1:], p.consumedCount+end.lineIndex+1
			return row, true
		}
		position = textPosition{end.lineIndex, end.offset + 1}
	}
}

// readPlainCell returns the text from start to end, which is the next tab or follows the line end.
func (p *parser) readPlainCell(start textPosition) (cell string, end textPosition) {
	cell, _, _ = strings.Cut(p.lines[start.lineIndex][start.offset:], "\t")
	return cell, textPosition{start.lineIndex, start.offset + len(cell)}
}

// readQuotedCell is readPlainCell for a cell in quotes, which may hold tabs, line ends and doubled quotes.
func (p *parser) readQuotedCell(start textPosition) (cell string, end textPosition, isQuoted bool) {
	lineIndex := start.lineIndex
	rest, isOpened := strings.CutPrefix(strings.TrimLeft(p.lines[lineIndex][start.offset:], " "), `"`)
	if !isOpened {
		return "", start, false
	}
	var content strings.Builder
	for {
		text, afterQuote, hasQuote := strings.Cut(rest, `"`)
		content.WriteString(text)
		switch {
		case strings.HasPrefix(afterQuote, `"`):
			content.WriteByte('"')
			rest = afterQuote[1:]
		case hasQuote:
			padding, end := p.readPlainCell(textPosition{lineIndex, len(p.lines[lineIndex]) - len(afterQuote)})
			return content.String(), end, strings.TrimSpace(padding) == ""
		case content.Len() < MaxLineSize && HasLineEnd(rest) && p.loadLine(lineIndex+1):
			lineIndex++
			rest = p.lines[lineIndex]
		default:
			return "", start, false
		}
	}
}

// HasLineEnd reports whether text ends with LF or CR.
func HasLineEnd(text string) bool {
	return strings.HasSuffix(text, "\n") || strings.HasSuffix(text, "\r")
}

// ScanLinesWithEnds is a bufio.SplitFunc for LF, CRLF and CR line ends. A token includes its line end.
func ScanLinesWithEnds(data []byte, isAtEOF bool) (advance int, token []byte, err error) {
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
