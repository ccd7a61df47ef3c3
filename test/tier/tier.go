// Package tier keeps slow tests out of the quick tier, which is "go test -short".
package tier

import (
	"flag"
	"fmt"
	"os"
	"testing"
)

const skipReason = "not in the quick tier: run it without -short"

// SkipSlowPackage exits with success in the quick tier. Call it from TestMain. It parses the command line.
func SkipSlowPackage() {
	if flag.Parse(); testing.Short() {
		fmt.Println(skipReason)
		os.Exit(0)
	}
}

// SkipSlowTest skips t in the quick tier. Call it from the fixture that is slow.
func SkipSlowTest(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip(skipReason)
	}
}
