package datadir

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var maxStateCount = flag.Int("state-count", 15_000, "number of states that the breadth-first search expands; all 291,833 take a minute")

const (
	modelDirectoryCount, modelHostCount = 3, 2
	// unknownValue stands for every ID that no directory has, and every token that no host has.
	unknownValue = 7
)

// modelState is what is durable. In a canonical one, the ID of a directory and the token of a host are their index plus 1.
type modelState struct {
	directories [modelDirectoryCount]struct {
		record directoryRecord
		// isCurrent is set if its expectedFile has the entries of every confirmation.
		hasIdentity, isCurrent bool
	}
	hosts [modelHostCount]directorySet
}

func (s modelState) canonicalizeSet(set directorySet) (canonical directorySet) {
	for _, id := range set.IDs {
		canonicalID := directoryID(unknownValue)
		for index, directory := range s.directories {
			if directory.record.ID == id {
				canonicalID = directoryID(index + 1)
			}
		}
		canonical.IDs = append(canonical.IDs, canonicalID)
	}
	canonical.IDs = slices.Compact(slices.Sorted(slices.Values(canonical.IDs)))
	canonical.Token = unknownValue
	if index := slices.IndexFunc(s.hosts[:], func(host directorySet) bool { return host.Token == set.Token }); index >= 0 && set.Token != 0 {
		canonical.Token = uint64(index + 1)
	}
	return canonical
}

func (s modelState) canonicalize() modelState {
	canonical := s
	for index, directory := range s.directories {
		if directory.record.ID != 0 {
			canonical.directories[index].record = directoryRecord{ID: directoryID(index + 1), Set: s.canonicalizeSet(directory.record.Set)}
		}
	}
	for index, host := range s.hosts {
		if host.Token != 0 {
			canonical.hosts[index] = s.canonicalizeSet(host)
		}
	}
	return canonical
}

// encodeKey needs a canonical state.
func (s modelState) encodeKey() string {
	var key []byte
	appendSet := func(set directorySet) {
		for _, id := range set.IDs {
			key = append(key, byte(id))
		}
		key = append(key, 0, byte(set.Token))
	}
	for _, directory := range s.directories {
		appendSet(directory.record.Set)
		key = append(key, map[bool]byte{true: 1}[directory.hasIdentity], map[bool]byte{true: 1}[directory.isCurrent])
	}
	for _, host := range s.hosts {
		appendSet(host)
	}
	return string(key)
}

// listSubsets returns every subset of indexes, the empty one first.
func listSubsets(indexes []int) [][]int {
	subsets := [][]int{nil}
	for _, index := range indexes {
		for _, subset := range subsets {
			subsets = append(subsets, append(slices.Clone(subset), index))
		}
	}
	return subsets
}

// modelSearch visits the states that starts, crashes, stalled writes, wiped disks and erased hosts can reach.
// The failure of a directory in a running server equals a crash and a start without it.
type modelSearch struct {
	// weakenPlan removes a rule from the result of planStart.
	weakenPlan func(*startPlan)
	visited    map[string]bool
	queue      []modelState
}

func (m *modelSearch) addState(state modelState) {
	state = state.canonicalize()
	if key := state.encodeKey(); !m.visited[key] {
		m.visited[key], m.queue = true, append(m.queue, state)
	}
}

// planStart orders present as Set.listRecords does. A host of -1 has a state directory that takes no read and no write.
func (m *modelSearch) planStart(state modelState, present []int, host int) (ordered []int, plan startPlan) {
	var records []directoryRecord
	for _, hasIdentity := range []bool{true, false} {
		for _, index := range present {
			if state.directories[index].hasIdentity == hasIdentity {
				ordered, records = append(ordered, index), append(records, state.directories[index].record)
			}
		}
	}
	var hostSet directorySet
	if host >= 0 {
		hostSet = state.hosts[host]
	}
	lastID := uint64(unknownValue)
	plan = planStart(records, hostSet, func() uint64 { lastID++; return lastID })
	m.weakenPlan(&plan)
	return ordered, plan
}

// runStart adds the state after each write of Set.admitDirectories and Set.RecordFiles.
func (m *modelSearch) runStart(state modelState, present []int, host int) (err error) {
	present, plan := m.planStart(state, present, host)
	if !plan.isProved || !state.directories[present[0]].hasIdentity {
		return nil
	}
	if !slices.ContainsFunc(present, func(index int) bool { return state.directories[index].isCurrent }) {
		return fmt.Errorf("outdated directories %v start on host %d in state %+v", present, host, state)
	}
	addCrash := func(crashed modelState) {
		m.addState(crashed)
		if _, next := m.planStart(crashed.canonicalize(), present, host); !next.isProved {
			err = fmt.Errorf("a crash prevents the next start of directories %v on host %d in state %+v", present, host, crashed)
		}
	}
	for position, index := range present {
		if record, found := plan.introductions[position]; found {
			state.directories[index].record, state.directories[index].isCurrent = record, true
			addCrash(state)
		}
	}
	for _, index := range present {
		if !state.directories[index].hasIdentity {
			state.directories[index].hasIdentity = true
			addCrash(state)
		}
	}
	if plan.reducedHostSet.Token != 0 {
		state.hosts[host] = plan.reducedHostSet
		addCrash(state)
	}
	for _, written := range listSubsets(present)[1:] {
		next, hostSet := state, directorySet{Token: plan.records[0].Set.Token}
		for _, index := range written {
			next.directories[index].record, next.directories[index].isCurrent = plan.records[slices.Index(present, index)], true
			hostSet.IDs = append(hostSet.IDs, next.directories[index].record.ID)
		}
		addCrash(next)
		if slices.ContainsFunc(plan.requiredIndexes, func(position int) bool { return !slices.Contains(written, present[position]) }) {
			continue
		}
		if host >= 0 {
			next.hosts[host] = hostSet
			addCrash(next)
		}
		for index := range next.directories {
			next.directories[index].isCurrent = slices.Contains(written, index)
		}
		addCrash(next)
	}
	return err
}

// searchStates begins with a server that has only ever had one directory.
func searchStates(weakenPlan func(*startPlan)) (stateCount int, err error) {
	m := &modelSearch{weakenPlan: weakenPlan, visited: map[string]bool{}}
	var initial modelState
	initial.directories[0].hasIdentity, initial.directories[0].isCurrent = true, true
	subsets := listSubsets([]int{0, 1, 2})[1:]
	for m.addState(initial); len(m.queue) > 0 && len(m.visited)-len(m.queue) < *maxStateCount; m.queue = m.queue[1:] {
		state := m.queue[0]
		for index := range state.directories {
			wiped := state
			wiped.directories[index] = modelState{}.directories[index]
			m.addState(wiped)
		}
		for host := -1; host < modelHostCount; host++ {
			if erased := state; host >= 0 {
				erased.hosts[host] = directorySet{}
				m.addState(erased)
			}
			for _, present := range subsets {
				if err := m.runStart(state, present, host); err != nil {
					return len(m.visited), err
				}
			}
		}
	}
	return len(m.visited), nil
}

func TestNoReachableStateStartsOnOutdatedDirectories(t *testing.T) {
	t.Parallel()
	stateCount, err := searchStates(func(*startPlan) {})
	require.NoError(t, err)
	t.Logf("%d states", stateCount)
}

func TestStartPlanNeedsEachOfItsRules(t *testing.T) {
	for name, weakenPlan := range map[string]func(*startPlan){
		"the proof":                   func(plan *startPlan) { plan.isProved = true },
		"the required writes":         func(plan *startPlan) { plan.requiredIndexes = nil },
		"the reduction of the host":   func(plan *startPlan) { plan.reducedHostSet = directorySet{} },
		"the introduction of new IDs": func(plan *startPlan) { plan.introductions = nil },
	} {
		_, err := searchStates(weakenPlan)
		require.Error(t, err, name)
	}
}
