package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallContextEndsWhetherOrNotItHasStarted(t *testing.T) {
	for _, trigger := range []string{"deadline", "parent", "cancel"} {
		for _, isStarted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				parent, cancelParent := context.WithCancel(t.Context())
				defer cancelParent()
				call := newCallContext(parent, time.Second)
				defer call.cancel()
				observed := []context.Context{call}
				if isStarted {
					child, cancelChild := context.WithCancel(call)
					defer cancelChild()
					observed = []context.Context{child, call}
				}
				require.NoError(t, call.Err())

				expected := context.Canceled
				switch trigger {
				case "deadline":
					expected = context.DeadlineExceeded
					time.Sleep(time.Second)
					synctest.Wait()
				case "parent":
					cancelParent()
				case "cancel":
					call.cancel()
				}
				for _, ctx := range observed {
					require.Equal(t, expected, ctx.Err(), trigger)
					require.Equal(t, expected, context.Cause(ctx), trigger)
					<-ctx.Done()
				}
			})
		}
	}
}

func TestCallContextHasTheEarlierDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parent, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for timeout, expected := range map[time.Duration]time.Duration{0: time.Minute, time.Second: time.Second, time.Hour: time.Minute} {
			deadline, _ := newCallContext(parent, timeout).Deadline()
			require.Equal(t, expected, time.Until(deadline))
		}
	})
}
