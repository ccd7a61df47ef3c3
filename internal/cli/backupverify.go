package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/backupcheck"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

type verificationSummary struct {
	URL           string               `json:"url"`
	Cluster       clustermap.ClusterID `json:"cluster_id"`
	CoveredTime   time.Time            `json:"covered_time,omitzero"`
	VolumeCount   int64                `json:"volume_count"`
	PhotoCount    int64                `json:"photo_count"`
	NeedleBytes   int64                `json:"needle_bytes"`
	DamagedCount  int                  `json:"damaged_object_count"`
	RepairedCount int                  `json:"repaired_object_count,omitempty"`
}

// verification is one run of the command.
type verification struct {
	backupcheck.Verifier
	output  *printer
	summary *metadata.Summary
	// results has volume zero for the objects that belong to none.
	results map[clustermap.VolumeID]metadata.Verification
}

func newVerifyBackupCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [--repair | --backup-url URL]",
		Short: "Read every object of the backup, and check its checksums",
		Long: `Have the servers read every object of the backup, and check its checksums.

With --backup-url this machine reads them, and needs no cluster.`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)
	repairs := command.Flags().Bool("repair", false, "copy what is damaged from the cluster again; the servers then read the backup, also with --backup-url")
	var location objectstore.Location
	addBackupFlag(command.Flags(), &location)

	command.RunE = func(*cobra.Command, []string) error {
		ctx, run := command.Context(), &verification{output: output, results: map[clustermap.VolumeID]metadata.Verification{}}
		if location != nil && !*repairs {
			opened, err := backup.Open(ctx, location, 0)
			if err != nil {
				return err
			}
			defer opened.Close()
			run.Verifier = backupcheck.Local{Backup: opened}
			return run.verifyAndPrint(ctx, nil)
		}
		leader, closeLeader, err := connection.openLeaderClient(ctx)
		if err != nil {
			return err
		}
		defer closeLeader()
		cluster := backupcheck.Cluster{Leader: leader, Timeout: connection.timeout}
		if run.Verifier = cluster; !*repairs {
			return run.verifyAndPrint(ctx, nil)
		}
		return run.verifyAndPrint(ctx, func() error {
			if location != nil && location.String() != run.summary.URL {
				return errcode.InvalidArgument.Errorf("--backup-url is %s, and the cluster repairs only its backup at %s", location, run.summary.URL)
			}
			for volume, result := range run.results {
				if len(result.Damage) == 0 {
					continue
				}
				if err := cluster.QueueRepair(ctx, volume, result); err != nil {
					return err
				}
			}
			_, err := flushBackup(ctx, output, connection, true)
			return err
		})
	}
	return command
}

// verifyRemaining reads the volumes that have no result, or a damaged one.
func (v *verification) verifyRemaining(ctx context.Context) (err error) {
	if v.summary, err = v.Summarize(ctx); err != nil {
		return err
	}
	records := slices.DeleteFunc(slices.Clone(v.summary.Volumes), func(record metadata.VolumeRecord) bool {
		result, found := v.results[record.Volume]
		return found && len(result.Damage) == 0
	})
	progress, doneCount := v.output.startProgress("verify"), int64(0)
	defer progress.removeBar()
	addResult := func(volume clustermap.VolumeID, result metadata.Verification) {
		for _, message := range slices.Sorted(maps.Values(result.Damage)) {
			v.output.printError(errcode.Corrupt.Errorf("%s", message))
		}
		v.results[volume] = result
		progress.setProgress(doneCount, int64(len(records)))
		doneCount++
	}
	addResult(0, v.summary.Verification)
	return v.VerifyVolumes(ctx, v.summary.Checkpoint, records, addResult)
}

func (v *verification) sumResults() verificationSummary {
	total := verificationSummary{URL: v.summary.URL, Cluster: v.summary.Owner, CoveredTime: v.summary.CoveredTime, VolumeCount: int64(len(v.summary.Volumes))}
	for _, result := range v.results {
		total.PhotoCount += result.PhotoCount
		total.NeedleBytes += result.NeedleBytes
		total.DamagedCount += len(result.Damage)
	}
	return total
}

// verifyAndPrint calls repair, unless that is nil, if it finds damage. It then reads the damaged volumes again.
func (v *verification) verifyAndPrint(ctx context.Context, repair func() error) error {
	if err := v.verifyRemaining(ctx); err != nil {
		return err
	}
	total, repairText := v.sumResults(), ""
	var repairErr error
	if foundCount := total.DamagedCount; foundCount > 0 && repair != nil {
		repairErr = repair()
		if err := v.verifyRemaining(ctx); err != nil {
			return errors.Join(repairErr, err)
		}
		if total = v.sumResults(); total.DamagedCount == 0 {
			// The wait may have failed for another volume.
			repairErr = nil
		}
		total.RepairedCount = max(foundCount-total.DamagedCount, 0)
		repairText = fmt.Sprintf(" after the repair of %d", total.RepairedCount)
	}
	text := fmt.Sprintf("Read %s: %s of %s are intact, and %s found%s. The backup belongs to cluster %s, and covers %s.", formatCount(total.VolumeCount, "volume"),
		formatCount(total.PhotoCount, "photo"), formatBytes(total.NeedleBytes), formatCount(total.DamagedCount, "damaged object"), repairText, total.Cluster, formatCoveredTime(total.CoveredTime))
	if err := errors.Join(repairErr, v.output.printResult(total, text)); err != nil {
		return err
	}
	if total.DamagedCount > 0 {
		return exitFailure
	}
	return backup.CheckComplete(total.URL, v.summary.HasFirstCopy || !total.CoveredTime.IsZero())
}
