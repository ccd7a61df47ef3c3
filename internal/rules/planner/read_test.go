package planner

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// peerStates has an idle peer for each missing address.
type peerStates map[string]PeerState

func (s peerStates) GetState(address string) PeerState { return s[address] }

// withState gives state to the members with the indexes from start to end.
func (s peerStates) withState(start, end int, state PeerState) peerStates {
	for index := start; index < end; index++ {
		s[strconv.Itoa(index)] = state
	}
	return s
}

// listMembers returns servers whose address is their index.
func listMembers() (members []Server) {
	for index := range clustermap.ShardCount {
		members = append(members, Server{Address: strconv.Itoa(index), ID: clustermap.ServerID(index + 1)})
	}
	return members
}

func newSealedRead() *Read {
	return &Read{IsSealed: true, MeanSize: photoCost, EstimateReconstruction: func(sourceDuration time.Duration, _ int) time.Duration { return 3 * sourceDuration }}
}

// surveyMembers is for a photo of member 0.
func surveyMembers(read *Read, peers peerStates) Survey {
	return read.SurveyPeers(peers, new(Plan[Target]), listMembers()[:1], listMembers())
}

func withWindow(class Class, window WindowState) (state PeerState) {
	state.Windows[class] = window
	return state
}

var (
	unresponsivePeer = PeerState{IsUnresponsive: true}
	slowPeer         = withWindow(DirectCall, WindowState{Wait: 50 * time.Millisecond, IsBusy: true})
	queueingPeer     = withWindow(DirectCall, WindowState{IsQueueing: true})
	congestedPeer    = withWindow(DirectCall, WindowState{IsBusy: true, HasRefused: true, IsCongested: true, IsQueueing: true})
)

func TestSlowOwnerIsBypassedOnlyWhileTenMembersAreWell(t *testing.T) {
	for name, test := range map[string]struct {
		peers          peerStates
		expectedMethod Method
		expectedLoad   Load
	}{
		"healthy":                     {peerStates{}, Direct, Idle},
		"4 unresponsive":              {peerStates{}.withState(0, 4, unresponsivePeer), Coordinated, Idle},
		"4 slow":                      {peerStates{}.withState(0, 4, slowPeer), Coordinated, Idle},
		"5 slow":                      {peerStates{}.withState(0, 5, slowPeer), Direct, Idle},
		"2 slow, 3 unresponsive":      {peerStates{}.withState(0, 2, slowPeer).withState(2, 5, unresponsivePeer), Direct, Idle},
		"slow without calls":          {peerStates{"0": withWindow(DirectCall, WindowState{Wait: time.Second})}, Direct, Idle},
		"4 refusing, the others busy": {peerStates{}.withState(0, 14, queueingPeer).withState(0, 4, congestedPeer), Coordinated, Busy},
		"4 refusing, 3 busy":          {peerStates{}.withState(0, 7, queueingPeer).withState(0, 4, congestedPeer), Coordinated, Idle},
		"5 refusing, the others busy": {peerStates{}.withState(0, 14, queueingPeer).withState(0, 5, congestedPeer), Direct, Overloaded},
	} {
		read := newSealedRead()
		survey := surveyMembers(read, test.peers)
		require.Equal(t, test.expectedMethod, survey.Options[0].Key.Method, name)
		require.Equal(t, test.expectedLoad, survey.Load, name)
		if _, isUsable := read.CheckFirstSource(test.peers, listMembers()[0]); isUsable {
			require.Equal(t, Direct, test.expectedMethod, name)
		}
	}
}

func TestCoordinatorsKeepTheHashOrderUnlessTheyAreSlowOrHaveFailed(t *testing.T) {
	for expected, peers := range map[string]peerStates{
		"1": {"1": {Delay: negligibleEstimate}},
		"2": {"1": {Delay: 2 * negligibleEstimate}},
		"3": peerStates{}.withState(1, 3, withWindow(CoordinatorCall, WindowState{HasFailed: true})),
		"4": peerStates{}.withState(1, 4, PeerState{HasJustReturned: true}),
	} {
		require.Equal(t, expected, surveyMembers(newSealedRead(), peers).Options[1].Address)
	}
}

func TestPopularPhotoLeavesAnOwnerWithManyCalls(t *testing.T) {
	read := newSealedRead()
	read.IsPopular = true
	require.Equal(t, Direct, surveyMembers(read, peerStates{"0": {Delay: time.Millisecond, CallCount: 10}}).Options[0].Key.Method)
	require.Equal(t, Coordinated, surveyMembers(read, peerStates{"0": {Delay: time.Millisecond, CallCount: 100}}).Options[0].Key.Method)
}

func TestVolumeWithoutTenMembersKeepsItsOwnerAndAsksOneCoordinator(t *testing.T) {
	peers := peerStates{}.withState(clustermap.ReadQuorumSize, 14, unresponsivePeer)
	survey := surveyMembers(newSealedRead(), peers)
	require.True(t, survey.LacksSources)
	require.Equal(t, DirectCall, survey.Options[0].Class)
	require.Equal(t, LongCall, survey.Options[1].Class)
	peers["0"] = withWindow(DirectCall, WindowState{HasFailed: true})
	require.Equal(t, LongCall, surveyMembers(newSealedRead(), peers).Options[0].Class, "the owner has lost its contact")

	peers.withState(0, clustermap.ReadQuorumSize, withWindow(LongCall, WindowState{HasFailed: true}))
	plan := new(Plan[Target])
	plan.RecordStart(surveyMembers(newSealedRead(), peers).Options[1], scriptStart)
	require.Len(t, newSealedRead().SurveyPeers(peers, plan, listMembers()[:1], listMembers()).Options, 1)
	peers["1"] = unresponsivePeer
	require.Equal(t, LongCall, surveyMembers(newSealedRead(), peers).Options[0].Class)
}

func TestBacklogRefusesOnlyReadsThatWouldWaitForAResponsivePeer(t *testing.T) {
	full := withWindow(DirectCall, WindowState{IsFull: true})
	unresponsive := full
	unresponsive.IsUnresponsive = true
	peers := peerStates{"full": full, "unresponsive": unresponsive}
	require.ErrorIs(t, CheckBacklog(peers, "full", DirectCall, maxQueueLength+1), ErrBacklog)
	require.NoError(t, CheckBacklog(peers, "full", DirectCall, maxQueueLength))
	require.NoError(t, CheckBacklog(peers, "full", CoordinatorCall, maxQueueLength+1))
	require.NoError(t, CheckBacklog(peers, "unresponsive", DirectCall, maxQueueLength+1))
	require.NoError(t, CheckBacklog(peers, "idle", DirectCall, maxQueueLength+1))
}
