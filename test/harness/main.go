// Package harness starts clusters of real processes for tests, and checks the promises through each interface.
package harness

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/bellhaven-photos/bellstore/test/tier"
)

// coresPerCluster limits the parallel tests of a package. The 2-second promise assumes that each
// process gets the CPU when it needs it.
const coresPerCluster = 4

// Binary is the path of the bellstore program that Main built.
var Binary string

// Main builds the program and runs the tests of a package, except in the quick tier. Call it from TestMain.
func Main(m *testing.M) {
	exitCode, err := runTests(m)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(exitCode)
}

func runTests(m *testing.M) (exitCode int, err error) {
	// The command line is parsed later, so -parallel overrides this default.
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/coresPerCluster))); err != nil {
		return 1, err
	}
	tier.SkipSlowPackage()
	directory, err := os.MkdirTemp("", "bellstore-test-")
	if err != nil {
		return 1, err
	}
	defer os.RemoveAll(directory)
	Binary = filepath.Join(directory, "bellstore")
	if output, err := exec.Command("go", "build", "-o", Binary, "github.com/bellhaven-photos/bellstore/cmd/bellstore").CombinedOutput(); err != nil {
		return 1, fmt.Errorf("build bellstore: %w\n%s", err, output)
	}
	return m.Run(), nil
}
