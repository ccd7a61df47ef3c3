package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/bulk"
)

// defaultConcurrency is less than the servers of the smallest cluster, so a read seldom queues behind a request of the command.
const defaultConcurrency = 8

// boundedCount is a flag value from 1 to maximum.
type boundedCount struct{ value, maximum int }

func addConcurrencyFlag(flags *pflag.FlagSet, concurrency int, itemName string) *int {
	count := &boundedCount{value: concurrency, maximum: bulk.MaxConcurrency}
	flags.Var(count, "concurrency", "number of parallel "+itemName)
	return &count.value
}

func (c *boundedCount) Set(text string) error {
	value, err := strconv.Atoi(text)
	if err != nil || value < 1 || value > c.maximum {
		return fmt.Errorf("expected a number from 1 to %d", c.maximum)
	}
	c.value = value
	return nil
}

func (c *boundedCount) String() string { return strconv.Itoa(c.value) }
func (*boundedCount) Type() string     { return "int" }
