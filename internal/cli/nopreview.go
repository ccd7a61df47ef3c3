//go:build !preview

package cli

import (
	"context"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// A program without the build tag preview has neither the flag nor the commands of the backup.

func addBackupFlag(*pflag.FlagSet, *objectstore.Location) {}

func addBackupCommands(*cobra.Command, *printer) {}

// It also lacks "cluster up --s3".
func addS3Flag(*pflag.FlagSet, *nodeFlags) s3Starter {
	return func(context.Context, *localcluster.Cluster, string) (*localS3, error) { return nil, nil }
}
