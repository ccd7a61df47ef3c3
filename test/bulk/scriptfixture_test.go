package bulk

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

// scriptFixture runs the documented scripts in one directory.
type scriptFixture struct {
	*harness.Cluster
	directory string
	photos    []*harness.Photo
}

func startScriptFixture(t *testing.T) *scriptFixture {
	t.Parallel()
	f := &scriptFixture{Cluster: harness.Start(t, localcluster.Config{MasterCount: 1}), directory: t.TempDir()}
	f.photos = f.UploadPhotos(10)
	return f
}

func (f *scriptFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *scriptFixture) writeFile(name, content string) {
	require.NoError(f.T, errors.Join(os.MkdirAll(filepath.Dir(f.getPath(name)), 0o700), os.WriteFile(f.getPath(name+".source"), []byte(content), 0o600)))
	// A concurrent fork of this process could inherit the descriptor of a script, which then fails with ETXTBSY.
	require.NoError(f.T, exec.Command("install", "-m", "700", f.getPath(name+".source"), f.getPath(name)).Run())
	require.NoError(f.T, os.Remove(f.getPath(name+".source")))
}

// wrapProgram returns a PATH variable under which the shell text body replaces program. body has the original PATH.
func (f *scriptFixture) wrapProgram(program, body string) string {
	f.writeFile("wrap-"+program+"/"+program, "#!/bin/bash\nPATH=${PATH#*:}\n"+body+"\n")
	return fmt.Sprintf("PATH=%s:%s:%s", f.getPath("wrap-"+program), filepath.Dir(harness.Binary), os.Getenv("PATH"))
}

func TestPutRecordsEveryUploadWhenItsOutputIsClosed(t *testing.T) {
	f := startScriptFixture(t)
	// The output exceeds the capacity of a pipe, so put is still running when it is interrupted.
	require.NoError(t, os.Mkdir(f.getPath("files"), 0o700))
	for index := range 1000 {
		require.NoError(t, os.WriteFile(f.getPath(fmt.Sprintf("files/%0200d", index)), fmt.Append(nil, index), 0o600))
	}
	expectedCount := len(f.photos)
	for _, event := range []string{"closed pipe", "hangup"} {
		// env undoes a nohup around the test.
		command := newCommand(f.Cluster, f.directory, "env", "--default-signal=HUP", harness.Binary, "put", "--manifest", event, "files")
		stdout, err := command.StdoutPipe()
		require.NoError(t, errors.Join(err, command.Start()))
		require.True(t, bufio.NewScanner(stdout).Scan())
		if event == "hangup" {
			require.NoError(t, command.Process.Signal(syscall.SIGHUP))
		}
		require.NoError(t, stdout.Close())
		require.ErrorContains(t, command.Wait(), "exit status 1", event)
		expectedCount += len(parseTable(t, readFile(t, f.getPath(event))))
		f.waitForPhotoCount(expectedCount)
	}
}

// waitForPhotoCount waits, because the cancellation of an abandoned upload attempt is asynchronous.
func (f *scriptFixture) waitForPhotoCount(expected int) {
	f.WaitUntil(func() error {
		if count := len(parseTable(f.T, f.RunCommand("list"))); count != expected {
			return fmt.Errorf("the store has %d photos, expected %d", count, expected)
		}
		return nil
	})
}
