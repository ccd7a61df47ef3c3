package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/pflag"
)

const (
	// defaultConcurrency is less than the servers of the smallest cluster, so a read seldom queues behind a request of the command.
	defaultConcurrency = 8
	maxConcurrency     = 1024
)

// concurrencyValue is a flag value from 1 to maxConcurrency.
type concurrencyValue int

func addConcurrencyFlag(flags *pflag.FlagSet, concurrency int, itemName string) *int {
	flags.Var((*concurrencyValue)(&concurrency), "concurrency", "number of parallel "+itemName)
	return &concurrency
}

func (v *concurrencyValue) Set(text string) error {
	value, err := strconv.Atoi(text)
	if err != nil || value < 1 || value > maxConcurrency {
		return fmt.Errorf("expected a number from 1 to %d", maxConcurrency)
	}
	*v = concurrencyValue(value)
	return nil
}

func (v *concurrencyValue) String() string { return strconv.Itoa(int(*v)) }
func (*concurrencyValue) Type() string     { return "int" }
