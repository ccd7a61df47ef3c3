package saturation

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

const smallPhotoSize, newReaderAddress = 2000, "new-reader"

// dialLog records the addresses that one reader dials.
type dialLog struct {
	mutex     sync.Mutex
	addresses []string
}

func (l *dialLog) recordDial(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addresses = append(l.addresses, address)
}

// takeAddresses returns the dials since the previous call, sorted.
func (l *dialLog) takeAddresses() (addresses []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	addresses, l.addresses = l.addresses, nil
	slices.Sort(addresses)
	return addresses
}

// useNewReader replaces the readers by one without connections, and the photos by small ones. clusterMap may be nil.
func (c *cluster) useNewReader(clusterMap *clustermap.Map) *dialLog {
	dials, machine := new(dialLog), c.network.AddMachine(newReaderAddress, 16*serverBytesPerSecond)
	client := transport.NewClient(transport.ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.recordDial(address)
		return machine.Dial(ctx, network, address)
	}})
	c.t.Cleanup(client.Close)
	bootstrap := func() []string { return []string{c.servers[0].node.Self().Address} }
	c.readers, c.photos = []*router.Router{router.New(router.Config{Transport: client, Map: clusterMap, Bootstrap: bootstrap})}, c.addPhotos(smallPhotoSize)
	return dials
}

func (c *cluster) startBurst(photos []photoid.ID, readCount int) *phase {
	burst, _ := c.newPhase(time.Second)
	for index := range readCount {
		burst.reads.Go(func() { c.readPhoto(burst, c.readers[0], photos[index%len(photos)]) })
	}
	return burst
}

func runWithAllMembers(t *testing.T, scenario func(*testing.T, *cluster)) {
	runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, scenario)
}

// The model has no CPU time, so it shows only the cause of the failed reads: each late one starts further work.
// The test counts goroutines, and therefore runs beside no other.
func TestLateReadsOfABurstCostNoMoreThanTimelyOnes(t *testing.T) {
	const readCount, maxGoroutineCount = 800, 1000
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, clustermap.ShardCount, 1, photoservice.Config{})
		c.useNewReader(c.servers[0].node.Map)
		require.NoError(t, c.runOpenLoop(100, time.Second).waitForResult().checkNoMiss())
		c.setReaderLatency(90 * time.Millisecond)
		initialCount := runtime.NumGoroutine()
		burst := c.startBurst(c.photos, readCount)
		time.Sleep(80 * time.Millisecond)
		addedCount := runtime.NumGoroutine() - initialCount
		burst.waitForResult()
		knownbug.ExpectFailure(t, "K1100", func() error {
			if addedCount > maxGoroutineCount {
				return fmt.Errorf("%d late reads use %d goroutines, expected at most %d", readCount, addedCount, maxGoroutineCount)
			}
			return nil
		})
	})
}

// Each server could answer its reads on one connection in less than the time of a handshake.
func TestStepInTheLoadStartsFewHandshakes(t *testing.T) {
	const maxDialCount = 2 * clustermap.ShardCount
	runWithAllMembers(t, func(t *testing.T, c *cluster) {
		dials := c.useNewReader(c.servers[0].node.Map)
		require.NoError(t, c.runOpenLoop(10, time.Second).waitForResult().checkNoMiss())
		dials.takeAddresses()
		require.NoError(t, c.startBurst(c.photos, 300).waitForResult().checkNoMiss())
		knownbug.ExpectFailure(t, "K1101", func() error {
			if dialCount := len(dials.takeAddresses()); dialCount > maxDialCount {
				return fmt.Errorf("the reader has dialed %d times, expected at most %d", dialCount, maxDialCount)
			}
			return nil
		})
	})
}

func TestLateReadOfANewReaderDialsFewMembers(t *testing.T) {
	const maxAddressCount = 2 + clustermap.ParityShardCount
	runWithAllMembers(t, func(t *testing.T, c *cluster) {
		dials := c.useNewReader(c.servers[0].node.Map)
		for _, s := range c.servers {
			s.machine.Stall(400 * time.Millisecond)
		}
		require.NoError(t, c.startBurst(c.photos, 1).waitForResult().checkNoMiss())
		knownbug.ExpectFailure(t, "K1304", func() error {
			if addressCount := len(slices.Compact(dials.takeAddresses())); addressCount > maxAddressCount {
				return fmt.Errorf("one read has dialed %d members, expected at most %d", addressCount, maxAddressCount)
			}
			return nil
		})
	})
}

func (c *cluster) setReaderLatency(latency time.Duration) {
	c.network.SetLinkLatencies(func(sender, receiver string) time.Duration {
		if sender == newReaderAddress || receiver == newReaderAddress {
			return latency
		}
		return 0
	})
}

func TestLongerRoundTripFailsNoRead(t *testing.T) {
	const rate, latency = 200, 45 * time.Millisecond
	runWithAllMembers(t, func(t *testing.T, c *cluster) {
		c.useNewReader(c.servers[0].node.Map)
		c.setReaderLatency(latency)
		c.runOpenLoop(rate, 2*time.Second).waitForResult()
		require.NoError(t, c.runOpenLoop(rate, time.Second).waitForResult().checkNoMiss(), "a reader that starts at this distance must carry the rate")
		c.setReaderLatency(0)
		c.runOpenLoop(rate, time.Second/4).waitForResult()
		c.setReaderLatency(latency)
		c.runOpenLoop(rate, 3*time.Second)
		knownbug.ExpectFailure(t, "K1301", c.runOpenLoop(rate, time.Second).waitForResult().checkNoMiss)
	})
}

// The model has no TLS and no key proof, so its round trip is twice the one at which real processes fail.
func TestFirstReadOfADistantReaderSucceeds(t *testing.T) {
	runWithAllMembers(t, func(t *testing.T, c *cluster) {
		c.useNewReader(nil)
		c.setReaderLatency(300 * time.Millisecond)
		knownbug.ExpectFailure(t, "K1300", func() error { return c.startBurst(c.photos, 1).waitForResult().lastErr })
	})
}

func TestManyReadsOfUnreadableVolumesRefuseNoOtherRead(t *testing.T) {
	const serverCount, failedCount, unreadableRate = 20, 6, 3000
	runConfiguredSimulation(t, serverCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
		for _, s := range c.servers[:failedCount] {
			killServer(s)
		}
		readable, unreadable := c.splitPhotos(c.servers[:failedCount])
		c.readers, c.photos = c.readers[:1], slices.Clip(readable)
		c.runOpenLoop(5, 4*time.Second).waitForResult()
		go func() {
			for index := range 2 * unreadableRate {
				c.startBurst(unreadable[index%len(unreadable):], 1)
				time.Sleep(time.Second / unreadableRate)
			}
		}()
		time.Sleep(time.Second)
		knownbug.ExpectFailure(t, "K1108", c.runOpenLoop(40, time.Second).waitForResult().checkNoMiss)
	})
}
