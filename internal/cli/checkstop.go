package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

// maxListedVolumeCount bounds the volume IDs in a line of text. The JSON form lists all.
const maxListedVolumeCount = 10

func newCheckStopCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "check-stop (SERVER... | --rack NAME)",
		Short: "Tell whether servers can be stopped safely now",
		Long: `Tell whether every volume stays readable if the given servers stop now.

A server counts only if it is usable, a peer connects to it, and it reads from each of its disks during
the check. A log counts only if it has caught up and is undamaged. Any doubt makes the stop unsafe.
SERVER is an ID or an address. The exit status is 0 if the stop is safe, and 4 if it is not.`,
		Example:           "  bellstore check-stop 10.0.0.7:9300 && ssh 10.0.0.7 systemctl restart bellstore-server",
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	connection := addConnectionFlags(command.Flags(), defaultAdminTimeout)
	racks := command.Flags().StringSlice("rack", nil, "select every server of the racks with these `names`")

	command.RunE = func(_ *cobra.Command, servers []string) error {
		if len(servers)+len(*racks) == 0 {
			return errcode.InvalidArgument.Errorf("give at least one SERVER, or --rack")
		}
		request := &protocol.CheckStopRequest{}
		for _, server := range servers {
			request.Servers = append(request.Servers, normalizeServerName(server))
		}
		for _, rack := range *racks {
			request.Racks = append(request.Racks, strings.TrimSpace(rack))
		}
		response, err := callLeader(command.Context(), connection, protocol.CheckStop, request)
		if err != nil {
			return err
		}
		verdict, exitError := judgeStop(response)
		return cmp.Or(output.printResult(struct {
			IsSafe bool `json:"safe"`
			*protocol.CheckStopResponse
		}{exitError == nil, response}, verdict), exitError)
	}
	return command
}

func judgeStop(response *protocol.CheckStopResponse) (verdict string, exitError error) {
	servers, volumes := formatCount(response.ServerCount, "server"), response.UnreadableVolumes
	if len(volumes) == 0 {
		return fmt.Sprintf("SAFE: all data stays readable without %s. %s", servers, tolerance.DescribeTolerance(response.FailureTolerance)), nil
	}
	return fmt.Sprintf("UNSAFE: stopping %s may leave %s unreadable, including %v.",
		servers, formatCount(len(volumes), "volume"), volumes[:min(len(volumes), maxListedVolumeCount)]), exitUnreadable
}

// normalizeServerName returns the form of a server ID or address that the master stores.
func normalizeServerName(text string) string {
	text = strings.TrimSpace(text)
	if address, err := parseAddress(text); err == nil {
		return address
	}
	return strings.ToLower(text)
}
