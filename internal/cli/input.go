package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// standardInputArgument stands for standard input among the arguments of a command.
const standardInputArgument = "-"

// inputLine is a line of tab-separated cells. Its number starts at 1.
type inputLine struct {
	number int
	cells  []string
}

// getItemName names the line in an error message. The line itself may hold an ID or a signature.
func (l inputLine) getItemName() string { return fmt.Sprintf("line %d", l.number) }

// splitCells returns the nonempty cells of a line, without padding and quotes. A cell with a tab is always quoted.
func splitCells(text string) (cells []string) {
	// Concatenated files have byte order marks inside, and a power loss may leave NUL bytes.
	for cell := range strings.SplitSeq(strings.Trim(text, "\ufeff\x00 "), "\t") {
		if cell = strings.TrimSpace(cell); cell == "" {
			continue
		}
		if unquoted, err := strconv.Unquote(cell); err == nil && cell[0] == '"' {
			cell = unquoted
		}
		cells = append(cells, cell)
	}
	return cells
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
		scanner := bufio.NewScanner(reader)
		scanner.Split(scanLinesWithEnds)
		number := 1
		// After a read error, the scanner returns the incomplete rest as a line.
		for ; scanner.Scan() && scanner.Err() == nil && ctx.Err() == nil; number++ {
			if cells := splitCells(scanner.Text()); len(cells) > 0 && !yield(inputLine{number, cells}, nil) {
				return
			}
		}
		if err := scanner.Err(); err != nil && ctx.Err() == nil {
			yield(inputLine{number: number}, fmt.Errorf("read the input: %w", err))
		}
	}
}

// readLines calls visit for each line of input until the batch stops. A read error stops the batch.
func (b *batch) readLines(input io.Reader, visit func(inputLine)) {
	if file, isFile := input.(*os.File); isFile && b.progress != nil {
		go b.countLines(file)
	}
	for line, err := range scanInput(b.stopContext, input) {
		if err != nil {
			b.stop(fmt.Errorf("%s: %w", line.getItemName(), err))
			return
		}
		visit(line)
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
