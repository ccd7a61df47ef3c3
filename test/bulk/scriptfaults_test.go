package bulk

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const (
	reconcileHeading = "Reconcile with a database"
	backupHeading    = "Back up"
	restoreHeading   = "Restore"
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
	f.writeFile("export-ids", "#!/bin/sh\ncat database.txt\n")
	f.writeFile("database.txt", formatIDs(f.photos[1:]...))
	return f
}

func (f *scriptFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *scriptFixture) writeFile(name, content string) {
	require.NoError(f.T, errors.Join(os.MkdirAll(filepath.Dir(f.getPath(name)), 0o700), os.WriteFile(f.getPath(name+".source"), []byte(content), 0o600)))
	// A concurrent fork of this process could inherit the descriptor of a script, which then fails with ETXTBSY.
	require.NoError(f.T, exec.Command("install", "-m", "700", f.getPath(name+".source"), f.getPath(name)).Run())
	require.NoError(f.T, os.Remove(f.getPath(name+".source")))
}

func (f *scriptFixture) runScript(heading string, environment ...string) error {
	return runDocumentedScript(f.Cluster, f.directory, heading, append(environment, "GRACE_SECONDS=0")...)
}

// wrapProgram returns a PATH variable under which the shell text body replaces program. body has the original PATH.
func (f *scriptFixture) wrapProgram(program, body string) string {
	f.writeFile("wrap-"+program+"/"+program, "#!/bin/bash\nPATH=${PATH#*:}\n"+body+"\n")
	return fmt.Sprintf("PATH=%s:%s:%s", f.getPath("wrap-"+program), filepath.Dir(harness.Binary), os.Getenv("PATH"))
}

// failEachCall runs the script once for each call of each program, with that call killed, and then calls check.
// A last run for each program has no fault. prepare precedes every run.
func (f *scriptFixture) failEachCall(heading string, programs []string, prepare, check func()) {
	for _, program := range programs {
		for callNumber := 1; ; callNumber++ {
			prepare()
			f.writeFile("calls", "")
			err := f.runScript(heading, f.wrapProgram(program, fmt.Sprintf(`[ "$(flock calls -c 'echo >> calls; wc -l < calls')" != %d ] || kill -9 $$; exec %s "$@"`, callNumber, program)))
			if len(readFile(f.T, f.getPath("calls"))) < callNumber {
				require.NoError(f.T, err)
				require.Greater(f.T, callNumber, 1, "the script does not call %s", program)
				break
			}
			require.Error(f.T, err, "call %d of %s", callNumber, program)
			check()
		}
	}
}

func (f *scriptFixture) requireFiles(directoryName string, expected ...*harness.Photo) {
	f.T.Helper()
	entries, err := os.ReadDir(f.getPath(directoryName))
	require.NoError(f.T, err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	require.ElementsMatch(f.T, strings.Fields(formatIDs(expected...)), names)
}

func TestReconciliationReadsEveryIDBesideUnusualBytes(t *testing.T) {
	f := startScriptFixture(t)
	f.writeFile("database.txt", strings.Repeat(formatIDs(f.photos[1]), 10_000)+"Canon\x00\xff"+formatIDs(f.photos[3:]...)+"photo_"+f.photos[2].ID.String()+"_large.jpg")
	require.NoError(t, f.runScript(reconcileHeading))
	require.Equal(t, formatIDs(f.photos[0]), readFile(t, f.getPath("orphans.txt")))
}

func TestReconciliationIsIsolatedFromConcurrentScripts(t *testing.T) {
	f := startScriptFixture(t)
	f.writeFile("backup.sh", readDocumentedScript(t, "bulk.md", backupHeading))
	f.writeFile("reconcile.sh", readDocumentedScript(t, "bulk.md", reconcileHeading))
	// The upload starts within the grace period, and the database lacks its ID.
	require.NoError(t, f.runScript(reconcileHeading, f.wrapProgram("sleep", "set -e; bellstore put database.txt; bash backup.sh; bash reconcile.sh 2> second.txt || true")))
	require.Equal(t, formatIDs(f.photos[0]), readFile(t, f.getPath("orphans.txt")))
	require.Contains(t, readFile(t, f.getPath("second.txt")), "another reconciliation")
}

func TestReconciliationHasNoResultAfterAKilledStep(t *testing.T) {
	f := startScriptFixture(t)
	f.failEachCall(reconcileHeading, strings.Fields("comm cat tr grep sort bellstore cut sleep sync mv"), func() {}, func() {
		require.NoFileExists(t, f.getPath("orphans.txt"))
		require.NoFileExists(t, f.getPath("missing.txt"))
	})
}

func TestBackupFailsAndKeepsLivePhotosAfterAKilledStep(t *testing.T) {
	f := startScriptFixture(t)
	require.NoError(t, f.runScript(backupHeading))
	deleted := f.photos[0]
	f.DeletePhotos(deleted)
	prepare := func() { f.writeFile("photos/"+deleted.ID.String(), string(deleted.Content)) }
	f.failEachCall(backupHeading, strings.Fields("sort find cut comm sed xargs mv bellstore"), prepare, func() {
		for _, photo := range f.photos[1:] {
			require.FileExists(t, f.getPath("photos/"+photo.ID.String()))
		}
	})
	f.requireFiles("photos", f.photos[1:]...)
}

func TestBackupMovesDeletedPhotosFromBehindASymbolicLink(t *testing.T) {
	f := startScriptFixture(t)
	require.NoError(t, os.Symlink(t.TempDir(), f.getPath("photos")))
	require.NoError(t, f.runScript(backupHeading))
	f.DeletePhotos(f.photos[:3]...)
	require.NoError(t, f.runScript(backupHeading))
	f.requireFiles("photos", f.photos[3:]...)
	f.requireFiles("deleted", f.photos[:3]...)
}

func TestBackupKeepsPhotosThatAListingOmits(t *testing.T) {
	f := startScriptFixture(t)
	require.NoError(t, f.runScript(backupHeading))
	require.NoError(t, f.runScript(backupHeading, f.wrapProgram("bellstore", `if [ "$1" = list ]; then bellstore "$@" | sed 1,3d; else bellstore "$@"; fi`)))
	f.requireFiles("photos", f.photos...)
}

func TestBackupAfterAFailedListingHasTheNewPhotos(t *testing.T) {
	f := startScriptFixture(t)
	// This is the progress of a listing that saw every volume before its first upload, and then failed.
	require.Error(t, f.runScript(backupHeading, f.wrapProgram("bellstore",
		`{ echo 'json=false volumes=[]'; bellstore status --json | grep -o '"volume":"[^"]*' | cut -d '"' -f4 | sed 's/$/ 0/'; } > "$3.progress"; exit 1`)))
	require.NoError(t, f.runScript(backupHeading))
	f.requireFiles("photos", f.photos...)
}

func TestBackupSavesTheListedPhotosAndMovesNoneAfterAnIncompleteListing(t *testing.T) {
	f := startScriptFixture(t)
	require.NoError(t, f.runScript(backupHeading))
	f.DeletePhotos(f.photos[0])
	photos := append(f.UploadPhotos(3), f.photos...)
	incompleteList := fmt.Sprintf(`[ "$1" = list ] || exec bellstore "$@"; bellstore "$@" | grep -v %s; exit 1`, f.photos[1].ID)
	require.Error(t, f.runScript(backupHeading, f.wrapProgram("bellstore", incompleteList)))
	f.requireFiles("photos", photos...)
}

func TestBackupSavesNewPhotosBeforeItChecksUnlistedOnes(t *testing.T) {
	f := startScriptFixture(t)
	require.NoError(t, f.runScript(backupHeading))
	newPhoto := f.UploadPhotos(1)[0]
	require.NoError(t, f.runScript(backupHeading, f.wrapProgram("bellstore", `[ "$2" != --print-missing ] || ls photos > saved-before-check.txt; exec bellstore "$@"`)))
	require.Contains(t, readFile(t, f.getPath("saved-before-check.txt")), newPhoto.ID.String())
}

func TestBackupKeepsPhotosOfUnknownVolumes(t *testing.T) {
	f := startScriptFixture(t)
	foreign := harness.Start(t, localcluster.Config{MasterCount: 1}).UploadPhotos(1)[0]
	f.writeFile("photos/"+foreign.ID.String(), string(foreign.Content))
	require.ErrorContains(t, f.runScript(backupHeading), "another cluster")
	f.requireFiles("photos", foreign)

	// In a backup of this cluster, such a file stands for a lost photo, which must not keep out the new ones.
	for _, photo := range f.photos[:2] {
		f.writeFile("photos/"+photo.ID.String(), string(photo.Content))
	}
	require.ErrorContains(t, f.runScript(backupHeading), "unlisted.txt")
	f.requireFiles("photos", append(f.photos, foreign)...)
	require.Equal(t, formatIDs(foreign), readFile(t, f.getPath("unlisted.txt")))
}

func TestRestoreReportsDamagedFilesAndSkipsTemporaryOnes(t *testing.T) {
	f := startScriptFixture(t)
	require.NoError(t, f.runScript(backupHeading))
	damagedName := "photos/" + f.photos[0].ID.String()
	f.writeFile(damagedName, string(f.photos[0].Content)+"x")
	require.ErrorContains(t, f.runScript(restoreHeading), damagedName+": the file is damaged")
	require.NoFileExists(t, f.getPath("old-to-new.tsv"))

	f.writeFile(damagedName, string(f.photos[0].Content))
	f.writeFile("photos/.partial/download", "incomplete")
	require.NoError(t, f.runScript(restoreHeading))
	f.requireMapping(f.photos)
	f.waitForPhotoCount(2 * len(f.photos))
}

func (f *scriptFixture) requireMapping(photos []*harness.Photo) {
	newIDs := parseTable(f.T, readFile(f.T, f.getPath("old-to-new.tsv")))
	require.Len(f.T, newIDs, len(photos))
	for _, photo := range photos {
		require.Equal(f.T, photo.Content, getPhoto(f.Cluster, newIDs[photo.ID.String()]).Content)
	}
}

func TestRestoreRefusesASecondRunAndHasNoResultAfterAKilledStep(t *testing.T) {
	f := startScriptFixture(t)
	require.NoError(t, f.runScript(backupHeading))
	f.writeFile("restore.sh", readDocumentedScript(t, "bulk.md", restoreHeading))
	require.NoError(t, f.runScript(restoreHeading, f.wrapProgram("bellstore", `bellstore "$@" && ! bash restore.sh`)))
	f.requireMapping(f.photos)
	f.failEachCall(restoreHeading, strings.Fields("bellstore sed sync mv"), func() {}, func() { require.NoFileExists(t, f.getPath("old-to-new.tsv")) })
	f.requireMapping(f.photos)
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
