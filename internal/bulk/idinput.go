package bulk

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// IDInput holds the IDs of a command.
type IDInput struct {
	IDs []client.ID
	// Lines replaces IDs if it is not nil.
	Lines io.Reader
}

// separatorNames has the column separators of the files that users mistake for tab-separated ones.
var separatorNames = map[byte]string{',': "commas", ';': "semicolons", '|': "vertical bars", ' ': "spaces"}

// readIDs calls visit for each ID of input, with its name for error messages. The ID of a line is its first
// cell, so the output of list and put is valid input. A line without one is a failed item.
func (b *Batch) readIDs(input IDInput, visit func(item string, id client.ID)) {
	b.TotalCount.Store(int64(len(input.IDs)))
	for index, id := range input.IDs {
		visit(fmt.Sprintf("argument %d", index+1), id)
	}
	if input.Lines == nil {
		return
	}
	readItems(b, input.Lines, parseIDLine, visit, func(row tsv.Row, err error) { b.recordResult(row.GetItemName(), err) })
}

// ReadAllIDs returns the IDs in the first column of lines, or an error for the first line without one.
func ReadAllIDs(ctx context.Context, lines io.Reader) (ids []photoid.ID, err error) {
	for row, err := range tsv.ScanRows(ctx, lines) {
		var id photoid.ID
		if err == nil && len(row.Continuations) > 0 {
			err = errcode.InvalidArgument.Errorf("a quoted cell spans several lines")
		} else if err == nil {
			id, err = photoid.Parse(row.Cells[0])
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", row.GetItemName(), err)
		}
		ids = append(ids, id)
	}
	return ids, ctx.Err()
}

func parseIDLine(row tsv.Row) (client.ID, error) {
	cell := row.Cells[0]
	if cell == "" {
		return client.ID{}, errcode.InvalidArgument.Errorf("the first column is empty, expected a photo ID")
	}
	id, err := client.ParseID(cell)
	if err == nil {
		return id, nil
	}
	for index, other := range row.Cells {
		if _, err := client.ParseID(other); err == nil {
			return id, errcode.InvalidArgument.Errorf("column %d has a photo ID, expected it in the first", index+1)
		}
	}
	index := strings.IndexAny(cell, ",;|")
	if index < 0 && strings.IndexByte(cell, ' ') == photoid.TextSize {
		index = photoid.TextSize
	}
	if index >= 0 {
		return id, errcode.InvalidArgument.Errorf("the columns are separated by %s, expected tabs or only a photo ID", separatorNames[cell[index]])
	}
	return id, err
}
