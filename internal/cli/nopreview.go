//go:build !preview

package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
)

// A program without the build tag preview has neither the flag nor the commands of the backup.

func addBackupFlag(*pflag.FlagSet, *objectstore.Location) {}

func addBackupCommands(*cobra.Command, *printer) {}
