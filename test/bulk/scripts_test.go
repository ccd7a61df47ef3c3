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
	f := startScriptFixture(t)
	orphan, inFlight, lost, recorded := f.photos[0], f.photos[1], f.photos[2], f.photos[2:]
	f.DeletePhotos(lost)
	// The application commits the ID of inFlight only after the first export.
	f.writeFile("database.txt", formatIDs(recorded...))
	f.writeFile("export-ids", fmt.Sprintf("#!/bin/sh\ncat database.txt\necho %s >> database.txt\n", inFlight.ID))
	require.NoError(t, runScriptOfPage(f.Cluster, f.directory, "bulk.md", "Reconcile with a database", f.wrapProgram("bellstore", `exec bellstore "${@/1h/1ms}"`)))
	require.Equal(t, formatIDs(orphan), readFile(t, f.directory, "result", "orphans.txt"))
	require.Equal(t, formatIDs(lost), readFile(t, f.directory, "result", "missing.txt"))
	requireListing(f.Cluster, append([]*harness.Photo{orphan, inFlight}, recorded[1:]...))
	deleteOrphans := func(maxCount string) error {
		return runScriptOfPage(f.Cluster, f.directory, "bulk.md", "Delete the orphans", f.wrapProgram("bellstore", `exec bellstore "${@/120/`+maxCount+`}"`))
	}
	require.ErrorContains(t, deleteOrphans("0"), "exceeds --max-count 0")
	requireListing(f.Cluster, append([]*harness.Photo{orphan, inFlight}, recorded[1:]...))
	require.NoError(t, deleteOrphans("1"))
	requireListing(f.Cluster, append([]*harness.Photo{inFlight}, recorded[1:]...))

	_, err := f.TryCommand("reconcile", "--grace=1ms", "--output-directory", f.getPath("result"), "--", "sh", "-c", "echo "+inFlight.ID.String()+"; exit 1")
	require.ErrorContains(t, err, "exit status 1")
	require.NoFileExists(t, f.getPath("result/orphans.txt"), "a failed export must name no orphan")
}

// The backup script of earlier releases wrote photos/ with get --output-directory.
func TestExportIsResumedAndImported(t *testing.T) {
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
	require.NoError(t, runDocumentedScript(source, directory, "Export"))

	twinID, err := source.Client.Put(t.Context(), photos[0].Content, "")
	require.NoError(t, err)
	photos = append(photos, source.RecordPhoto(twinID, photos[0].Content))
	unchanged, damaged, oldTime := photos[0], photos[1], time.Unix(1, 0)
	require.NoError(t, os.Chtimes(getPath(unchanged), oldTime, oldTime))
	require.NoError(t, os.WriteFile(getPath(damaged), harness.GenerateContent(len(damaged.Content)), 0o600))
	require.NoError(t, runDocumentedScript(source, directory, "Export"))
	info, err := os.Stat(getPath(unchanged))
	require.NoError(t, err)
	require.True(t, info.ModTime().Equal(oldTime), "an intact file is not downloaded again")

	target := harness.Start(t, localcluster.Config{MasterCount: 1})
	require.NoError(t, os.WriteFile(getPath(damaged), []byte("damaged"), 0o600))
	require.ErrorContains(t, runDocumentedScript(target, directory, "Import an export"), damaged.ID.String()+": the file is damaged")
	require.NoError(t, os.WriteFile(getPath(damaged), damaged.Content, 0o600))
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "photos", ".partial"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "photos", ".partial", "download"), []byte("incomplete"), 0o600))
	require.NoError(t, runDocumentedScript(target, directory, "Import an export"))
	paths := parseTable(t, readFile(t, directory, "new-ids.tsv"))
	require.Len(t, paths, len(photos))
	require.Len(t, parseTable(t, target.RunCommand("list")), len(photos))
	for newID, path := range paths {
		require.Equal(t, readFile(t, directory, path), string(getPhoto(target, newID).Content))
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
