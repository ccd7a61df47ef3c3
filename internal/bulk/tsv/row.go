// Package tsv reads and quotes tab-separated text, as programs and spreadsheets write it.
package tsv

import (
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Row is a record of tab-separated cells.
type Row struct {
	// Number starts at 1, and is that of the line on which the first cell ends.
	Number int
	// Cells has no padding or quotes. It includes the empty cells, and so has at least one element.
	Cells []string
	// ExactFirstCell is Cells[0] with the spaces that its quotes enclose.
	ExactFirstCell string
	// Text is the unparsed line on which the first cell starts.
	Text string
	// Continuations holds the text of the further lines that quoted cells span.
	Continuations []string
}

// GetItemName names the row in an error message. The row itself may hold an ID or a signature.
func (r Row) GetItemName() string { return fmt.Sprintf("line %d", r.Number) }

func (r Row) isBlank() bool {
	return !slices.ContainsFunc(r.Cells, func(cell string) bool { return cell != "" })
}

// ParseRow returns the first row of text, which must not be empty.
func ParseRow(text string) Row {
	row, _ := newParser(strings.NewReader(text)).readRow()
	return row
}

// ScanRows yields the rows of input that are not blank. An error is the last element. It ends with ctx, also
// while it waits for input.
func ScanRows(ctx context.Context, input io.Reader) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		reader, writer := io.Pipe()
		defer reader.Close()
		defer context.AfterFunc(ctx, func() { reader.Close() })()
		go func() {
			_, err := io.Copy(writer, transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
			writer.CloseWithError(err)
		}()
		p := newParser(reader)
		for line, found := p.readRow(); found && ctx.Err() == nil && p.scanner.Err() == nil; line, found = p.readRow() {
			if !line.isBlank() && !yield(line, nil) {
				return
			}
		}
		if err := p.scanner.Err(); err != nil && ctx.Err() == nil {
			yield(Row{Number: p.consumedCount + 1}, fmt.Errorf("read the input: %w", err))
		}
	}
}
