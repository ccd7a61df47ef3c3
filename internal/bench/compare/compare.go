package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/bench"
	"github.com/bellhaven-photos/bellstore/internal/bench/seaweed"
)

// Run measures each system in turn, config.RepeatCount times, each time on a new cluster. If a run
// fails, it returns the error together with the report of the figures measured so far.
func Run(ctx context.Context, config Config) (report *Report, err error) {
	if err := config.normalize(); err != nil {
		return nil, err
	}
	report = &Report{CoreCount: runtime.NumCPU(), ServerCount: config.ServerCount, DatasetBytes: config.DatasetBytes}
	if slices.Contains(config.Systems, Peer) {
		if report.PeerVersion, err = seaweed.GetVersion(ctx, config.WeedBinary); err != nil {
			return nil, err
		}
	}
	defer report.computeRatios()
	for repeat := 1; repeat <= config.RepeatCount; repeat++ {
		var peerFigures figures
		for _, name := range config.Systems {
			result := &Result{System: name, Repeat: repeat, Figures: figures{}}
			report.Runs = append(report.Runs, result)
			if name == Peer {
				peerFigures = result.Figures
			}
			if err := measureSystem(ctx, &config, result, peerFigures); err != nil {
				return report, fmt.Errorf("%s, run %d: %w", name, repeat, err)
			}
		}
	}
	if config.PlotPath != "" {
		err = report.savePlot(config.PlotPath, config.Popularities)
	}
	return report, err
}

func measureSystem(ctx context.Context, config *Config, result *Result, peerFigures figures) (err error) {
	directory, err := bench.CreateDataDirectory(config.Directory)
	if err != nil {
		return err
	}
	if !config.KeepsData {
		defer os.RemoveAll(directory)
	}
	config.Logger.Info("starting system", "system", result.System, "repeat", result.Repeat, "directory", directory)
	started, err := startSystem(ctx, config, result.System, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, started.Close()) }()
	t := newTrial(config, result, started)
	t.directory, t.peerFigures = directory, peerFigures
	for _, step := range t.listSteps() {
		if !step.isSelected {
			continue
		}
		if err := step.run(ctx); err != nil {
			return err
		}
	}
	return nil
}
