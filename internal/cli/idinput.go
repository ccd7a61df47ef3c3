package cli

import (
	"fmt"
	"io"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk"
)

// standardInputArgument stands for standard input among the arguments of a command.
const standardInputArgument = "-"

// parseIDArguments reads "ID... | -". It fails for any malformed argument, so that the command does nothing.
func parseIDArguments(arguments []string, standardInput io.Reader) (input bulk.IDInput, err error) {
	if len(arguments) == 1 && arguments[0] == standardInputArgument {
		return bulk.IDInput{Lines: standardInput}, nil
	}
	input.IDs = make([]client.ID, len(arguments))
	for index, argument := range arguments {
		if input.IDs[index], err = client.ParseID(argument); err != nil {
			return input, fmt.Errorf("argument %d: %w", index+1, err)
		}
	}
	return input, nil
}
