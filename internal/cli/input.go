package cli

import (
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// standardInputArgument stands for standard input among the arguments of a command.
const standardInputArgument = "-"

// inputLine is a line of tab-separated cells. Its number starts at 1, and is that of the line on which its first cell ends.
type inputLine struct {
	number int
	// cells has no padding or quotes. It includes the empty cells, and so has at least one element.
	cells []string
	// exactFirstCell is cells[0] with the spaces that its quotes enclose.
	exactFirstCell string
	// text is the unparsed line on which the first cell starts.
	text string
	// isUnterminated is set if nothing marks the end of the last cell, so that it may be truncated.
	isUnterminated bool
	// continuations holds the text of the further lines that quoted cells span.
	continuations []string
}

// getItemName names the line in an error message. The line itself may hold an ID or a signature.
func (l inputLine) getItemName() string { return fmt.Sprintf("line %d", l.number) }

func (l inputLine) isBlank() bool {
	return !slices.ContainsFunc(l.cells, func(cell string) bool { return cell != "" })
}

// scanInput yields the lines of input that are not blank. An error is the last element. It ends with ctx, also
// while it waits for input.
func scanInput(ctx context.Context, input io.Reader) iter.Seq2[inputLine, error] {
	return func(yield func(inputLine, error) bool) {
		reader, writer := io.Pipe()
		defer reader.Close()
		defer context.AfterFunc(ctx, func() { reader.Close() })()
		go func() {
			_, err := io.Copy(writer, transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
			writer.CloseWithError(err)
		}()
		parser := newInputParser(reader)
		for line, found := parser.readRow(); found && ctx.Err() == nil && parser.scanner.Err() == nil; line, found = parser.readRow() {
			if !line.isBlank() && !yield(line, nil) {
				return
			}
		}
		if err := parser.scanner.Err(); err != nil && ctx.Err() == nil {
			yield(inputLine{number: parser.consumedCount + 1}, fmt.Errorf("read the input: %w", err))
		}
	}
}

// readItems calls visit for each line of input until b stops. It calls reject instead for a line that parse rejects,
// or that is skipped. A read error stops b.
func readItems[Item any](b *batch, input io.Reader, parse func(inputLine) (Item, error), visit func(name string, item Item), reject func(inputLine, error)) {
	if file, isFile := input.(*os.File); isFile && b.progress != nil {
		go b.countLines(file)
	}
	for line, err := range scanInput(b.stopContext, input) {
		if err != nil {
			b.stop(fmt.Errorf("%s: %w", line.getItemName(), err))
			return
		}
		if item, err := parse(line); err != nil {
			reject(line, err)
		} else {
			visit(line.getItemName(), item)
		}
		// Two unrelated quotes in a file without quoting may enclose items, which must not be skipped in silence.
		for index, text := range line.continuations {
			enclosed, _ := newInputParser(strings.NewReader(text)).readRow()
			enclosed.number = line.number + 1 + index
			if _, err := parse(enclosed); err == nil {
				reject(enclosed, errcode.InvalidArgument.Errorf(
					"skipped, because it is within a quoted cell of line %d; remove that column or its quotes", line.number))
			}
		}
	}
}

// countLines gives the progress bar its total, if file is a regular file. It does not move the offset of file.
func (b *batch) countLines(file *os.File) {
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		for _, err := range scanInput(b.stopContext, io.NewSectionReader(file, 0, info.Size())) {
			if err == nil {
				b.totalCount.Add(1)
			}
		}
	}
}
