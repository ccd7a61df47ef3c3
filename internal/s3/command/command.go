// Package command implements the command line of the bellstore-s3 program.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/buildinfo"
	"github.com/bellhaven-photos/bellstore/internal/flagenv"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// Run executes the command line and returns the exit status. The first SIGINT or SIGTERM starts an
// orderly shutdown, and a second one ends the process.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	backend := &backendFlags{}
	root := newServeCommand(backend)
	root.Version, root.SilenceErrors, root.SilenceUsage = buildinfo.GetVersion(), true, true
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(newCheckCommand(backend), newConfirmRestoreCommand(backend), newAcknowledgeCommand(backend))
	backend.addFlags(root)
	root.PersistentFlags().BoolVar(&backend.isJSON, "json", false, "print results and logs as JSON")
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := errors.Join(flagenv.CheckNames(root), flagenv.Apply(command.Flags()), command.ValidateRequiredFlags()); err != nil {
			return err
		}
		if backend.logger = slog.New(slog.NewTextHandler(stderr, nil)); backend.isJSON {
			backend.logger = slog.New(slog.NewJSONHandler(stderr, nil))
		}
		return nil
	}
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return 0
	case backend.logger == nil:
		fmt.Fprintf(stderr, "bellstore-s3: %v\nRun '%s --help' for usage.\n", err, command.CommandPath())
		return exitUsage
	}
	fmt.Fprintf(stderr, "bellstore-s3: %v\n", err)
	return exitFailure
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cobra.MarkFlagRequired(command.Flags(), name))
	}
}
