// Package wholecluster runs the real masters, servers and clients on in-memory disks and a simulated network,
// under the fake clock of testing/synctest. It injects faults and checks the promises; see test/README.md.
//
// Each case runs in a process of its own, so a panic or a deadlock fails only that case.
package wholecluster

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	requestVariable = "WHOLECLUSTER_REQUEST"
	// caseTimeout is real time. It ends a case in which simulated time has stopped.
	caseTimeout = 3 * time.Minute
	// memoryDirectory makes the masters' syncs free.
	memoryDirectory = "/dev/shm"
	// timeLayout shows the simulated time, which starts at midnight.
	timeLayout = "04:05.000"
)

var (
	logDirectory = flag.String("log-directory", "", "existing `directory` that receives the log of each failed case")
	repeatCount  = flag.Int("repeat-count", 1, "runs of each case, whose goroutines run in a different order each time")

	simulationLine = regexp.MustCompile(`(?m)^.*msg="simulation: (stop|fault|damage|partition|failing|full|operation).*\n`)
)

// request is the input of a case's process. A nil Case builds the image.
type request struct {
	Case                 *testCase
	ImagePath, Directory string
}

func (r *request) getResultPath() string { return filepath.Join(r.Directory, "result") }
func (r *request) getLogPath() string    { return filepath.Join(r.Directory, "log") }

// runner starts the processes of the cases.
type runner struct {
	image     *image
	imagePath string
}

func newRunner(t *testing.T) *runner {
	r := &runner{imagePath: filepath.Join(t.TempDir(), "image")}
	r.runProcess(t, nil)
	var err error
	r.image, err = readImage(r.imagePath)
	require.NoError(t, err)
	return r
}

// runCase may be called from any goroutine.
func (r *runner) runCase(t *testing.T, tc testCase) (result caseResult) {
	for range *repeatCount {
		if result = r.runProcess(t, &tc); t.Failed() {
			break
		}
	}
	return result
}

func (r *runner) runProcess(t *testing.T, tc *testCase) (result caseResult) {
	directory, err := os.MkdirTemp(memoryDirectory, "wholecluster")
	if err != nil {
		directory = t.TempDir()
	}
	defer os.RemoveAll(directory)
	sent := request{Case: tc, ImagePath: r.imagePath, Directory: directory}
	encoded, _ := json.Marshal(sent) // Every field has a JSON form.
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestCase$", "-test.timeout="+caseTimeout.String(), "-recovery-timeout="+recoveryTimeout.String())
	command.Env = append(os.Environ(), requestVariable+"="+string(encoded), "TMPDIR="+directory, "GOMAXPROCS=1", "GOGC=400")
	if testing.CoverMode() != "" {
		command.Args = append(command.Args, "-test.gocoverdir="+directory)
		defer collectCoverage(t, directory)
	}
	output, err := command.CombinedOutput()
	if err != nil {
		reportFailure(t, &sent, output)
	} else if stored, err := os.ReadFile(sent.getResultPath()); assert.NoError(t, err) {
		assert.NoError(t, json.Unmarshal(stored, &result))
	}
	return result
}

// collectCoverage adds the counters of a process to those that go test reports.
func collectCoverage(t *testing.T, directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "covcounters.*")) // The pattern is valid.
	for _, path := range paths {
		counters, err := os.ReadFile(path)
		if assert.NoError(t, err) {
			assert.NoError(t, os.WriteFile(filepath.Join(flag.Lookup("test.gocoverdir").Value.String(), filepath.Base(path)), counters, 0o600))
		}
	}
}

func reportFailure(t *testing.T, sent *request, output []byte) {
	const maxOutputSize, maxFaultCount = 3000, 30
	log, _ := os.ReadFile(sent.getLogPath()) // A process that fails early has no log.
	t.Errorf("case %s failed:\n%s\n%s", sent.Case, output[:min(len(output), maxOutputSize)], bytes.Join(simulationLine.FindAll(log, maxFaultCount), nil))
	if *logDirectory != "" {
		assert.NoError(t, os.WriteFile(filepath.Join(*logDirectory, strings.ReplaceAll(t.Name(), "/", "_")+".log"), append(log, output...), 0o600))
	}
}

// TestCase is the body of a case's process.
func TestCase(t *testing.T) {
	var received request
	if os.Getenv(requestVariable) == "" {
		t.Skip("TestSweep and TestSeeds start this test")
	}
	require.NoError(t, json.Unmarshal([]byte(os.Getenv(requestVariable)), &received))
	log, err := os.Create(received.getLogPath())
	require.NoError(t, err)
	defer log.Close()
	var seed uint64
	if received.Case != nil {
		seed = received.Case.Seed + 1
	}
	cryptotest.SetGlobalRandom(t, seed)
	defer func() {
		// Raft never answers a check of the leadership that is queued at its shutdown, and the peer site causes many.
		if failure := recover(); failure != nil && (received.Case == nil || received.Case.Scenario != siteScenario || !strings.Contains(fmt.Sprint(failure), "blocked goroutines remain")) {
			panic(failure)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		result, err := json.Marshal(newCluster(t, seed, newLogger(log)).runRequest(&received))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(received.getResultPath(), result, 0o600))
	})
}

func (c *cluster) runRequest(received *request) caseResult {
	if received.Case == nil {
		c.buildImage(received.ImagePath)
		return caseResult{}
	}
	loaded, err := readImage(received.ImagePath)
	require.NoError(c.t, err)
	if received.Case.Scenario != "" {
		c.runScenario(received.Case.Scenario, loaded)
		return caseResult{}
	}
	if received.Case.FileFault != nil {
		return c.runFileFaultCase(received.Case.FileFault, loaded)
	}
	if received.Case.Operation == "" {
		return c.runRandomCase(received.Case, loaded)
	}
	return c.runSweepCase(received.Case, loaded)
}

func newLogger(output io.Writer) *slog.Logger {
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
			return slog.String("time", attribute.Value.Time().Format(timeLayout))
		}
		return attribute
	}}))
}
