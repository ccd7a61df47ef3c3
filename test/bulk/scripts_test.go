package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func formatIDs(photos ...*harness.Photo) (text string) {
	for _, photo := range photos {
		text += photo.ID.String() + "\n"
	}
	return text
}

func TestReconciliationSparesAnUploadInFlight(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.Start(t, localcluster.Config{MasterCount: 1}), t.TempDir()
	photos := cluster.UploadPhotos(30)
	orphan, inFlight, lost, recorded := photos[0], photos[1], photos[2], photos[2:]
	cluster.DeletePhotos(lost)
	// The application commits the ID of inFlight only after the listing has shown it.
	writeExport := func(lastLine string) {
		script := fmt.Sprintf("#!/bin/sh\nprintf '%%s\\r\\n' id %s\n%s\n", strings.ToUpper(strings.ReplaceAll(formatIDs(recorded...), "\n", " ")), lastLine)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "export-ids"), []byte(script), 0o700))
	}
	writeExport(fmt.Sprintf("if grep -qs %[1]s live.tsv; then echo %[1]s; fi", inFlight.ID))
	require.NoError(t, runDocumentedScript(cluster, directory, "Reconcile with a database", "GRACE_SECONDS=0"))
	require.Equal(t, formatIDs(orphan), readFile(t, directory, "orphans.txt"))
	require.Equal(t, formatIDs(lost), readFile(t, directory, "missing.txt"))
	require.NoError(t, newCommand(cluster, directory, "sh", "-c", "bellstore delete - < orphans.txt").Run())
	requireListing(cluster, append([]*harness.Photo{inFlight}, recorded[1:]...))

	writeExport("exit 1")
	require.Error(t, runDocumentedScript(cluster, directory, "Reconcile with a database", "GRACE_SECONDS=0"))
	require.NoFileExists(t, filepath.Join(directory, "orphans.txt"), "a failed export must name no orphan")
}

func TestIncrementalBackupAndRestore(t *testing.T) {
	source, photos := harness.StartSealed(t, localcluster.Config{MasterCount: 1}, 300)
	directory := t.TempDir()
	getPath := func(photo *harness.Photo) string { return filepath.Join(directory, "photos", photo.ID.String()) }
	download := newCommand(source, directory, harness.Binary, "get", "--output-directory", "photos", "-")
	// Its input stays open, so the command is still running at the kill.
	input, err := download.StdinPipe()
	require.NoError(t, err)
	_, err = input.Write([]byte(formatIDs(photos...)))
	require.NoError(t, err)
	killAfterLines(t, download, 50)
	require.NoError(t, runDocumentedScript(source, directory, "Back up"))

	source.DeletePhotos(photos[:10]...)
	photos = append(photos[10:], source.UploadPhotos(20)...)
	twinID, err := source.Client.Put(t.Context(), photos[0].Content, "")
	require.NoError(t, err)
	photos = append(photos, source.RecordPhoto(twinID, photos[0].Content))
	unchanged, damaged, oldTime := photos[0], photos[1], time.Unix(1, 0)
	require.NoError(t, os.Chtimes(getPath(unchanged), oldTime, oldTime))
	require.NoError(t, os.WriteFile(getPath(damaged), harness.GenerateContent(len(damaged.Content)), 0o600))
	require.NoError(t, runDocumentedScript(source, directory, "Back up"))
	info, err := os.Stat(getPath(unchanged))
	require.NoError(t, err)
	require.True(t, info.ModTime().Equal(oldTime), "an intact file is not downloaded again")

	target := harness.Start(t, localcluster.Config{MasterCount: 1})
	for range 2 {
		require.NoError(t, runDocumentedScript(target, directory, "Restore"))
	}
	newIDs := parseTable(t, readFile(t, directory, "old-to-new.tsv"))
	require.Len(t, newIDs, len(photos))
	require.Len(t, parseTable(t, target.RunCommand("list")), len(photos))
	for _, photo := range photos {
		require.Equal(t, photo.Content, getPhoto(target, newIDs[photo.ID.String()]).Content)
	}
}

func TestGetReportsMissingAndMalformedIDsAndContinues(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.Start(t, localcluster.Config{MasterCount: 1}), t.TempDir()
	photos := cluster.UploadPhotos(2)
	cluster.DeletePhotos(photos[0])
	command := newCommand(cluster, directory, harness.Binary, "get", "--output-directory", "out", "-")
	command.Stdin = strings.NewReader("id\n" + formatIDs(photos...))
	output, err := command.CombinedOutput()
	require.ErrorContains(t, err, "exit status 1")
	for _, expected := range []string{"line 1: photo ID", "line 2: photo", "2 of 3 failed"} {
		require.Contains(t, string(output), expected)
	}
	cluster.RunCommand("get", "--output-directory", filepath.Join(directory, "out"), "--ignore-missing", photos[0].ID.String())
	entries, err := os.ReadDir(filepath.Join(directory, "out"))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, string(photos[1].Content), readFile(t, directory, "out", photos[1].ID.String()))
}
