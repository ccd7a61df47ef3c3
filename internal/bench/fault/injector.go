// Package fault applies the faults of a workload to a local cluster, and records the fault log.
package fault

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/bench/target"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	scanInterval = 500 * time.Millisecond
	// sampleLeadTime is the time by which the selection and the metrics sample of its nodes precede a fault, so as not to delay it.
	sampleLeadTime = 200 * time.Millisecond
)

// Config holds what an Injector acts on.
type Config struct {
	// Cluster is nil for a cluster on other machines, which allows only jobs.
	Cluster           *localcluster.Cluster
	Connection        *target.Connection
	Meter             *target.Meter
	FindHottest       func() (traffic.Reference, error)
	SnapshotDirectory string
	Seed              uint64
	Logger            *slog.Logger
	// AllowsUnfinishedJobs stops the wait for the jobs at the end of the traffic. The cluster continues them.
	AllowsUnfinishedJobs bool
}

// Injector applies faults one at a time.
type Injector struct {
	Config
	random   *rand.Rand
	disks    diskObserver
	faults   []history.Fault
	outages  []*outage
	previous []*localcluster.Node
	// lastOutages holds the latest outage of each node, which may have ended.
	lastOutages map[*localcluster.Node]*outage
	pausedNodes map[*localcluster.Node]bool
	// jobs runs the goroutines that fill jobRecords.
	jobs       errgroup.Group
	jobRecords []*history.Job
	trafficEnd history.Time
}

// NewInjector returns an injector for a cluster whose nodes are all running.
func NewInjector(config Config) *Injector {
	injector := &Injector{
		Config:      config,
		random:      rand.New(rand.NewPCG(config.Seed, ^config.Seed)),
		lastOutages: map[*localcluster.Node]*outage{},
		pausedNodes: map[*localcluster.Node]bool{},
	}
	if config.Cluster != nil {
		injector.disks.servers = config.Cluster.Servers()
	}
	return injector
}

// ApplyFaults applies each fault at its offset from interval.Start, and observes the disks until interval.End. It
// returns earlier, but not before earliestEnd, once every job has ended.
func (i *Injector) ApplyFaults(ctx context.Context, interval history.Interval, earliestEnd history.Time, faults []workload.Fault) error {
	scanContext, stopScans := context.WithCancel(ctx)
	var scans sync.WaitGroup
	defer scans.Wait()
	defer stopScans()
	i.trafficEnd = interval.End
	i.disks.scanDisks()
	scans.Go(func() {
		for len(faults) > 0 && wait.Sleep(scanContext, scanInterval) {
			i.disks.scanDisks()
		}
	})
	for _, fault := range faults {
		if err := i.applyFault(ctx, fault, interval.Start.Add(fault.Offset.Duration())); ctx.Err() != nil {
			break
		} else if err != nil {
			return fmt.Errorf("fault %s at %v s: %w", fault.Action, fault.Offset, err)
		}
	}
	wait.Sleep(ctx, earliestEnd.Sub(history.Now()))
	jobContext, stopWaiting := context.WithCancel(ctx)
	go func() {
		_ = i.jobs.Wait() // The group keeps its error for RecoverCluster.
		stopWaiting()
	}()
	wait.Sleep(jobContext, interval.End.Sub(history.Now()))
	return context.Cause(ctx)
}

func (i *Injector) applyFault(ctx context.Context, fault workload.Fault, faultTime history.Time) error {
	sampleDelay := faultTime.Sub(history.Now()) - sampleLeadTime
	wait.Sleep(ctx, sampleDelay)
	nodes, err := i.selectNodes(ctx, fault)
	if err != nil {
		return err
	}
	if sampleDelay > 0 {
		// A sample of all nodes would itself delay reads.
		var addresses []string
		for _, node := range nodes {
			addresses = append(addresses, node.Address)
		}
		i.Meter.SampleNodes(ctx, addresses)
	}
	if !wait.Sleep(ctx, faultTime.Sub(history.Now())) {
		return context.Cause(ctx)
	}
	record := history.Fault{Action: fault.Action}
	for _, node := range nodes {
		record.Servers = append(record.Servers, node.Name())
	}
	i.Logger.Info("applying fault", "action", fault.Action, "nodes", record.Servers)
	record.Start = history.Now()
	err = i.applyAction(ctx, fault, nodes)
	record.End = history.Now()
	i.faults = append(i.faults, record)
	return err
}

// RecoverCluster resumes and restarts every node, waits for them and for the jobs, and returns the log.
func (i *Injector) RecoverCluster(ctx context.Context) (history.FaultLog, error) {
	// Without this scan, a shard that is repaired after the restarts would be dated within the traffic.
	i.disks.scanDisks()
	var err error
	for node := range i.lastOutages {
		if i.Cluster.IsRunning(node) {
			err = errors.Join(err, i.resumeNode(ctx, node))
		} else {
			err = errors.Join(err, i.startNode(ctx, node, node.Address))
		}
	}
	log := history.FaultLog{Faults: i.faults}
	for _, outage := range i.outages {
		err = errors.Join(err, outage.readiness.Wait())
		log.Outages = append(log.Outages, outage.getRecord())
	}
	err = errors.Join(err, i.jobs.Wait())
	for _, job := range i.jobRecords {
		log.Jobs = append(log.Jobs, *job)
	}
	i.disks.scanDisks()
	log.Files = slices.Clone(i.disks.files)
	return log, err
}
