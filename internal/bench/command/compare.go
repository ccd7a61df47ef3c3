package command

import (
	"errors"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/bench/compare"
)

func newCompareCommand(logger *slog.Logger) *cobra.Command {
	command := &cobra.Command{
		Use:   "compare --bellstore PATH --weed PATH [--nginx PATH]",
		Short: "Measure bellstore and SeaweedFS in turn, with the same cores, dataset and traffic",
		Args:  cobra.NoArgs,
	}
	config := compare.Config{Logger: logger}
	flags := command.Flags()
	addClusterFlags(flags, &config.LocalOptions)
	flags.IntVar(&config.BasePort, "base-port", 18000, "first port of each system; SeaweedFS also uses the ports 10000 higher")
	flags.StringVar(&config.WeedBinary, "weed", "", "`path` of the SeaweedFS program")
	flags.StringVar(&config.NginxBinary, "nginx", "", "`path` of nginx, the reference for CPU per read")
	flags.StringSliceVar(&config.Systems, "systems", nil, "any of bellstore, seaweedfs and nginx (default: each one whose path is given)")
	flags.StringSliceVar(&config.Measures, "measures", []string{compare.PeerGroup}, "any of "+strings.Join(compare.AllMeasures, ", "))
	flags.StringSliceVar(&config.Popularities, "popularity", compare.AllPopularities, "distributions of the reads")
	flags.IntVar(&config.ServerCount, "servers", 30, "servers of each system")
	datasetGigabytes := flags.Float64("dataset-gb", 8, "total size of the photos")
	flags.IntVar(&config.RepeatCount, "repeats", 3, "runs of each system")
	flags.IntVar(&config.Concurrency, "concurrency", defaultConcurrency, "operations in flight in a closed loop")
	flags.IntVar(&config.ReaderCount, "readers", 1000, "logical bellstore clients, each with its own map cache")
	flags.DurationVar(&config.Duration, "duration", 2*time.Second, "length of each steady measurement")
	flags.IntVar(&config.WindowSeconds, "window-seconds", 10, "length of a bad day after its faults")
	flags.Float64Var(&config.BadDayRate, "bad-day-rate", 0, "operations per second of bad_day_p99 (default: half of the peer's healthy peak)")
	flags.StringVar(&config.PlotPath, "plot", "", "draw the latency through the bad day in this PNG `file`")

	command.RunE = func(*cobra.Command, []string) error {
		config.DatasetBytes = int64(*datasetGigabytes * 1e9)
		for _, list := range []*[]string{&config.Systems, &config.Measures, &config.Popularities} {
			*list = normalizeList(*list)
		}
		report, err := compare.Run(command.Context(), config)
		if report == nil {
			return err
		}
		return errors.Join(err, printReport(command, report, report.ListFailures()))
	}
	addProfileFlag(command)
	return command
}
