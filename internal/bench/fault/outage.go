package fault

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// outage lasts from a kill or pause until the node reports readiness.
type outage struct {
	record  history.Outage
	endTime atomic.Int64
	// readiness runs the wait that sets endTime. A further fault cancels it with stopWaiting.
	readiness   errgroup.Group
	stopWaiting context.CancelFunc
}

func (o *outage) getRecord() history.Outage {
	record := o.record
	record.End = history.Time(o.endTime.Load())
	return record
}

func (o *outage) cancelWait() {
	if o != nil && o.stopWaiting != nil {
		o.stopWaiting()
		_ = o.readiness.Wait() // The group keeps its error for RecoverCluster.
	}
}

func (i *Injector) isDown(node *localcluster.Node) bool {
	last := i.lastOutages[node]
	return last != nil && last.getRecord().End == history.Never
}

func (i *Injector) beginOutage(node *localcluster.Node) {
	if i.lastOutages[node].cancelWait(); i.isDown(node) {
		return
	}
	current := &outage{record: history.Outage{Interval: history.Interval{Start: history.Now()}, Server: node.Name()}}
	current.endTime.Store(int64(history.Never))
	i.lastOutages[node], i.outages = current, append(i.outages, current)
}

func (i *Injector) endOutageWhenReady(ctx context.Context, node *localcluster.Node) {
	current := i.lastOutages[node]
	if current.cancelWait(); !i.isDown(node) {
		return
	}
	ctx, current.stopWaiting = context.WithCancel(ctx)
	current.readiness.Go(func() error {
		err := i.Cluster.WaitUntilReady(ctx, node)
		if err == nil {
			current.endTime.Store(int64(history.Now()))
		} else if ctx.Err() != nil {
			return nil
		}
		return err
	})
}

func (i *Injector) killNode(node *localcluster.Node) error {
	i.beginOutage(node)
	return i.Cluster.Kill(node)
}

func (i *Injector) pauseNode(node *localcluster.Node) error {
	i.beginOutage(node)
	i.pausedNodes[node] = true
	return i.Cluster.Pause(node)
}

func (i *Injector) resumeNode(ctx context.Context, node *localcluster.Node) error {
	if i.Cluster.IsRunning(node) {
		i.endOutageWhenReady(ctx, node)
	}
	delete(i.pausedNodes, node)
	return i.Cluster.Resume(node)
}

// startNode kills node first if it is running.
func (i *Injector) startNode(ctx context.Context, node *localcluster.Node, address string) error {
	i.beginOutage(node)
	if address != node.Address {
		i.lastOutages[node].record.HasNewAddress = true
	}
	if err := i.Cluster.RestartAt(node, address); err != nil {
		return err
	}
	delete(i.pausedNodes, node)
	i.Connection.SetNodes(i.Cluster)
	i.endOutageWhenReady(ctx, node)
	return nil
}
