package scheduler

import (
	"context"
	"fmt"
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
	// maxDropBatchSize bounds the drop orders in one request, for which the server asks each of its peers once.
	maxDropBatchSize = 32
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
	// requests holds the keys of each queued request. Only a request with drop orders has several.
	requests []*[]orderKey
	// dropRequest is the element of requests that takes the next drop order, or nil.
	dropRequest *[]orderKey
	orders      map[orderKey]*lifecycle.Order
	workerCount int
}

func (o *outbox) addOrder(order *lifecycle.Order) {
	key, isDrop := orderKey{order.Volume, order.Kind}, order.Kind == lifecycle.OrderDrop
	switch {
	case o.orders[key] != nil:
	case isDrop && o.dropRequest != nil && len(*o.dropRequest) < maxDropBatchSize:
		*o.dropRequest = append(*o.dropRequest, key)
	default:
		request := &[]orderKey{key}
		if o.requests = append(o.requests, request); isDrop {
			o.dropRequest = request
		}
	}
	o.orders[key] = order
}

// takeRequest returns the orders of the oldest request, which must exist.
func (o *outbox) takeRequest() (orders []*lifecycle.Order) {
	request := o.requests[0]
	if o.requests = o.requests[1:]; request == o.dropRequest {
		o.dropRequest = nil
	}
	for _, key := range *request {
		orders = append(orders, o.orders[key])
		delete(o.orders, key)
	}
	return orders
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
	queue.addOrder(order)
	if queue.workerCount < maxConcurrentOrderCount {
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
		return protocol.Order{Incarnation: order.Incarnation, Route: s.state.Map.BuildRoute(order.Placement)}
	}
	first := orders[0]
	switch first.Kind {
	case lifecycle.OrderPush:
		return s.config.Servers.ApplyPlacement(ctx, s.getPeer(first.Server), new(buildOrder(first)))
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
