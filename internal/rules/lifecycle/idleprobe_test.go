package lifecycle

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

// A callback that the probe passes through would run concurrently, and could change the scheduler's state.
func TestIdleProbeReplacesEveryCallbackButGetServer(t *testing.T) {
	for field, value := range reflect.ValueOf(NewIdleProbe(&Environment{}).environment).Fields() {
		if kind := value.Kind(); kind == reflect.Func || kind == reflect.Pointer {
			require.Equal(t, field.Name == "GetServer", value.IsNil(), field.Name)
		}
	}
}
