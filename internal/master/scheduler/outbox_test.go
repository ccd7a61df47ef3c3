package scheduler

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

func TestOutboxBatchesTheOrdersOfOneKind(t *testing.T) {
	queue := &outbox{orders: map[orderKey]*lifecycle.Order{}}
	queue.addOrder(&lifecycle.Order{Kind: lifecycle.OrderPush, Volume: 1})
	for index := range maxOrderBatchSize + 1 {
		for range 2 {
			queue.addOrder(&lifecycle.Order{Kind: lifecycle.OrderDrop, Volume: clustermap.VolumeID(index + 1)})
		}
		if index == 0 {
			queue.addOrder(&lifecycle.Order{Kind: lifecycle.OrderPush, Volume: 2})
		}
	}
	for _, expectedCount := range []int{2, maxOrderBatchSize, 1} {
		assert.Len(t, queue.takeRequest(), expectedCount)
	}
	queue.addOrder(&lifecycle.Order{Kind: lifecycle.OrderDrop, Volume: 1})
	assert.Len(t, queue.takeRequest(), 1, "a request that was taken accepts no further order")
}
