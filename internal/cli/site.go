package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	sitePollInterval = 200 * time.Millisecond
	// obstacleDelay is the time after which a wait prints what it waits for.
	obstacleDelay = 10 * time.Second
)

func addSiteCommands(root *cobra.Command, output *printer) {
	command := &cobra.Command{
		Use:   "site",
		Short: "Attach, detach or inspect the peer site",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newSiteAttachCommand(output), newSiteDetachCommand(output), newSiteStatusCommand(output))
	addCommandGroup(root, "Two sites:", command)
}

func newSiteAttachCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "attach [--wait]",
		Short: "Mirror the volumes of both sites, and make deletes need both",
		Long:  "Attach the two sites. Run it at either one: the other follows, and both continue by themselves after any interruption.",
		Args:  cobra.NoArgs,
	}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)
	shouldWait := command.Flags().Bool("wait", false, "return when each site has the photos of the other, and serves none that the other has deleted")

	command.RunE = func(*cobra.Command, []string) error {
		status, err := callLeader(command.Context(), connection, protocol.AttachSite, &protocol.Empty{})
		if err == nil && *shouldWait {
			status, err = waitForSites(command.Context(), output, connection, command.Name())
		}
		if err != nil {
			return err
		}
		return printSiteStatus(output, status)
	}
	return command
}

func newSiteDetachCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "detach --peer-is-stopped",
		Short: "Let this site acknowledge deletes alone",
		Long: `Let this site acknowledge deletes alone, and serve reads after a restart without the other.

First stop every server and master of the other site, or cut their power. A paused or unreachable process
is not stopped: while one runs, that site can return photos that this one deletes.`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)
	isPeerStopped := command.Flags().Bool("peer-is-stopped", false, "declare that no process of the other site runs")
	var request protocol.DetachSiteRequest
	command.Flags().BoolVar(&request.AcceptsMissedDeletes, "accept-missed-deletes", false, "detach although the other site may have deleted photos alone, which this one then returns")

	command.RunE = func(*cobra.Command, []string) error {
		if !*isPeerStopped {
			return errcode.InvalidArgument.Errorf("stop every server and master of the other site, and then pass --peer-is-stopped")
		}
		status, err := callLeader(command.Context(), connection, protocol.DetachSite, &request)
		if err != nil {
			return err
		}
		return printSiteStatus(output, status)
	}
	return command
}

func newSiteStatusCommand(output *printer) *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the attachment and the lag of the mirrors", Args: cobra.NoArgs}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)

	command.RunE = func(*cobra.Command, []string) error {
		status, err := callLeader(command.Context(), connection, protocol.GetSiteStatus, &protocol.Empty{})
		if err != nil {
			return err
		}
		return printSiteStatus(output, status)
	}
	return command
}

func waitForSites(ctx context.Context, output *printer, connection *connectionFlags, commandName string) (*protocol.SiteStatus, error) {
	leader, closeLeader, err := connection.openLeaderClient(ctx)
	if err != nil {
		return nil, err
	}
	defer closeLeader()
	progress := output.startProgress(commandName)
	defer progress.removeBar()
	startTime, warnings := time.Now(), rate.Sometimes{Interval: time.Minute}
	var completionTime time.Time
	for totalCount := 0; wait.Sleep(ctx, sitePollInterval); {
		status, err := runRequest(ctx, connection, func(ctx context.Context) (*protocol.SiteStatus, error) {
			return leaderclient.Call(ctx, leader, protocol.GetSiteStatus, &protocol.Empty{})
		})
		switch {
		case err != nil:
			return nil, err
		case status.IsComplete() && completionTime.IsZero():
			completionTime = time.Now()
		case status.IsComplete() && max(status.Mirror.Inbound.LagSeconds, status.Mirror.Outbound.LagSeconds) < time.Since(completionTime).Seconds():
			// Only now do the writable mirrors have the uploads from before the command.
			return status, nil
		case status.Phase != protocol.SiteAttaching && status.Phase != protocol.SiteAttached:
			return nil, errcode.Unavailable.Errorf("the site is %s", status.Phase)
		}
		pendingCount := status.PendingVolumeCount + status.Mirror.Inbound.PendingVolumeCount + status.Mirror.Outbound.PendingVolumeCount
		totalCount = max(totalCount, pendingCount)
		progress.setProgress(int64(totalCount-pendingCount), int64(totalCount))
		if obstacle := cmp.Or(status.PeerFailure, status.WaitReason, status.DescribeMirrorObstacle(obstacleDelay), status.Mirror.Inbound.Failure, status.Mirror.Outbound.Failure); obstacle != "" && time.Since(startTime) > obstacleDelay {
			warnings.Do(func() { output.printItemError(commandName, errors.New("still waiting: "+obstacle)) })
		}
	}
	return nil, ctx.Err()
}

func printSiteStatus(output *printer, status *protocol.SiteStatus) error {
	return output.printResult(status, formatTable(listSiteRows(status)))
}

// listSiteRows returns the part of the summary of the status command. status may be nil.
func listSiteRows(status *protocol.SiteStatus) [][]any {
	if status == nil {
		return nil
	}
	text := fmt.Sprintf("%s: %s", status.PeerCluster, status.Phase)
	if status.PendingVolumeCount > 0 {
		text += fmt.Sprintf(", %s to change", formatCount(status.PendingVolumeCount, "volume"))
	}
	if status.Phase == protocol.SiteDetachedByPeer {
		text += "; this site serves nothing by itself until bellstore site attach"
	}
	if count := status.UnconfirmedServerCount; count > 0 {
		text += fmt.Sprintf("; no read succeeds on %s without a confirmation by the peer site", formatCount(count, "server"))
	}
	rows := [][]any{{"Peer site", text}}
	if status.Attachment.IsAttached() {
		rows = append(rows, []any{"Inbound lag", formatMirrorLag(status.Mirror.Inbound)}, []any{"Outbound lag", formatMirrorLag(status.Mirror.Outbound)})
	}
	if status.WaitReason != "" {
		rows = append(rows, []any{"Waiting for", quoteIfNeeded(status.WaitReason)})
	}
	if status.PeerFailure != "" {
		rows = append(rows, []any{"Peer leader", "NO ANSWER: " + quoteIfNeeded(status.PeerFailure)})
	}
	if !status.TokenExpiryTime.IsZero() {
		rows = append(rows, []any{"Peer token", "expires at " + status.TokenExpiryTime.UTC().Format(time.RFC3339)})
	}
	return rows
}

func formatMirrorLag(lag protocol.MirrorLag) string {
	text := "unknown"
	if lag.IsKnown {
		text = fmt.Sprintf("%.1f s, %s and the deletes of %s to copy", lag.LagSeconds, formatBytes(lag.UnmirroredBytes), formatCount(lag.DifferingJournalCount, "volume"))
		if lag.Failure != "" || lag.PendingVolumeCount > 0 {
			text = "at least " + text
		}
		if lag.UncoveredVolumeCount > 0 {
			text += fmt.Sprintf("; photos of any age may be missing in %s, such as %s", formatCount(lag.UncoveredVolumeCount, "volume"), lag.OldestVolume)
		}
	}
	if lag.Failure != "" {
		text += "; FAILING: " + quoteIfNeeded(lag.Failure)
	}
	return text
}
