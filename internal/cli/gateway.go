package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/autotune"
	"github.com/bellhaven-photos/bellstore/internal/gateway"
	"github.com/bellhaven-photos/bellstore/internal/server"
)

func newGatewayCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway --listen ADDR --endpoints ADDR,...",
		Short: "Serve photos over HTTP, beside nginx or the application",
		Args:  cobra.NoArgs,
	}
	var config gateway.Config
	var maxPhotoSize int64
	flags := command.Flags()
	flags.StringVar(&config.Listen, "listen", "", "`address` for HTTP and HTTPS; an empty host means loopback")
	addAddressListFlag(flags, &config.Endpoints, "endpoints", "addresses of masters or servers")
	addClusterIDFlag(flags, &config.Cluster, "`ID` of the cluster; defaults to that of --token, or else of the endpoints")
	flags.StringVar(&config.Token, "token", "", "bearer token with which a gateway without --key-file reads; prefer BELLSTORE_TOKEN")
	addSizeFlag(flags, &maxPhotoSize, "max-photo-size", server.DefaultMaxPhotoSize, "that of the servers; sizes the memory for photos")
	addConnectionMemoryFlag(flags, &config.ExtraConnectionMemory)
	addHTTPReadFlags(flags, &config.CacheMaxAge, &config.CORSOrigins)
	addPeerSiteFlags(flags, &config.PeerSite)
	node := addNodeFlags(flags)
	node.isCertificateOptional = true
	requireFlags(command, "listen", "endpoints")

	command.RunE = func(*cobra.Command, []string) (err error) {
		if config.Security, err = node.loadSecurity(); err != nil {
			return err
		}
		config.Token, config.RequireReadToken, config.Logger = strings.TrimSpace(config.Token), node.requireReadToken, node.newLogger(output)
		budget, err := admission.PlanMemory(maxPhotoSize, 0, config.ExtraConnectionMemory, autotune.GetCgroupMemoryLimit())
		if err != nil {
			return err
		}
		config.TransferMemorySize, config.ExtraConnectionMemory = budget.TransferSize, budget.ExtraConnectionSize
		go autotune.Run(command.Context(), autotune.DefaultGCPercent, budget.GetHeapBound())
		return gateway.Run(command.Context(), config)
	}
	return command
}
