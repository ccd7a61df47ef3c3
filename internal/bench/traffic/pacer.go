package traffic

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
)

// minSleepDuration bounds the wake-ups at high rates, where each one then starts several operations.
// The delay counts toward their latency.
const minSleepDuration = 50 * time.Microsecond

// runAtRate calls start with evenly spaced scheduled times in interval, each at that time or as soon
// as possible after it.
//
// An idle Go runtime rounds its timers up to a millisecond, which is several times a read's latency. A
// timerfd wakes the network poller on time, and needs neither a dedicated thread nor spinning.
func runAtRate(ctx context.Context, interval history.Interval, rate float64, start func(scheduled history.Time)) error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create timerfd: %w", err)
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	defer timer.Close()
	defer context.AfterFunc(ctx, func() { _ = timer.SetReadDeadline(time.Now()) })()

	expirationCount := make([]byte, 8)
	for index := 0.0; index < rate*interval.Duration().Seconds() && ctx.Err() == nil; index++ {
		scheduled := interval.Start + history.FromSeconds(index/rate)
		if remaining := scheduled.Sub(history.Now()); remaining > 0 {
			expiration := unix.ItimerSpec{Value: unix.NsecToTimespec(max(remaining, minSleepDuration).Nanoseconds())}
			if err := unix.TimerfdSettime(descriptor, 0, &expiration, nil); err != nil {
				return fmt.Errorf("set timerfd: %w", err)
			}
			if _, err := timer.Read(expirationCount); ctx.Err() != nil {
				break
			} else if err != nil {
				return err
			}
		}
		start(scheduled)
	}
	return nil
}
