package compare

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
)

const (
	zipfExponent = 0.99
	// maxTaskDuration bounds a seal, repair or scrub.
	maxTaskDuration = 10 * time.Minute

	disabledRepairDelay = 24 * time.Hour
	// shortRepairDelay starts the repair within a bad day's window. The default would start it afterwards.
	shortRepairDelay = time.Second
)

// trial is one run of one system.
type trial struct {
	// Config.Measures holds only the measures of this trial.
	Config
	result    *Result
	directory string
	// peerFigures are those of the same repeat, or nil without the peer.
	peerFigures figures

	system system
	// coded is nil for nginx, and bellstore is nil for the other systems.
	coded     codedSystem
	bellstore *bellstoreSystem

	driver      traffic.Driver
	photoCount  int
	sealedBytes int64
	random      *rand.Rand
	// nextFailedIndex rotates the faults over the servers, so that each hits servers that hold shards.
	nextFailedIndex int
}

func newTrial(config *Config, result *Result, started system) *trial {
	seed := uint64(result.Repeat)
	t := &trial{Config: *config, result: result, system: started, random: rand.New(rand.NewPCG(seed, seed))}
	t.coded, _ = started.(codedSystem)
	t.bellstore, _ = started.(*bellstoreSystem)
	if t.bellstore == nil {
		t.Measures = slices.DeleteFunc(slices.Clone(t.Measures), func(measure string) bool { return slices.Contains(selfMeasures, measure) })
	}
	t.driver = traffic.Driver{Catalog: traffic.NewCatalog(seed, workload.DefaultSizes, traffic.SingleDriver), BatchConcurrency: config.Concurrency}
	t.photoCount = t.driver.Catalog.CountPhotosWithin(config.DatasetBytes, math.MaxInt32)
	t.openStore(workload.InterfaceClient)
	return t
}

type step struct {
	isSelected bool
	run        func(context.Context) error
}

// listSteps orders the measures so that each finds the data in the state that it needs.
func (t *trial) listSteps() []step {
	if t.coded == nil {
		return []step{{true, t.loadDataset}, {true, t.repeatByPopularity(measureHealthy, t.measurePeak)}}
	}
	isBellstore := t.bellstore != nil
	hasBellstoreMeasure := func(measures ...string) bool { return isBellstore && t.hasMeasure(measures...) }
	newStep := func(measure string, run readMeasure) step {
		return step{t.hasMeasure(measure), t.repeatByPopularity(measure, run)}
	}
	needsPeak := t.hasMeasure(measureHealthy) || t.hasMeasure(selfMeasures...) || !isBellstore && t.hasMeasure(measureHTTP, measureGateway, measureBadDay)
	return []step{
		{hasBellstoreMeasure(measureUpload), t.measureDisk},
		{true, t.measureUpload},
		newStep(measureReplicated, t.measurePeak),
		{true, t.measureSeal},
		{needsPeak, t.repeatByPopularity(measureHealthy, t.measurePeak)},
		{hasBellstoreMeasure(measureHTTP), t.measureHTTPPeaks},
		{hasBellstoreMeasure(measureGateway), t.measureGatewayPeaks},
		{t.hasMeasure(selfMeasures...), t.repeatByPopularity(measureHealthyP99, t.measureHealthyLatency)},
		newStep(measureScrubP99, t.measureScrubLatency),
		newStep(measureOverload, t.measureOverload),

		{t.hasMeasure(measureDegraded), t.measureDegradedPeaks},
		{hasBellstoreMeasure(measureRepair, measureBadDay, measureRepairP99, measureBadDayKilled, measureBadDayPaused),
			func(ctx context.Context) error { return t.prepareForFaults(ctx, shortRepairDelay) }},
		{t.hasMeasure(measureRepair), t.measureRepair},
		newStep(measureBadDay, t.measureBadDay),
		newStep(measureRepairP99, t.measureRepairLatency),
		newStep(measureBadDayKilled, t.measureBadDay),
		newStep(measureBadDayPaused, t.measureBadDay),
		newStep(measureSealP99, t.measureSealLatency),
		{isBellstore, t.auditPhotos},
	}
}

// readMeasure measures under one popularity, and records its figures under label.
type readMeasure func(ctx context.Context, label label) error

func (t *trial) repeatByPopularity(measure string, run readMeasure) func(context.Context) error {
	return func(ctx context.Context) error {
		for _, popularity := range t.Popularities {
			if err := run(ctx, label{measure, popularity}); err != nil {
				return fmt.Errorf("%s: %w", measure, err)
			}
		}
		return nil
	}
}

func (t *trial) openStore(interfaceName string) {
	t.driver.Store = t.system.OpenStore(workload.Traffic{Interface: interfaceName, ReaderCount: t.ReaderCount})
}

// prepareForFaults does nothing to the peer, which has no reconstruction cache and repairs only on command.
func (t *trial) prepareForFaults(ctx context.Context, repairDelay time.Duration) error {
	if t.bellstore == nil {
		return nil
	}
	if err := t.bellstore.restartForFaults(ctx, repairDelay); err != nil {
		return err
	}
	t.openStore(workload.InterfaceClient)
	return nil
}

func (t *trial) chooseFailedServers() (indexes []int) {
	for range t.ServerCount / serversPerFailure {
		indexes = append(indexes, t.nextFailedIndex%t.ServerCount)
		t.nextFailedIndex++
	}
	return indexes
}

func (t *trial) recordFigure(label label, unit string, value float64) {
	name := label.getFigureName(unit)
	t.result.Figures[name] = history.Figure(value)
	t.Logger.Info("measured", "system", t.result.System, name, fmt.Sprintf("%.5g", value))
}

// newReadPlan returns reads of the original dataset at rate, or in a closed loop if rate is zero.
func (t *trial) newReadPlan(label label, duration time.Duration, rate float64) traffic.Plan {
	plan := traffic.NewReadPlan(workload.Popularity{Kind: label.popularity, Exponent: zipfExponent}, duration, t.Concurrency)
	plan.Rate, plan.Seed, plan.ReadableCount = rate, t.random.Uint64(), t.photoCount
	return plan
}

func (t *trial) runTraffic(ctx context.Context, label label, plan traffic.Plan) (*history.History, *history.Checker, error) {
	recorded, err := t.driver.RunTraffic(ctx, plan)
	if err != nil {
		return nil, nil, err
	}
	return recorded, t.checkHistory(label.measure, recorded), nil
}

func (t *trial) checkHistory(measure string, recorded *history.History) *history.Checker {
	checker := history.NewChecker(recorded, history.Options{})
	verdict := checker.CheckPromises()
	violations := verdict.ListViolations()
	if measure == measureOverload {
		violations = verdict.ListSafetyViolations()
	}
	for _, violation := range violations {
		t.result.Violations = append(t.result.Violations, measure+": "+violation)
		t.Logger.Warn(violation, "system", t.result.System, "measure", measure, "errors", recorded.ErrorSamples)
	}
	return checker
}

func (t *trial) auditPhotos(ctx context.Context) error {
	audit, err := t.driver.AuditPhotos(ctx)
	if err == nil {
		t.checkHistory("audit", audit)
	}
	return err
}
