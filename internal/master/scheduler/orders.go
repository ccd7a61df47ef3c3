package scheduler

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	// maxConcurrentOrderCount bounds the orders in flight to one server.
	maxConcurrentOrderCount = 4
	orderTimeout            = 10 * time.Second
	// Members send a new placement to each other. So with more than busyJobCount running jobs, the
	// leader first pushes it to busyPushCount of them. The planner repeats the pushes that stay necessary.
	busyJobCount  = 64
	busyPushCount = 1
)

type orderKey struct {
	volume clustermap.VolumeID
	kind   lifecycle.OrderKind
}

// outbox queues the orders of one server, so that a slow server delays only its own. A newer order
// replaces a queued one with the same key, which bounds the queue by the server's volume count.
type outbox struct {
	keys        []orderKey
	orders      map[orderKey]*lifecycle.Order
	workerCount int
}

// enqueueOrders takes the orders of a batch, in which those of one volume are adjacent.
func (s *Scheduler) enqueueOrders(ctx context.Context, orders []lifecycle.Order) {
	var newPlacement *clustermap.Placement
	pushCount := 0
	for index := range orders {
		order := &orders[index]
		if order.Kind == lifecycle.OrderFence {
			s.enqueueFence(ctx, order)
			continue
		}
		if order.Kind == lifecycle.OrderPush && order.Placement.HasMember(order.Server) {
			if entry := s.getVolume(order.Volume); entry.pushedEpoch != order.Placement.Epoch {
				entry.pushedEpoch, newPlacement, pushCount = order.Placement.Epoch, order.Placement, 0
			}
			if pushCount++; order.Placement == newPlacement && pushCount > busyPushCount && len(s.jobs.running) > busyJobCount {
				continue
			}
		}
		s.enqueueOrder(ctx, order)
	}
}

func (s *Scheduler) enqueueOrder(ctx context.Context, order *lifecycle.Order) {
	queue := s.outboxes[order.Server]
	if queue == nil {
		queue = &outbox{orders: map[orderKey]*lifecycle.Order{}}
		s.outboxes[order.Server] = queue
	}
	key := orderKey{order.Volume, order.Kind}
	if queue.orders[key] == nil {
		queue.keys = append(queue.keys, key)
	}
	queue.orders[key] = order
	if queue.workerCount < maxConcurrentOrderCount {
		queue.workerCount++
		s.workers.Go(func() {
			for order := s.takeOrder(ctx, queue); order != nil; order = s.takeOrder(ctx, queue) {
				if err := s.sendOrder(ctx, order); err != nil {
					s.config.Logger.Debug("order failed", "volume", order.Volume, "server", order.Server, "error", err)
				}
			}
		})
	}
}

// takeOrder returns the next order, or nil if the calling worker must exit.
func (s *Scheduler) takeOrder(ctx context.Context, queue *outbox) *lifecycle.Order {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(queue.keys) == 0 || ctx.Err() != nil {
		queue.workerCount--
		return nil
	}
	order := queue.orders[queue.keys[0]]
	delete(queue.orders, queue.keys[0])
	queue.keys = queue.keys[1:]
	return order
}

func (s *Scheduler) getPeer(id clustermap.ServerID) transport.Peer {
	server, _ := s.state.Map.GetServer(id)
	return transport.Peer{Address: server.Address, ID: id}
}

func (s *Scheduler) sendOrder(ctx context.Context, order *lifecycle.Order) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	common := protocol.Order{Incarnation: order.Incarnation, Route: s.state.Map.BuildRoute(order.Placement)}
	if order.Kind == lifecycle.OrderPush {
		return s.config.Servers.ApplyPlacement(ctx, s.getPeer(order.Server), &common)
	}
	return s.config.Servers.Drop(ctx, s.getPeer(order.Server), &protocol.DropOrder{
		Order: common, Shards: order.Shards, Replica: order.Replica, UnreadableLog: order.UnreadableLog, Journal: order.Journal,
	})
}
