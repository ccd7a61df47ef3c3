// Package cli implements the commands of the bellstore program.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/buildinfo"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/flagenv"
)

// nodeGroup is the title of the commands that start nodes.
const nodeGroup = "Nodes:"

// exitCode is the status of the process. As an error, it ends a command that has printed its result.
type exitCode int

const (
	exitFailure    exitCode = 1
	exitUsage      exitCode = 2
	exitDegraded   exitCode = 3
	exitUnreadable exitCode = 4
)

func (c exitCode) Error() string { return fmt.Sprintf("exit status %d", int(c)) }

// Run executes the command line and returns the exit status. The first SIGINT or SIGTERM starts an
// orderly shutdown, and a second one ends the process.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	output := &printer{stdout: stdout, stderr: stderr}
	root := newRootCommand(output)
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(flagenv.Apply(command.Flags()), command.ValidateRequiredFlags())
		if getCommandGroup(command) == nodeGroup {
			err = errors.Join(flagenv.CheckNames(root), err)
		}
		isParsed = err == nil
		return err
	}
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if code, isExitCode := errors.AsType[exitCode](err); isExitCode {
		return int(code)
	}
	if !isParsed {
		err = errcode.InvalidArgument.Errorf("%v\nRun '%s --help' for usage.", err, command.CommandPath())
	}
	if getCommandGroup(command) == nodeGroup {
		// A supervisor restarts a node only once it has exited.
		runWithTimeout(exitMessageTimeout, func() { output.printError(err) })
	} else {
		output.printError(err)
	}
	if errors.Is(err, errcode.InvalidArgument) {
		return int(exitUsage)
	}
	return int(exitFailure)
}

func newRootCommand(output *printer) *cobra.Command {
	root := &cobra.Command{
		Use:   "bellstore",
		Short: "An erasure-coded photo store",
		Long: `bellstore is an erasure-coded photo store.

Start a local cluster with "bellstore cluster up".
Every flag has an environment variable: --key-file is BELLSTORE_KEY_FILE.`,
		Version:       buildinfo.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetOut(output.stdout)
	root.SetErr(output.stderr)
	root.PersistentFlags().BoolVar(&output.isJSON, "json", false, "print results, errors and logs as JSON")
	addCommandGroup(root, nodeGroup, newClusterCommand(output), newMasterCommand(output), newServerCommand(output), newGatewayCommand(output))
	addCommandGroup(root, "Photos:", newPutCommand(output), newGetCommand(output), newDeleteCommand(output), newListCommand(output), newReconcileCommand(output), newLocateCommand(output), newManifestCommand(output))
	addCommandGroup(root, "Operations:", append(newOperationCommands(output), newStatusCommand(output), newCheckStopCommand(output), newDiskCommand(output), newJobShareCommand(output), newSalvageCommand(output))...)
	addCommandGroup(root, "Backup:", newBackupCommand(output), newRestoreCommand(output))
	addSiteCommands(root, output)
	addCommandGroup(root, "Access:", newKeygenCommand(output), newTokenCommand(output), newCACommand(output))
	return root
}

func getCommandGroup(command *cobra.Command) string {
	for command.GroupID == "" && command.HasParent() {
		command = command.Parent()
	}
	return command.GroupID
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
