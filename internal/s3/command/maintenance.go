package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/s3/objectstore"
)

// errNewIndex keeps a mistyped --index from passing a check.
var errNewIndex = errors.New("no gateway has used this index: check --index")

func newCheckCommand(backend *backendFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "check",
		Short: "Report the keys whose photos the store lacks",
		Long: `Print a line for each key whose photo is "missing", or "unverified" because the store did not answer.
The exit status is 0 only if there is none. The gateways can keep running.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return backend.runWithStore(command.Context(), func(store *objectstore.Store) error { return backend.checkObjects(command, store) })
		},
	}
}

// checkBinding fails unless the index is bound to the cluster, and that answers.
func (f *backendFlags) checkBinding(ctx context.Context, store *objectstore.Store) error {
	if store.Index.GetClusterID() == "" {
		return errNewIndex
	}
	if err := f.bindCluster(ctx, store); err != nil {
		return err
	}
	_, err := fetchClusterID(ctx, store)
	return err
}

func (f *backendFlags) checkObjects(command *cobra.Command, store *objectstore.Store) error {
	ctx := command.Context()
	if err := f.checkBinding(ctx, store); err != nil {
		return err
	}
	var objectCount, failureCount int
	err := store.CheckObjects(ctx, func(result objectstore.CheckResult) (err error) {
		if objectCount++; result.Err == nil {
			return nil
		}
		failureCount++
		state := "unverified"
		if result.IsMissing {
			state = "missing"
		}
		if f.isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(map[string]string{"state": state, "bucket": result.Bucket, "key": result.Key, "error": result.Err.Error()})
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s\t%s\t%q\n", state, result.Bucket, result.Key)
		return err
	})
	if err != nil {
		return fmt.Errorf("the check is incomplete after %d objects: %w", objectCount, err)
	} else if failureCount > 0 {
		return fmt.Errorf("%d of %d objects are missing or unverified", failureCount, objectCount)
	}
	f.logger.Info("every object has its photos", "object_count", objectCount)
	return nil
}

func newConfirmRestoreCommand(backend *backendFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "confirm-restore",
		Short: "State that the index, or the cluster, was restored from a backup",
		Long: `Forget the puts and multipart uploads that the index lists as in progress, and keep their photos: they may
have been completed after the backup. With --cluster-id, also bind the index to a new cluster that has the same photo IDs.
Run it before the gateways start.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			return backend.runWithStore(ctx, func(store *objectstore.Store) error {
				if store.Index.GetClusterID() == "" {
					return errNewIndex
				}
				previousClusterID := store.Index.GetClusterID()
				clusterID, err := fetchClusterID(ctx, store)
				if err == nil {
					err = store.Index.ConfirmRestore(ctx, clusterID)
				}
				if err == nil {
					backend.logger.Info("restore confirmed; run 'bellstore-s3 check' next", "previous_cluster_id", previousClusterID, "cluster_id", clusterID)
				}
				return err
			})
		},
	}
}

func newAcknowledgeCommand(backend *backendFlags) *cobra.Command {
	var lostVolumes objectstore.LostVolumes
	return &cobra.Command{
		Use:   "acknowledge VOLUME...",
		Short: "State that volumes are lost, and end the queued deletions of their photos",
		Long: `The store cannot confirm a delete in a volume that it lacks, as after the restore of an older backup, so the
gateways repeat it and log the volume. This command tries once more, and then removes those deletions from the queue.
If such a volume returns, the photos stay in it. The gateways can keep running.`,
		Args: cobra.MatchAll(cobra.MinimumNArgs(1), func(_ *cobra.Command, arguments []string) error {
			lostVolumes = make(objectstore.LostVolumes, len(arguments))
			for position, argument := range arguments {
				if err := lostVolumes[position].UnmarshalText([]byte(argument)); err != nil {
					return err
				}
			}
			return nil
		}),
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			return backend.runWithStore(ctx, func(store *objectstore.Store) error {
				if err := backend.checkBinding(ctx, store); err != nil {
					return err
				}
				finishedCount, err := store.AcknowledgeVolumes(ctx, lostVolumes)
				backend.logger.Info("removed deletions from the queue", "deletion_count", finishedCount)
				return err
			})
		},
	}
}
