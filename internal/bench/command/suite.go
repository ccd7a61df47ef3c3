package command

import (
	"errors"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/bellhaven-photos/bellstore/internal/bench/suite"
)

func newSuiteCommand(logger *slog.Logger) *cobra.Command {
	command := &cobra.Command{
		Use:   "suite WORKLOAD.json... --build DIRECTORY [--build DIRECTORY]",
		Short: "Run workloads on one build, or on several in turn at the same rate, and print one table",
		Args:  cobra.MinimumNArgs(1),
	}
	config := suite.Config{Logger: logger}
	flags := command.Flags()
	flags.StringArrayVar(&config.Builds, "build", nil, "`directory` with the programs bellstore and bellbench; repeatable, the reference first")
	flags.IntVar(&config.RepeatCount, "repeats", 1, "runs, or capacity searches, of each workload on each build")
	flags.Float64Var(&config.Rate, "rate", 0, "operations per second (default: the rate of each workload's first run)")
	flags.IntVar(&config.CapacityStepCount, "capacity-steps", 0, "search in this many runs for the highest rate with no failed read and a worst p99 under 250 ms")
	flags.StringArrayVar(&config.RunArguments, "run-arg", nil, "extra `argument` of each 'bellbench run'; repeatable")
	plotPath := flags.String("plot", "", "draw the read p99 of each second in this PNG `file`")

	command.RunE = func(_ *cobra.Command, paths []string) error {
		config.WorkloadPaths = paths
		report, err := suite.Run(command.Context(), config)
		if report == nil {
			return err
		}
		if *plotPath != "" {
			err = errors.Join(err, report.SavePlot(*plotPath))
		}
		return errors.Join(err, printReport(command, report, report.ListFailures()))
	}
	return command
}
