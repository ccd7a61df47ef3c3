package bulk

import (
	"fmt"
	"io"
	"os"

	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// readItems calls visit for each line of input until b stops. It calls reject instead for a line that parse rejects,
// or that is skipped. A read error stops b.
func readItems[Item any](b *Batch, input io.Reader, parse func(tsv.Row) (Item, error), visit func(name string, item Item), reject func(tsv.Row, error)) {
	if file, isFile := input.(*os.File); isFile && b.progress != nil {
		go b.countLines(file)
	}
	for line, err := range tsv.ScanRows(b.StopContext, input) {
		if err != nil {
			b.stop(fmt.Errorf("%s: %w", line.GetItemName(), err))
			return
		}
		if item, err := parse(line); err != nil {
			reject(line, err)
		} else {
			visit(line.GetItemName(), item)
		}
		// Two unrelated quotes in a file without quoting may enclose items, which must not be skipped in silence.
		for index, text := range line.Continuations {
			enclosed := tsv.ParseRow(text)
			enclosed.Number = line.Number + 1 + index
			if _, err := parse(enclosed); err == nil {
				reject(enclosed, errcode.InvalidArgument.Errorf(
					"skipped, because it is within a quoted cell of line %d; remove that column or its quotes", line.Number))
			}
		}
	}
}

// countLines gives the progress bar its total, if file is a regular file. It does not move the offset of file.
func (b *Batch) countLines(file *os.File) {
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		for _, err := range tsv.ScanRows(b.StopContext, io.NewSectionReader(file, 0, info.Size())) {
			if err == nil {
				b.TotalCount.Add(1)
			}
		}
	}
}
