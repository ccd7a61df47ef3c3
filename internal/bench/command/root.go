// Package command implements the commands of the bellbench program.
package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

const defaultConcurrency = 128

// Run executes the command line and returns the exit status.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{
		Use:           "bellbench",
		Short:         "Load generator, promise checker and peer comparison for bellstore",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print the report as JSON")
	logger := slog.New(slog.NewTextHandler(stderr, nil))
	root.AddCommand(newRunCommand(logger), newSuiteCommand(logger), newCheckCommand(), newCompareCommand(logger))
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(stderr, "bellbench:", err)
		return 1
	}
	return 0
}

type textWriter interface{ WriteText(io.Writer) error }

// printReport prints report, and returns an error if there are failures.
func printReport(command *cobra.Command, report textWriter, failures []string) error {
	isJSON, err := command.Flags().GetBool("json")
	if err != nil {
		return err
	}
	if isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		err = encoder.Encode(report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	if len(failures) > 0 {
		err = errors.Join(err, errors.New(strings.Join(failures, "; ")))
	}
	return err
}

// normalizeList removes the spaces, empty elements and upper case that a typed list may have.
func normalizeList(values []string) []string {
	return strings.Fields(strings.ToLower(strings.Join(values, " ")))
}
