// Package sites tests two attached clusters of real processes.
package sites

import (
	"testing"

	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestMain(m *testing.M) {
	harness.Main(m)
}
