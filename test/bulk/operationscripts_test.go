package bulk

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func (f *scriptFixture) runOperationsScript(heading string, environment ...string) error {
	return runScriptOfPage(f.Cluster, f.directory, "operations.md", heading, environment...)
}

// test/operations covers salvage and retire. Here they are replaced, so that the cluster accepts the uploads.
func TestSalvageScriptRetiresOnlyAfterEveryPhotoHasANewID(t *testing.T) {
	f := startScriptFixture(t)
	for _, photo := range f.photos {
		f.writeFile(getSalvageDirectory(photo)+photo.ID.String()+".jpeg", string(photo.Content))
	}
	f.writeFile(getSalvageDirectory(f.photos[0])+"."+f.photos[0].ID.String()+"123456", "incomplete")
	path := f.wrapProgram("bellstore", `[ "$1" != "$FAILING_COMMAND" ] || exit 1
case $1 in
status) echo '{"volumes": [{"volume": "0000000a", "member_count": 9}, {"volume": "0000000b", "member_count": 9}]}'; exit 4 ;;
salvage) echo report ;;
retire) echo "$@" > retired.txt ;;
*) exec bellstore "$@" ;;
esac`)
	requireFailure := func(command string) {
		require.Error(t, f.runOperationsScript("Salvage", path, "VOLUMES=0000000a", "FAILING_COMMAND="+command), command)
		require.NoFileExists(t, f.getPath("retired.txt"), command)
		require.NoFileExists(t, f.getPath("old-to-new.tsv"), command)
	}
	require.Error(t, f.runOperationsScript("Salvage", path), "no volume is named")
	for _, command := range []string{"status", "salvage", "put"} {
		requireFailure(command)
	}
	damagedName := getSalvageDirectory(f.photos[0]) + f.photos[0].ID.String() + ".jpeg"
	f.writeFile(damagedName, "damaged")
	requireFailure("")

	f.writeFile(damagedName, string(f.photos[0].Content))
	f.writeFile("wrap-bellstore/sort", "#!/bin/bash\ncase $FAILING_COMMAND$* in sort*saved.txt) exit 2 ;; esac\nPATH=${PATH#*:} exec sort \"$@\"\n")
	requireFailure("sort")
	require.NoError(t, f.runOperationsScript("Salvage", path, "VOLUMES=0000000a"))
	f.requireMapping(f.photos)
	require.Equal(t, "report\n", readFile(t, f.getPath("salvage.txt")))
	require.Equal(t, "retire 0000000a --wait\n", readFile(t, f.getPath("retired.txt")))
}

// A repeated salvage releases the files of a retired volume at once, so a failure of put leaves no volume in status.
func TestSalvageScriptUploadsTheSavedPhotosOfARetiredVolume(t *testing.T) {
	f := startScriptFixture(t)
	path := f.wrapProgram("bellstore", `case $1 in
status) echo '{"volumes": []}' ;;
salvage | retire) exit 1 ;;
*) exec bellstore "$@" ;;
esac`)
	require.Error(t, f.runOperationsScript("Salvage", path, "VOLUMES=0000000a"))
	for _, photo := range f.photos {
		f.writeFile(getSalvageDirectory(photo)+photo.ID.String()+".jpeg", string(photo.Content))
	}
	require.NoError(t, f.runOperationsScript("Salvage", path, "VOLUMES="+filepath.Base(getSalvageDirectory(f.photos[0]))))
	f.requireMapping(f.photos)
}

func TestSalvageScriptIsRepeatedAfterADeleteOfASalvagedPhoto(t *testing.T) {
	f := startScriptFixture(t)
	path := f.wrapProgram("bellstore", `case $1 in
status) echo '{"volumes": [{"volume": "0000000a"}]}'; exit 4 ;;
salvage) echo report ;;
retire) echo "$@" >> retired.txt ;;
*) exec bellstore "$@" ;;
esac`)
	runSalvage := func(photos []*harness.Photo) {
		for _, photo := range photos {
			f.writeFile(getSalvageDirectory(photo)+photo.ID.String()+".jpeg", string(photo.Content))
		}
		require.NoError(t, f.runOperationsScript("Salvage", path, "VOLUMES=0000000a"))
	}
	runSalvage(f.photos[:1])
	newID, err := client.ParseID(strings.Fields(readFile(t, f.getPath("old-to-new.tsv")))[1])
	require.NoError(t, err)
	f.DeletePhotos(&harness.Photo{ID: newID})
	runSalvage(f.photos)
	f.requireMapping(f.photos[1:])
	require.Equal(t, 2, strings.Count(readFile(t, f.getPath("retired.txt")), "retire"))
}

func TestSalvageScriptRetiresNothingAfterADeleteOfAnUnpublishedID(t *testing.T) {
	f := startScriptFixture(t)
	path := f.wrapProgram("bellstore", `case $1 in
status) echo '{"volumes": [{"volume": "0000000a"}]}'; exit 4 ;;
salvage) echo report ;;
retire) echo "$@" > retired.txt ;;
*) exec bellstore "$@" ;;
esac`)
	runSalvage := func() error { return f.runOperationsScript("Salvage", path, "VOLUMES=0000000a") }
	getName := func(photo *harness.Photo) string { return getSalvageDirectory(photo) + photo.ID.String() + ".jpeg" }
	f.writeFile(getName(f.photos[0]), string(f.photos[0].Content))
	f.writeFile(getName(f.photos[1]), "damaged")
	require.Error(t, runSalvage())
	orphanID, err := client.ParseID(strings.Fields(readFile(t, f.getPath("uploaded.tsv")))[0])
	require.NoError(t, err)
	f.DeletePhotos(&harness.Photo{ID: orphanID})
	f.writeFile(getName(f.photos[1]), string(f.photos[1].Content))
	require.Error(t, runSalvage())
	require.NoFileExists(t, f.getPath("retired.txt"))
	require.Equal(t, f.photos[0].ID.String()+"\n", readFile(t, f.getPath("unmapped.txt")))

	_, otherLines, _ := strings.Cut(readFile(t, f.getPath("uploaded.tsv")), "\n")
	f.writeFile("uploaded.tsv", otherLines)
	require.NoError(t, runSalvage())
	f.requireMapping(f.photos[:2])
	require.FileExists(t, f.getPath("retired.txt"))
}

func TestSalvageScriptCountsOnlyTheMappingOfASuccessfulRunAsPublished(t *testing.T) {
	f := startScriptFixture(t)
	path := f.wrapProgram("bellstore", `case $1 in
status) echo '{"volumes": [{"volume": "0000000a"}]}'; exit 4 ;;
salvage) echo report ;;
retire) exit "$RETIRE_STATUS" ;;
*) exec bellstore "$@" ;;
esac`)
	runSalvage := func(retireStatus string) error {
		return f.runOperationsScript("Salvage", path, "VOLUMES=0000000a", "RETIRE_STATUS="+retireStatus)
	}
	photo := f.photos[0]
	f.writeFile(getSalvageDirectory(photo)+photo.ID.String()+".jpeg", string(photo.Content))
	require.Error(t, runSalvage("1"))
	mapping := readFile(t, f.getPath("old-to-new.tsv"))
	newID, err := client.ParseID(strings.Fields(mapping)[1])
	require.NoError(t, err)
	f.DeletePhotos(&harness.Photo{ID: newID})
	require.Error(t, runSalvage("0"))
	require.Equal(t, photo.ID.String()+"\n", readFile(t, f.getPath("unmapped.txt")))

	// The previous script left a mapping, and no mapped.txt.
	require.NoError(t, os.Remove(f.getPath("mapped.txt")))
	f.writeFile("old-to-new.tsv", mapping)
	require.NoError(t, runSalvage("0"))
}

func TestRestartScriptStopsAtTheFirstFailure(t *testing.T) {
	f := startScriptFixture(t)
	const heading = "Upgrade, or restart every node"
	path := f.wrapProgram("ssh", `echo "$5" >> restarts.txt; [ "$5" != "$FAILING_UNIT" ]`)
	f.writeFile("wrap-ssh/curl", "#!/bin/sh\n")
	require.Error(t, f.runOperationsScript(heading, path, "BELLSTORE_TIMEOUT=invalid"))
	require.Error(t, f.runOperationsScript(heading, path, "FAILING_UNIT=bellstore-master"))
	require.Equal(t, "bellstore-master\n", readFile(t, f.getPath("restarts.txt")))
	require.NoError(t, f.runOperationsScript(heading, path))
	require.Equal(t, len(f.Servers()), strings.Count(readFile(t, f.getPath("restarts.txt")), "bellstore-server"))
}

func TestKeyRotationScriptCreatesANewKeyEachTime(t *testing.T) {
	t.Parallel()
	f := &scriptFixture{Cluster: &harness.Cluster{T: t}, directory: t.TempDir()}
	require.NoError(t, exec.Command(harness.Binary, "keygen", f.getPath("cluster.key")).Run())
	rotateKey := func(catBody string) error {
		command := exec.Command("sh", "-c", readDocumentedScript(t, "operations.md", "Rotate the key and renew certificates"))
		command.Dir, command.Env = f.directory, append(os.Environ(), f.wrapProgram("cat", catBody))
		return command.Run()
	}
	keys := []string{readFile(t, f.getPath("cluster.key"))}
	for range 2 {
		require.NoError(t, rotateKey(`exec cat "$@"`))
		key := readFile(t, f.getPath("cluster.key"))
		require.False(t, slices.Contains(keys, key))
		keys = append(keys, key)
	}
	require.Error(t, rotateKey("exit 1"))
	require.Equal(t, keys[2], readFile(t, f.getPath("cluster.key")))
}

func getSalvageDirectory(photo *harness.Photo) string {
	volume, _, _ := strings.Cut(photo.ID.Redacted(), "/")
	return "saved/" + volume + "/"
}

func TestScriptsIgnoreTheJSONVariable(t *testing.T) {
	const variable = "BELLSTORE_JSON=true"
	f := startScriptFixture(t)
	require.NoError(t, f.runScript(reconcileHeading, variable))
	require.Equal(t, formatIDs(f.photos[0]), readFile(t, f.getPath("orphans.txt")))
	require.NoError(t, errors.Join(f.runScript(backupHeading, variable), f.runScript(backupHeading, variable), f.runScript(restoreHeading, variable)))
	f.requireMapping(f.photos)

	f.writeFile(getSalvageDirectory(f.photos[0])+f.photos[0].ID.String(), string(f.photos[0].Content))
	require.NoError(t, f.runOperationsScript("Salvage", variable, "VOLUMES=0000000a", f.wrapProgram("bellstore", `case $1 in
salvage | retire) ;;
*) exec bellstore "$@" ;;
esac`)))
	f.requireMapping(f.photos[:1])
}
