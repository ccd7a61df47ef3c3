package cli

import (
	"fmt"
	"io"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// idInput holds the arguments "ID... | -" of a command.
type idInput struct {
	ids []client.ID
	// lines replaces ids if it is not nil.
	lines io.Reader
}

// parseIDArguments fails for any malformed argument, so that the command does nothing.
func parseIDArguments(arguments []string, standardInput io.Reader) (input idInput, err error) {
	if len(arguments) == 1 && arguments[0] == standardInputArgument {
		return idInput{lines: standardInput}, nil
	}
	input.ids = make([]client.ID, len(arguments))
	for index, argument := range arguments {
		if input.ids[index], err = client.ParseID(argument); err != nil {
			return input, fmt.Errorf("argument %d: %w", index+1, err)
		}
	}
	return input, nil
}

// readIDs calls visit for each ID of input, with its name for error messages. The ID of a line is its first
// cell, so the output of list and put is valid input. A line without one is a failed item.
func (b *batch) readIDs(input idInput, visit func(item string, id client.ID)) {
	b.totalCount.Store(int64(len(input.ids)))
	for index, id := range input.ids {
		visit(fmt.Sprintf("argument %d", index+1), id)
	}
	if input.lines == nil {
		return
	}
	readItems(b, input.lines, parseIDLine, visit, func(line inputLine, err error) { b.recordResult(line.getItemName(), err) })
}

func parseIDLine(line inputLine) (client.ID, error) {
	if line.cells[0] == "" {
		return client.ID{}, errcode.InvalidArgument.Errorf("the first column is empty, expected a photo ID")
	}
	return client.ParseID(line.cells[0])
}
