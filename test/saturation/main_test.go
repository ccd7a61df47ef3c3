package saturation

import (
	"testing"

	"github.com/bellhaven-photos/bellstore/test/tier"
)

func TestMain(m *testing.M) {
	tier.SkipSlowPackage()
	m.Run()
}
