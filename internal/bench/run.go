package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/resources"
	"github.com/bellhaven-photos/bellstore/internal/bench/target"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// runner holds the state that the phases share.
type runner struct {
	Config
	// cluster and limits are nil for an existing cluster.
	limits                *resources.Limits
	cluster               *localcluster.Cluster
	connection            *target.Connection
	driver                traffic.Driver
	streams               []*stream
	histories             []*history.History
	peakRate, offeredRate float64
	// recoveryError fails the run without hiding the verdict on its history.
	recoveryError error
}

// Run runs the selected phases. A broken promise or a missed limit is in the report, and is no error.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	r := &runner{Config: config}
	r.driver = traffic.Driver{Catalog: traffic.NewCatalog(r.Workload.Seed, r.Workload.Dataset.Sizes, r.Partition), BatchConcurrency: r.Concurrency}
	if err := r.restoreDatasets(); err != nil {
		return nil, err
	}
	if r.isRemote() {
		return r.runRemote(ctx)
	}
	return r.runLocal(ctx)
}

// restoreDatasets also applies to the load phase, which then continues the dataset: overwriting the
// file would lose the IDs of stored photos.
func (r *runner) restoreDatasets() error {
	paths := r.OtherDatasetPaths
	if _, err := os.Stat(r.DatasetPath); r.DatasetPath != "" && (!errors.Is(err, fs.ErrNotExist) || !r.hasPhase(PhaseLoad)) {
		paths = slices.Concat([]string{r.DatasetPath}, paths)
	}
	if len(paths) > 0 && !r.isRemote() {
		return fmt.Errorf("dataset %s belongs to an existing cluster, and needs --endpoints", paths[0])
	}
	return r.driver.Catalog.RestoreDatasets(paths)
}

func (r *runner) runRemote(ctx context.Context) (report *Report, err error) {
	if r.connection, err = target.Connect(r.Remote); err != nil {
		return nil, err
	}
	defer r.connection.Close()
	usesHTTP := r.Workload.Traffic.Interface == workload.InterfaceHTTP || r.Workload.Traffic.RangeReadFraction > 0
	if usesHTTP || r.isCoordinator() && r.hasPhase(PhaseTraffic) {
		if err := r.connection.DiscoverNodes(ctx); err != nil {
			return nil, err
		}
	}
	return r.runPhases(ctx)
}

func (r *runner) runLocal(ctx context.Context) (report *Report, err error) {
	if r.Directory, err = CreateDataDirectory(r.Directory); err != nil {
		return nil, err
	}
	if !r.KeepsData {
		defer os.RemoveAll(r.Directory)
	}
	clusterConfig := r.buildClusterConfig()
	if r.Workload.Cluster.UsesTLS {
		clusterConfig.KeyFile = filepath.Join(r.Directory, "cluster.key")
		if err := auth.GenerateKeyFile(clusterConfig.KeyFile); err != nil {
			return nil, err
		}
	}
	if r.limits, err = resources.Limit(r.Workload.Cluster, &clusterConfig); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.limits.Close()) }()
	r.Logger.Info("starting cluster", "servers", clusterConfig.ServerCount, "directory", r.Directory)
	if r.cluster, err = localcluster.Start(ctx, clusterConfig); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Close()) }()
	if r.connection, err = target.ConnectLocal(ctx, r.cluster); err != nil {
		return nil, err
	}
	defer r.connection.Close()
	return r.runPhases(ctx)
}

func (r *runner) buildClusterConfig() localcluster.Config {
	size := r.Workload.Cluster
	config := localcluster.Config{
		Binary: r.Binary, Directory: r.Directory, BasePort: r.BasePort,
		ServerCount: size.ServerCount, RackCount: size.RackCount, VolumeSize: size.VolumeMiB << 20, RepairDelay: size.RepairDelay.Duration(),
		MasterArguments: r.MasterArguments, ServerArguments: r.ServerArguments,
	}
	if size.CacheFraction > 0 {
		cacheBytes := size.CacheFraction * float64(r.driver.Catalog.SumSizes(r.Workload.Dataset.PhotoCount))
		config.ServerArguments = slices.Concat([]string{FormatCacheArgument(cacheBytes, size.ServerCount)}, r.ServerArguments)
	}
	return config
}

// FormatCacheArgument returns the flag that divides totalBytes of cache among serverCount servers.
func FormatCacheArgument(totalBytes float64, serverCount int) string {
	return fmt.Sprintf("--reconstruction-cache-size=%.0f", totalBytes/float64(serverCount))
}

// CreateDataDirectory creates a new directory in parent, so that removing it removes no other data.
func CreateDataDirectory(parent string) (string, error) {
	if err := os.MkdirAll(parent, 0o750); err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(parent, "bellbench-")
	if err != nil {
		return "", err
	}
	return filepath.Abs(directory)
}

func (r *runner) runPhases(ctx context.Context) (*Report, error) {
	// The traffic phase opens its own store, and idle connections of this one would add to its figures.
	settings := r.Workload.Traffic
	settings.HasIndependentReaders = false
	r.driver.Store = r.connection.OpenStore(settings)
	r.createStreams()
	phases := map[string]func(context.Context) error{
		PhaseLoad: r.loadDataset, PhaseSeal: r.connection.SealVolumes, PhaseTraffic: r.runTraffic, PhaseAudit: r.auditPhotos,
	}
	phaseSeconds := map[string]history.Figure{}
	for _, phase := range AllPhases {
		if !r.hasPhase(phase) {
			continue
		}
		// Saving first reports an unwritable path before the phase has run.
		if err := r.saveFiles(); err != nil {
			return nil, err
		}
		r.Logger.Info("starting phase", "phase", phase)
		start := time.Now()
		if err := phases[phase](ctx); err != nil {
			return nil, errors.Join(fmt.Errorf("%s phase: %w", phase, err), r.saveFiles())
		}
		phaseSeconds[phase] = history.Figure(time.Since(start).Seconds())
	}
	report := BuildReport(r.mergeHistories(), r.Workload, 0)
	report.PhaseSeconds, report.HealthyPeakRate, report.OfferedRate = phaseSeconds, history.Figure(r.peakRate), history.Figure(r.offeredRate)
	if r.recoveryError != nil {
		report.addFailure("recovery after the faults: %v", r.recoveryError)
	}
	return report, r.saveFiles()
}

// newDriver returns a driver of catalog that uses the interface of the traffic.
func (r *runner) newDriver(catalog *traffic.Catalog) *traffic.Driver {
	driver := r.driver
	driver.Catalog = catalog
	return &driver
}

func (r *runner) mergeHistories() *history.History {
	return history.Merge(append(r.histories, &history.History{Photos: r.driver.Catalog.ListPhotos()})...)
}

func (r *runner) saveFiles() (err error) {
	if r.DatasetPath != "" {
		err = r.driver.Catalog.SaveDataset(r.DatasetPath)
	}
	if r.HistoryPath != "" {
		err = errors.Join(err, history.Format.Save(r.HistoryPath, r.mergeHistories()))
	}
	return err
}

func (r *runner) loadDataset(ctx context.Context) error {
	photoCount, maxBytes := r.Workload.Dataset.PhotoCount, r.Workload.Expect.MaxTotalPhotoBytes
	if maxBytes > 0 && r.driver.Catalog.CountPhotosWithin(maxBytes, photoCount) < photoCount {
		return fmt.Errorf("%d photos exceed expect.max_total_photo_bytes %d", photoCount, maxBytes)
	}
	if err := r.loadStreamDatasets(ctx); err != nil {
		return err
	}
	return r.driver.LoadDataset(ctx, photoCount)
}

func (r *runner) auditPhotos(ctx context.Context) error {
	catalogs := []*traffic.Catalog{r.driver.Catalog}
	for _, stream := range r.streams {
		if stream.Dataset != nil {
			catalogs = append(catalogs, stream.driver.Catalog)
		}
	}
	for _, catalog := range catalogs {
		audit, err := r.newDriver(catalog).AuditPhotos(ctx)
		if err != nil {
			return err
		}
		r.histories = append(r.histories, audit)
	}
	return nil
}
