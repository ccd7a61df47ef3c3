package simulation

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const orderTimeout = 10 * time.Second

var (
	orderMethod = method{orderTraffic, orderTimeout}
	dropMethod  = method{dropTraffic, orderTimeout}
	jobMethod   = method{orderTraffic, 3 * protocol.JobPollTimeout}
)

func (l *leader) sendOrder(order *lifecycle.Order) {
	if l.masters.leader != l {
		l.markBranch("deposed leader sent an order", nil)
	}
	common, selected := protocol.Order{Incarnation: order.Incarnation, Route: buildRoute(order.Placement)}, orderMethod
	if order.Kind == lifecycle.OrderDrop {
		selected = dropMethod
	}
	startCall(l.process, order.Server, selected, func(target *server, reply replyFunc[*protocol.FenceResponse]) {
		defer target.checkOrderEffect(order.Incarnation, len(target.host.snapshots))
		switch order.Kind {
		case lifecycle.OrderFence:
			reply(target.handleFence(order.Incarnation), nil)
		case lifecycle.OrderPush:
			reply(nil, target.applyOrder(&common))
		case lifecycle.OrderDrop:
			target.startDrop(new(order.BuildDropOrder(common)))
			reply(nil, nil)
		}
	}, func(response *protocol.FenceResponse, _ error) {
		if response != nil {
			l.incarnations.ObserveIncarnation(response.Incarnation)
			if l.planner.RecordFence(order, response) {
				l.markDirty()
			}
		}
	})
}

func (l *leader) startJob(job *lifecycle.Job) {
	l.logEvent("leader: %s job on server %d, sources %d, targets %d, because %s", job.Kind, job.Executor, job.Sources, job.Targets, job.Reason)
	l.planner.StartJob(job, l.registry.GetReports(volumeID))
	l.runningJob = &protocol.Job{
		Order: protocol.Order{Incarnation: job.Incarnation, Route: buildRoute(job.Placement)},
		ID:    drawID[uint64](l.simulation), Kind: job.Kind, Generation: job.Generation, DiscardsOmitted: job.DiscardsOmitted, MissingShards: job.MissingShards,
		Sources: resolveHolders(job.Sources), Targets: resolveHolders(job.Targets), ShardHolders: resolveHolders(job.ShardHolders),
	}
	l.pollJob(job.Executor, l.runningJob)
}

func (l *leader) pollJob(executor clustermap.ServerID, job *protocol.Job) {
	handle := func(target *server, reply replyFunc[protocol.JobStatus]) { target.handleRunJob(job, reply) }
	startCall(l.process, executor, jobMethod, handle, func(status protocol.JobStatus, err error) {
		switch {
		case l.runningJob != job:
		case err != nil || status.IsDone:
			l.finishJob(&status, err)
		default:
			l.pollJob(executor, job)
		}
	})
}

func (l *leader) finishJob(status *protocol.JobStatus, err error) {
	l.runningJob = nil
	l.planner.FinishJob(status, err, l.readTime())
	l.markDirty()
}

func resolveHolders(holders []lifecycle.Holder) (resolved []protocol.ShardHolder) {
	for _, holder := range holders {
		resolved = append(resolved, protocol.ShardHolder{Server: clustermap.Server{ID: holder.Server}, ShardIndex: holder.Slot})
	}
	return resolved
}
