package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	minLatency = 50 * time.Microsecond
	// baseJitter is the variation of the latency of a healthy network.
	baseJitter = time.Millisecond
	maxDelay   = 5 * time.Second
	// masterAddress is shared by all masters. The address of a server is its index in simulation.hosts.
	masterAddress = hostCount
)

var (
	errTimeout     = errors.New("request timed out")
	errUnreachable = errors.New("connection failed")
)

// trafficSet selects kinds of messages. Each kind has its own connections and queues, so one can stall alone.
type trafficSet uint8

const (
	syncTraffic trafficSet = 1 << iota
	deleteTraffic
	uploadTraffic
	listingTraffic
	transferTraffic
	heartbeatTraffic
	orderTraffic
	dropTraffic
	allTraffic = ^trafficSet(0)
)

// addressSet has bit i set if it holds address i.
type addressSet uint32

const (
	masterAddresses addressSet = 1 << masterAddress
	serverAddresses            = masterAddresses - 1
	allAddresses               = masterAddresses | serverAddresses
)

func (a addressSet) contains(address int) bool { return a&(1<<address) != 0 }

// partition stops messages in one direction.
type partition struct {
	senders, receivers addressSet
	traffic            trafficSet
	// isBuffering keeps the messages in buffered. Otherwise they are lost.
	isBuffering bool
	buffered    []func()
}

// network is healthy when it is the zero value.
type network struct {
	jitter                                                    time.Duration
	lossProbability, duplicationProbability, delayProbability float64
	partitions                                                []*partition
}

func (s *simulation) addPartition(senders, receivers addressSet, traffic trafficSet, isBuffering bool) *partition {
	added := &partition{senders: senders, receivers: receivers, traffic: traffic, isBuffering: isBuffering}
	s.logEvent("partition starts: %s", added)
	s.network.partitions = append(s.network.partitions, added)
	return added
}

func (p *partition) String() string {
	return fmt.Sprintf("senders %021b, receivers %021b, traffic %08b, buffering %t", p.senders&allAddresses, p.receivers&allAddresses, p.traffic, p.isBuffering)
}

// endPartitions delivers the buffered messages in random order.
func (s *simulation) endPartitions(ended ...*partition) {
	for _, p := range slices.Clone(ended) {
		s.logEvent("partition ends: %s", p)
		s.network.partitions = slices.DeleteFunc(s.network.partitions, func(other *partition) bool { return other == p })
		for _, deliver := range p.buffered {
			s.driver.schedule(s.drawLatency(), deliver)
		}
		p.buffered = nil
	}
}

func (s *simulation) healNetwork() { s.endPartitions(s.network.partitions...) }

func (s *simulation) drawLatency() time.Duration {
	return minLatency + time.Duration(s.random.Int64N(int64(baseJitter+s.network.jitter)))
}

// sendMessage calls deliver once for each copy of a message that arrives.
func (s *simulation) sendMessage(sender, receiver int, traffic trafficSet, deliver func()) {
	if sender == receiver {
		s.driver.schedule(minLatency, deliver)
		return
	}
	for _, p := range s.network.partitions {
		if p.traffic&traffic != 0 && p.senders.contains(sender) && p.receivers.contains(receiver) {
			if p.isBuffering {
				p.buffered = append(p.buffered, deliver)
			}
			return
		}
	}
	latency := s.drawLatency()
	if s.drawBool(s.network.delayProbability) {
		latency += s.drawDuration(baseJitter, maxDelay)
	}
	if !s.drawBool(s.network.lossProbability) {
		s.driver.schedule(latency, deliver)
	}
	if s.drawBool(s.network.duplicationProbability) {
		s.driver.schedule(s.drawDuration(baseJitter, maxDelay), deliver)
	}
}

// method describes an RPC.
type method struct {
	traffic trafficSet
	timeout time.Duration
}

type replyFunc[Response any] func(Response, error)

// exchangeMessages calls receive when the request arrives at address, and finish exactly once in caller.
func exchangeMessages[Response any](caller *process, address int, m method, receive func(replyFunc[Response]), finish replyFunc[Response]) {
	isFinished := false
	finishOnce := func(response Response, err error) {
		if !isFinished {
			isFinished = true
			finish(response, err)
		}
	}
	caller.scheduleUnless(&isFinished, m.timeout, func() { finishOnce(*new(Response), errTimeout) })
	caller.sendMessage(caller.machine.address, address, m.traffic, func() {
		receive(func(response Response, err error) {
			caller.sendMessage(address, caller.machine.address, m.traffic, func() {
				caller.dispatch(func() { finishOnce(response, err) })
			})
		})
	})
}

// startCall runs handle in the process that server id has when the request arrives.
func startCall[Response any](caller *process, id clustermap.ServerID, m method, handle func(*server, replyFunc[Response]), finish replyFunc[Response]) {
	type versionedResponse struct {
		response Response
		version  uint64
	}
	h := caller.selectHost(id)
	exchangeMessages(caller, h.address, m, func(reply replyFunc[versionedResponse]) {
		target := h.server
		if target == nil || target.id != id || target.isStopped || target.boot.CheckCurrent() != nil {
			reply(versionedResponse{}, errUnreachable)
			return
		}
		target.dispatch(func() {
			handle(target, func(response Response, err error) { reply(versionedResponse{response, target.getVersion()}, err) })
		})
	}, func(received versionedResponse, err error) {
		if received.version != 0 && caller.checkReplier(id, received.version) != nil {
			caller.markBranch("reply of an earlier boot refused", nil)
			received, err = versionedResponse{}, errUnreachable
		}
		finish(received.response, err)
	})
}

// callServers calls ids concurrently, and suspends the current task until each call has ended. The
// error is the first one, and the response of a failed call is the zero value.
func callServers[Response any](caller *process, ids []clustermap.ServerID, m method, handle func(*server) (Response, error)) (responses []Response, firstErr error) {
	responses = make([]Response, len(ids))
	waiting, pendingCount := caller.currentTask, len(ids)
	for index, id := range ids {
		startCall(caller, id, m, func(target *server, reply replyFunc[Response]) { reply(handle(target)) }, func(response Response, err error) {
			responses[index], firstErr = response, cmp.Or(firstErr, err)
			if pendingCount--; pendingCount == 0 {
				caller.resumeTask(waiting)
			}
		})
	}
	if pendingCount > 0 {
		caller.suspendTask()
	}
	return responses, firstErr
}

func callServer[Response any](caller *process, id clustermap.ServerID, m method, handle func(*server) (Response, error)) (Response, error) {
	responses, err := callServers(caller, []clustermap.ServerID{id}, m, handle)
	return responses[0], err
}
