package requesttrace

import (
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTraceKeepsItsLongestCallAmongHundreds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trace := New()
		for index := range 500 {
			call := trace.StartCall("ReadRange", "host"+strconv.Itoa(index))
			if time.Sleep(time.Millisecond); index == 100 {
				time.Sleep(time.Second)
			}
			call.Finish(nil, nil)
		}
		assert.LessOrEqual(t, len(trace.calls), maxCallCount)
		assert.Contains(t, trace.DescribeCalls(), "ReadRange on host100: ok after 1.001s")
		assert.Equal(t, maxDescribedCount, strings.Count(trace.DescribeCalls(), "ReadRange"))
	})
}

func TestUnresponsivePeersHideNoSlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trace := New()
		for range maxDescribedCount {
			trace.StartCall("ReadRange", "paused")
		}
		time.Sleep(time.Millisecond)
		call := trace.StartCall("ReadRange", "slow")
		time.Sleep(time.Second)
		call.Finish(nil, nil)
		assert.Contains(t, trace.DescribeCalls(), "on paused: no reply after 1.001s; ReadRange on slow: ok after 1s")
	})
}

func TestManySlowRequestsHideNoWorseOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		log := NewLog(slog.New(slog.NewTextHandler(&output, nil)), "read")
		describe := func() []slog.Attr { return nil }
		for range 1000 {
			log.RecordRequest(SlowDuration-1, nil, describe)
			log.RecordRequest(SlowDuration, nil, describe)
		}
		assert.Equal(t, lineBurst, strings.Count(output.String(), "\n"))
		log.RecordRequest(1200*time.Millisecond, nil, describe)
		log.RecordRequest(0, errors.New("needle 0000000a/1000000b is corrupt"), describe)
		time.Sleep(lineInterval)
		log.RecordRequest(SlowDuration, nil, describe)
		assert.Regexp(t, `"slow read" duration=1.2s\n.*"failed read" .*"needle in volume 0000000a is corrupt"\n.* omitted_lines=990\n$`, output.String())
	})
}

// BenchmarkHealthyRequest is the whole cost of a trace on the node that receives a request.
func BenchmarkHealthyRequest(b *testing.B) {
	log, timing := NewLog(slog.New(slog.DiscardHandler), "request"), &Timing{Barrier: time.Millisecond}
	b.ReportAllocs()
	for b.Loop() {
		trace := FromContext(NewContext(b.Context(), New()))
		_ = trace.GetID().String()
		trace.StartCall("Read", "host").Finish(timing, nil)
		_, duration := trace.FormatServerTiming()
		log.RecordRequest(duration, nil, nil)
	}
}
