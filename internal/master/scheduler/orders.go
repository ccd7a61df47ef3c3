package scheduler

import (
	"context"
	"fmt"
	"slices"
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
	// maxOrderBatchSize bounds the orders in one request. For a batch of drops, a server asks each of its peers once.
	maxOrderBatchSize = 32
)

type orderKey struct {
	volume clustermap.VolumeID
	kind   lifecycle.OrderKind
}

// outbox queues the orders of one server, so that a slow server delays only its own. A newer order
// replaces a queued one with the same key, which bounds the queue by the server's volume count.
type outbox struct {
	// requests holds the keys of each queued request, which are all of one kind.
	requests    [][]orderKey
	orders      map[orderKey]*lifecycle.Order
	workerCount int
}

func (o *outbox) addOrder(order *lifecycle.Order) {
	key := orderKey{order.Volume, order.Kind}
	if o.orders[key] == nil {
		index := slices.IndexFunc(o.requests, func(keys []orderKey) bool { return keys[0].kind == key.kind && len(keys) < maxOrderBatchSize })
		if index < 0 {
			index, o.requests = len(o.requests), append(o.requests, nil)
		}
		o.requests[index] = append(o.requests[index], key)
	}
	o.orders[key] = order
}

// takeRequest returns the orders of the oldest request, which must exist.
func (o *outbox) takeRequest() (orders []*lifecycle.Order) {
	request := o.requests[0]
	o.requests = o.requests[1:]
	for _, key := range request {
		orders = append(orders, o.orders[key])
		delete(o.orders, key)
	}
	return orders
}

func (s *Scheduler) enqueueOrders(ctx context.Context, orders []lifecycle.Order) {
	for index := range orders {
		if order := &orders[index]; order.Kind == lifecycle.OrderFence {
			s.enqueueFence(ctx, order)
		} else {
			s.enqueueOrder(ctx, order)
		}
	}
}

func (s *Scheduler) enqueueOrder(ctx context.Context, order *lifecycle.Order) {
	queue := s.outboxes[order.Server]
	if queue == nil {
		queue = &outbox{orders: map[orderKey]*lifecycle.Order{}}
		s.outboxes[order.Server] = queue
	}
	previousCount := len(queue.requests)
	queue.addOrder(order)
	if len(queue.requests) > previousCount && queue.workerCount < maxConcurrentOrderCount {
		queue.workerCount++
		s.workers.Go(func() {
			for orders := s.takeOrders(ctx, queue); orders != nil; orders = s.takeOrders(ctx, queue) {
				if err := s.sendOrders(ctx, orders); err != nil {
					s.config.Logger.Debug("order failed", "first_volume", orders[0].Volume, "server", orders[0].Server, "error", err)
				}
			}
		})
	}
}

// takeOrders returns the orders of the next request, or nil if the calling worker must exit.
func (s *Scheduler) takeOrders(ctx context.Context, queue *outbox) []*lifecycle.Order {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(queue.requests) == 0 || ctx.Err() != nil {
		queue.workerCount--
		return nil
	}
	return queue.takeRequest()
}

func (s *Scheduler) getPeer(id clustermap.ServerID) transport.Peer {
	server, _ := s.state.Map.GetServer(id)
	return transport.Peer{Address: server.Address, ID: id}
}

func (s *Scheduler) sendOrders(ctx context.Context, orders []*lifecycle.Order) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	buildOrder := func(order *lifecycle.Order) protocol.Order {
		return protocol.Order{Incarnation: order.Incarnation, Route: s.state.Map.BuildRoute(order.Placement), AcceptsRollback: order.AcceptsRollback}
	}
	first := orders[0]
	switch first.Kind {
	case lifecycle.OrderPush:
		pushes := make([]protocol.Order, len(orders))
		for index, order := range orders {
			pushes[index] = buildOrder(order)
		}
		return s.config.Servers.ApplyPlacements(ctx, s.getPeer(first.Server), pushes)
	case lifecycle.OrderDrop:
		drops := make([]protocol.DropOrder, len(orders))
		for index, order := range orders {
			drops[index] = order.BuildDropOrder(buildOrder(order))
		}
		return s.config.Servers.Drop(ctx, s.getPeer(first.Server), drops)
	case lifecycle.OrderFence:
	}
	return fmt.Errorf("order has kind %d, expected a push or a drop", first.Kind)
}
