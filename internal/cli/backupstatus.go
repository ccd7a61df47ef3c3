package cli

import (
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func formatCoveredTime(coveredTime time.Time) string {
	if coveredTime.IsZero() {
		return "no known time yet"
	}
	return "everything before " + coveredTime.UTC().Format(time.RFC3339)
}

// describeRestore returns further lines for the result of a restore.
func describeRestore(request *protocol.Operation, status *protocol.OperationStatus) string {
	if request.Kind != protocol.OperationRestore || request.IsFromPeer {
		return ""
	}
	text := fmt.Sprintf("\nThe restore covers %s. Later uploads and deletes may be missing.", formatCoveredTime(status.CoveredTime))
	if status.CoveredTime.IsZero() {
		text = "\nThe time that the restore covers is unknown. Any upload or delete may be missing."
	}
	if !status.CommonCoveredTime.IsZero() {
		text = fmt.Sprintf("\nThe backup may lack photos of any age of some volumes. Of the others, the restore covers %s.", formatCoveredTime(status.CommonCoveredTime))
	}
	if request.All && status.IsDone && status.Failure == "" {
		text += "\nThe volumes that were writable are incomplete until you run 'bellstore acknowledge --all'."
	}
	return text
}

// listBackupRows returns the part of the summary of the status command. status may be nil.
func listBackupRows(status *protocol.BackupStatus) [][]any {
	if status == nil {
		return nil
	}
	return [][]any{{"Backup", formatBackupStatus(status)}}
}

func formatBackupStatus(status *protocol.BackupStatus) string {
	text := fmt.Sprintf("%s covers %s", quoteIfNeeded(status.URL), formatCoveredTime(status.CoveredTime))
	if !status.CoveredTime.IsZero() {
		text += fmt.Sprintf(" (age %s)", time.Duration(status.AgeSeconds)*time.Second)
	}
	if status.LaggingVolumeCount > 0 {
		text += fmt.Sprintf(", and without %s %s", formatCount(status.LaggingVolumeCount, "lagging volume"), formatCoveredTime(status.CommonCoveredTime))
	}
	if status.PendingVolumeCount > 0 {
		text += fmt.Sprintf(", %s to copy", formatCount(status.PendingVolumeCount, "volume"))
	}
	if status.WaitReason != "" {
		text += "; " + quoteIfNeeded(status.WaitReason)
	}
	if status.Failure != "" {
		text += "; FAILING: " + quoteIfNeeded(status.Failure)
	}
	return text
}
