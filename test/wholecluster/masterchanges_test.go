package wholecluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
)

const masterChangeSeedCount, masterChangeCount = 4, 4

func init() {
	for seed := range uint64(masterChangeSeedCount) {
		scenarios[fmt.Sprint("masters-random-changes-", seed)] = func(c *cluster, _, _ roles) {
			changes := masterChanges{cluster: c, choices: newRandom(seed, 7), backups: c.backUpMasters()}
			for range masterChangeCount {
				changes.applyChange()
				changes.startWithCrashes()
				changes.startReplacedMasters()
			}
		}
	}
}

// masterChanges follows the documented procedures in a random order, with crashes and returning masters in between.
type masterChanges struct {
	*cluster
	choices *rand.Rand
	backups []map[string][]byte
	// replaced holds the replaced masters, and replacedPeers the --peers of each.
	replaced      []*node
	replacedPeers [][]*node
}

func (m *masterChanges) chooseMaster() *node { return m.masters[m.choices.IntN(masterCount)] }

func (m *masterChanges) sleepRandomly() {
	maxMilliseconds := []int{50, 1500, 5000}[m.choices.IntN(3)]
	time.Sleep(time.Duration(m.choices.IntN(maxMilliseconds)) * time.Millisecond)
}

func (m *masterChanges) applyChange() {
	peers := slices.Clone(m.masters)
	replaceHost := func(index int) {
		m.replaced, m.replacedPeers = append(m.replaced, m.replaceMasterHosts(index)...), append(m.replacedPeers, peers)
	}
	switch m.choices.IntN(3) {
	case 0:
		replaceHost(m.choices.IntN(masterCount))
	case 1:
		wiped := m.chooseMaster()
		m.stopNodes(shutDown, wiped)
		m.writeMasterFiles(wiped, nil)
	default:
		m.stopNodes(shutDown, m.masters...)
		for index, stopped := range peers {
			switch m.choices.IntN(4) {
			case 0:
				m.writeMasterFiles(stopped, nil)
			case 1:
				m.writeMasterFiles(stopped, m.backups[index])
			case 2:
				replaceHost(index)
			}
		}
		m.recoverMaster(m.chooseMaster())
	}
}

func (m *masterChanges) startWithCrashes() {
	for _, index := range m.choices.Perm(masterCount) {
		m.startNodes(m.masters[index])
		m.sleepRandomly()
	}
	for range m.choices.IntN(4) {
		m.restartNodes(kill, m.chooseMaster())
		m.sleepRandomly()
	}
	m.waitForMasters()
}

func (m *masterChanges) startReplacedMasters() {
	for index, replaced := range m.replaced {
		m.startWithPeers(m.replacedPeers[index], replaced)
	}
	m.sleepRandomly()
	m.restartNodes(kill, m.chooseMaster())
	m.waitForMasters()
	require.Empty(m.t, listAddresses(m.listLeaders(m.replaced)))
	m.stopNodes(shutDown, m.replaced...)
}
