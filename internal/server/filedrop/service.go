// Package filedrop executes drop orders, which are the only way to erase a shard, a log or a journal. It adds the
// files, the RPCs and the locking to the decisions of package dropcheck.
package filedrop

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/dropcheck"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/replica"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
)

// maxConcurrentOrderCount bounds the orders of one request that use the disks at once.
const maxConcurrentOrderCount = 4

// Config holds the services of the server.
type Config struct {
	Node     *node.Node
	Members  *journalsync.Table
	Replicas *replica.Store
	Shards   *shardstore.Store
	// ApplyOrder persists the order's placement and then runs action, if any, with no fence in between.
	ApplyOrder func(order *protocol.Order, action func() error) error
}

// Service is safe for concurrent use.
type Service struct {
	Config
	discards      discardRecords
	verifications *verificationLimiter
	// erasures maps the ID of a volume whose files are being erased to the *clustermap.Placement of the order.
	erasures sync.Map
}

// Open loads the discard records and registers the RPC handlers.
func Open(config Config) *Service {
	s := &Service{Config: config, verifications: newVerificationLimiter()}
	s.discards.load(config.Node)
	protocol.Drop.Handle(s.Node.Server, s.handleDrop)
	protocol.GetDropEvidence.Handle(s.Node.Server, s.handleGetDropEvidence)
	protocol.FindMissingNeedles.Handle(s.Node.Server, s.handleFindMissingNeedles)
	protocol.MergeTombstones.Handle(s.Node.Server, s.handleMergeTombstones)
	protocol.RecordDiscard.Handle(s.Node.Server, s.handleRecordDiscard)
	return s
}

// buildCheckedReport is BuildReport for a decision to erase a file.
func (s *Service) buildCheckedReport(volume clustermap.VolumeID) protocol.VolumeReport {
	s.Shards.CheckVerifiedCopies(volume)
	return s.BuildReport(volume)
}

// BuildReport describes every file of a volume, and reads no disk.
func (s *Service) BuildReport(volume clustermap.VolumeID) protocol.VolumeReport {
	report := s.buildReportWithoutLogs(volume)
	s.Replicas.FillReport(&report)
	return report
}

// buildReportWithoutLogs need not wait for the scan of the logs.
func (s *Service) buildReportWithoutLogs(volume clustermap.VolumeID) protocol.VolumeReport {
	report := protocol.VolumeReport{Volume: volume, Discard: s.discards.getRecord(volume)}
	if report.Discard != nil {
		if placement := s.Members.GetJournalSummary(volume).Placement; placement != nil && !report.Discard.BelongsTo(placement) {
			report.Discard = nil
		}
	}
	s.Members.FillReport(&report)
	s.Shards.FillReport(&report)
	return report
}

// pendingDrop is an order that waits for its evidence.
type pendingDrop struct {
	*dropcheck.Verification
	volume          clustermap.VolumeID
	discardsOmitted bool
	needleCount     int64
}

// handleDrop continues after an order that fails, and returns every failure.
func (s *Service) handleDrop(ctx context.Context, _ *transport.Call, orders *[]protocol.DropOrder) (*protocol.Empty, error) {
	drops := make([]*pendingDrop, len(*orders))
	startErr := runConcurrently(len(drops), func(index int) error {
		order := &(*orders)[index]
		return s.ApplyOrder(&order.Order, func() error {
			report := s.buildCheckedReport(order.Route.Placement.Volume)
			if err := lifecycle.CheckDropOrder(s.Node.ID, order, report); err != nil || report.IsEmpty() {
				return err
			}
			drops[index] = &pendingDrop{dropcheck.NewVerification(s.Node.ID, order, report), report.Volume, order.DiscardsOmitted, countListedNeedles(order, report)}
			return nil
		})
	})
	s.collectEvidence(ctx, drops)
	return nil, errors.Join(startErr, runConcurrently(len(drops), func(index int) error {
		if drops[index] == nil {
			return nil
		}
		return s.finishDrop(ctx, drops[index])
	}))
}

func runConcurrently(count int, run func(index int) error) error {
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentOrderCount)
	failures := make([]error, count)
	for index := range count {
		workers.Go(func() error { failures[index] = run(index); return nil })
	}
	_ = workers.Wait() // Each error is in failures.
	return errors.Join(failures...)
}

func (s *Service) finishDrop(ctx context.Context, drop *pendingDrop) error {
	release, err := s.verifications.admitVerification(ctx, drop.volume, drop.needleCount)
	if err != nil {
		return err
	}
	defer release()
	// A large volume on a busy server can outlast the leader's call, and every repetition of it.
	verdict := drop.SelectFiles(context.WithoutCancel(ctx), volumeFiles{s, drop.volume})
	for _, shard := range verdict.Irreplaceable {
		s.Shards.MarkIrreplaceable(drop.volume, shard)
	}
	if err := s.Replicas.CheckIOErrors(drop.volume); err != nil && drop.discardsOmitted && verdict.Approved.UnreadableLog {
		s.Node.Logger.Warn("acknowledged loss does not release a log", "error", err)
		verdict.Approved.UnreadableLog, verdict.Refusal = false, errors.Join(verdict.Refusal, err)
	}
	if verdict.Approved.IsEmpty() {
		return verdict.Refusal
	}
	return errors.Join(verdict.Refusal, s.ApplyOrder(&verdict.Approved.Order, func() error { return s.eraseFiles(&verdict) }))
}

// eraseFiles registers the erasure before it checks the placement. So the evidence under any later placement
// is either withheld, or describes the files that remain.
func (s *Service) eraseFiles(verdict *dropcheck.Verdict) error {
	order := &verdict.Approved
	placement, volume := order.Route.Placement, order.Route.Placement.Volume
	if _, isBusy := s.erasures.LoadOrStore(volume, placement); isBusy {
		return errcode.Conflict.Errorf("server %s is executing another drop order for volume %s", s.Node.ID, volume)
	}
	defer s.erasures.Delete(volume)
	if err := verdict.CheckCurrent(s.Node.ID, s.Members.GetPlacement(volume), s.buildCheckedReport(volume), len(s.Replicas.ListNeedleIDs(volume))); err != nil {
		return err
	}
	defer s.Node.MarkChanged(volume)
	s.Node.Logger.Info("dropping files", "volume", volume, "shards", order.Shards, "replica", order.Replica, "unreadable_log", order.UnreadableLog, "journal", order.Journal)
	for _, shardCopy := range order.Shards {
		if err := s.Shards.Drop(volume, shardCopy); err != nil {
			return err
		}
	}
	if order.Replica {
		if err := s.Replicas.Drop(volume); err != nil {
			return err
		}
	}
	if order.UnreadableLog {
		if err := s.Replicas.DropUnreadableFiles(volume); err != nil {
			return err
		}
	}
	// The drop of a damaged log leaves an unreadable file, which still needs the journal.
	if order.Journal && !s.BuildReport(volume).HasUnreadableLog {
		return s.Members.DropJournal(volume)
	}
	return nil
}
