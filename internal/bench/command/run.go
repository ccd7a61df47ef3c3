package command

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/bench"
	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func newRunCommand(logger *slog.Logger) *cobra.Command {
	command := &cobra.Command{
		Use:   "run WORKLOAD.json (--bellstore PATH | --endpoints ADDR,...)",
		Short: "Upload and seal a dataset, run traffic and faults, and check every promise",
		Args:  cobra.ExactArgs(1),
	}
	config := bench.Config{Logger: logger}
	flags := command.Flags()
	addClusterFlags(flags, &config.LocalOptions)
	flags.IntVar(&config.BasePort, "base-port", 0, "first port of the cluster (default: any free ports)")
	flags.StringSliceVar(&config.Phases, "phases", bench.AllPhases, "phases to run")
	flags.IntVar(&config.Concurrency, "concurrency", defaultConcurrency, "operations in flight in the load, the warm-up, the peak measurement and the audit")
	flags.Float64Var(&config.Rate, "rate", 0, "operations per second of all drivers together (default: the workload's)")
	flags.StringVar(&config.HistoryPath, "history", "", "write the history to this `file`")
	flags.StringSliceVar(&config.Remote.Endpoints, "endpoints", nil, "addresses of the masters or servers of an existing cluster")
	flags.StringVar(&config.Remote.Token, "token", "", "admin token of that cluster (default: $BELLSTORE_TOKEN)")
	certificateAuthority := flags.String("tls-ca", "", "verify the nodes with the CA certificates in this PEM `file`, not with the token's CA")
	flags.BoolVar(&config.Remote.InsecureCleartext, "insecure-cleartext", false, "send the token, IDs and photos unencrypted, unless --tls-ca is set")
	flags.IntVar(&config.Partition.Index, "driver-index", 0, "index of this driver, from 0")
	flags.IntVar(&config.Partition.Count, "driver-count", 1, "number of drivers that share the dataset and the traffic")
	flags.StringVar(&config.DatasetPath, "dataset", "", "`file` that holds this driver's photo IDs between phases")
	flags.StringSliceVar(&config.OtherDatasetPaths, "other-datasets", nil, "dataset `files` of other drivers, whose photos this driver also reads")
	startSeconds := flags.Float64("start-at", 0, "start the traffic at this Unix time in `seconds`")
	flags.BoolVar(&config.WarmsUp, "warm-up", false, "read until --start-at, to open connections and fill the map caches")

	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		if config.Workload, err = workload.Load(arguments[0]); err != nil {
			return err
		}
		if config.Remote.TLS, err = transport.LoadTLS(transport.TLSFiles{CA: *certificateAuthority}); err != nil {
			return err
		}
		config.Remote.Token = strings.TrimSpace(cmp.Or(config.Remote.Token, os.Getenv("BELLSTORE_TOKEN")))
		config.Phases, config.Remote.Endpoints = normalizeList(config.Phases), normalizeList(config.Remote.Endpoints)
		config.TrafficStart = history.FromSeconds(*startSeconds)
		report, err := bench.Run(command.Context(), config)
		if report == nil {
			return err
		}
		return errors.Join(err, printReport(command, report, report.Failures))
	}
	addProfileFlag(command)
	return command
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Merge the histories of several drivers or phases, and check every promise",
		Args:  cobra.MinimumNArgs(1),
	}
	workloadPath := command.Flags().String("workload", "", "also enforce the limits in this workload `file`")
	faultLogPaths := command.Flags().StringSlice("fault-log", nil, "JSON `files` that list external outages and the files on each server")
	clockSkew := command.Flags().Duration("clock-skew", 0, "largest difference between the machines' clocks")

	command.RunE = func(_ *cobra.Command, historyPaths []string) (err error) {
		if *clockSkew < 0 {
			return fmt.Errorf("--clock-skew is %s, expected at least 0", *clockSkew)
		}
		spec := workload.NewDefault()
		if *workloadPath != "" {
			if spec, err = workload.Load(*workloadPath); err != nil {
				return err
			}
		}
		report, err := bench.CheckFiles(historyPaths, *faultLogPaths, spec, *clockSkew)
		if err != nil {
			return err
		}
		return printReport(command, report, report.Failures)
	}
	return command
}
