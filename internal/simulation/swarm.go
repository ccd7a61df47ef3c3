package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	swarmDuration = 12 * time.Second
	// maxTriggerCount limits the triggers of a run, and maxTriggerRepeatCount the actions of each.
	maxTriggerCount       = 8
	maxTriggerRepeatCount = 8
	maxTriggerDelay       = 3 * time.Millisecond
)

// Swarm draws its faults from the seed. Each seed enables only some kinds, at its own rates, because
// a volume under every fault at once makes no progress and so reaches few states.
var Swarm = Scenario{"swarm", runSwarm}

// triggerBranches are the moments at which a fault is most likely to break a rule.
var triggerBranches = []string{
	"delete started", "tombstone stored", "delete confirmed", "delete confirmed", "needle appended", "log listed",
	"job started", "shard installed", "epoch committed", "epoch committed", "drop planned", "journal dropped", "fence raised",
	"leader elected", "server started", "data lost",
}

type swarm struct {
	*simulation
	endTime time.Duration
	// favorites get most of the faults, so that several faults meet on one host.
	favorites []*host
	// skewedAddress is the one machine whose wall clock may jump, or -1.
	skewedAddress  int
	destroyedCount int
}

func runSwarm(s *simulation) {
	if s.drawBool(0.3) {
		s.sealVolume()
	}
	injectRandomFaults(s)
}

func injectRandomFaults(s *simulation) {
	startSwarm(s, drawElement(s, nil, nil, nil, masterStressActions), slices.Concat(delayFaults, lossFaults))
	s.driver.sleep(swarmDuration)
}

// startSwarm runs the workload, extraActions and a subset of faults for swarmDuration.
func startSwarm(s *simulation, extraActions, faults []action) *swarm {
	w := &swarm{simulation: s, endTime: s.now + swarmDuration}
	w.skewedAddress = drawElement(s, -1, -1, s.random.IntN(clustermap.ShardCount))
	for range maxLossCount {
		w.favorites = append(w.favorites, s.hosts[s.random.IntN(drawElement(s, clustermap.ReplicaCount, hostCount))])
	}
	s.network = network{
		jitter:                 drawElement(s, 0, 0, 5*time.Millisecond, 50*time.Millisecond),
		lossProbability:        drawElement(s, 0, 0, 0, 0.005, 0.05),
		duplicationProbability: drawElement(s, 0, 0, 0.02, 0.2),
		delayProbability:       drawElement(s, 0, 0, 0.02, 0.2),
	}
	for _, selected := range slices.Concat(workloadActions, extraActions) {
		w.repeatAction(selected)
	}
	faultProbability := drawElement(s, 0.15, 0.3, 0.5)
	for _, selected := range faults {
		if s.drawBool(faultProbability) {
			w.repeatAction(selected)
		}
	}
	w.installTriggers(faults)
	return w
}

// repeatAction runs selected as a Poisson process, at a rate that is drawn once.
func (w *swarm) repeatAction(selected action) {
	meanInterval := w.drawDuration(selected.minInterval, selected.maxInterval)
	var scheduleNext func()
	scheduleNext = func() {
		w.driver.schedule(time.Duration(w.random.ExpFloat64()*float64(meanInterval)), func() {
			if w.runAction(selected, nil); w.now < w.endTime {
				scheduleNext()
			}
		})
	}
	scheduleNext()
}

func (w *swarm) runAction(selected action, subject *host) {
	if w.now >= w.endTime {
		return
	}
	if subject == nil {
		subject = w.drawHost()
	}
	selected.run(w, subject)
}

// trigger runs an action just after a branch.
type trigger struct {
	action         action
	probability    float64
	usesSubject    bool
	remainingCount int
}

func (w *swarm) installTriggers(faults []action) {
	triggers := map[string][]*trigger{}
	for range w.random.IntN(maxTriggerCount + 1) {
		branch := drawElement(w.simulation, triggerBranches...)
		triggers[branch] = append(triggers[branch], &trigger{
			action:      drawElement(w.simulation, drawElement(w.simulation, faults, faults, workloadActions)...),
			probability: drawElement(w.simulation, 0.03, 0.2, 1), usesSubject: w.drawBool(0.7), remainingCount: 1 + w.random.IntN(maxTriggerRepeatCount),
		})
	}
	w.onBranch = func(branch string, subject *host) {
		for _, t := range triggers[branch] {
			if t.remainingCount == 0 || !w.drawBool(t.probability) {
				continue
			}
			t.remainingCount--
			target := subject
			if !t.usesSubject {
				target = nil
			}
			w.driver.schedule(w.drawDuration(time.Microsecond, maxTriggerDelay), func() { w.runAction(t.action, target) })
		}
	}
}

func (w *swarm) drawHost() *host {
	if placement := w.masters.getPlacement(); placement != nil && placement.MoveTarget != 0 && w.drawBool(0.3) {
		return w.hosts[getAddress(drawElement(w.simulation, placement.MoveTarget, placement.Members[placement.MoveSlot]))]
	}
	return drawElement(w.simulation, drawElement(w.simulation, w.favorites, w.hosts[:])...)
}

// drawGroup returns first and other hosts, memberCount of which are members if the masters know any.
func (w *swarm) drawGroup(first *host, memberCount int) addressSet {
	members := serverAddresses
	if placement := w.masters.getPlacement(); placement != nil {
		members = 0
		for _, id := range placement.Members {
			members |= 1 << getAddress(id)
		}
	}
	group := addressSet(1) << first.address
	for (group & members).countAddresses() < min(memberCount, members.countAddresses()) {
		group |= 1 << w.drawHost().address
	}
	return group
}
