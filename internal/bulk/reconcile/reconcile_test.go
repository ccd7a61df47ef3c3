package reconcile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func newID(sequence int) photoid.ID {
	return photoid.ID{Volume: 7, Key: photoid.NewKey(1, uint32(sequence)), Cookie: 5, Checksum: 6}
}

// newConfig has a store with listed, and a database that exports first and then second, one byte at a time.
func newConfig(directory, first, second string, listed ...photoid.ID) Config {
	exports := []string{first, second}
	return Config{
		OutputDirectory: directory,
		ExportDatabase: func(_ context.Context, output io.Writer) error {
			_, err := io.Copy(output, iotest.OneByteReader(strings.NewReader(exports[0])))
			exports = exports[1:]
			return err
		},
		ListPhotos: func(_ context.Context, visit func(photoid.ID) error) (err error) {
			for _, id := range listed {
				err = errors.Join(err, visit(id))
			}
			return err
		},
	}
}

func TestEachCombinationOfExportsAndListing(t *testing.T) {
	var first, second string
	var listed []photoid.ID
	for sets := range byte(8) {
		id := newID(int(sets))
		if sets&inFirstExport != 0 {
			first += "Canon\x00\xff" + strings.ToUpper(id.String()) + "\r\n"
		}
		if sets&inListing != 0 {
			listed = append(listed, id)
		}
		if sets&inSecondExport != 0 {
			second += "x" + newID(9).String() + ",photo_" + id.String() + "_large.jpg," + id.String()
			second += strings.Repeat(" ", int(7-sets))
		}
	}
	directory := t.TempDir()
	result, err := Run(t.Context(), newConfig(directory, first, second, listed...))
	require.NoError(t, err)
	assert.Equal(t, Result{MatchedCount: 3, OrphanCount: 1, MissingCount: 1}, result)
	for name, expected := range map[string][]string{OrphansName: {newID(2).String()}, MissingName: {newID(5).String()}} {
		contents, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		assert.ElementsMatch(t, expected, strings.Fields(string(contents)))
	}
}

func TestIDBesideAnEscapeOrLettersIsNoOrphan(t *testing.T) {
	// The first is the text format of PostgreSQL's COPY, for a line break in a column.
	formats := []string{`caption\n%s`, "photos%%2F%s", `"photos\u002f%s"`, "%sx200", "thumb%sx200", "%s"}
	database, listed := "x"+newID(100).String()+"\n", []photoid.ID{newID(101)}
	for index, format := range formats {
		listed = append(listed, newID(index))
		database += fmt.Sprintf(format+"\n", newID(index))
	}
	result, err := Run(t.Context(), newConfig(t.TempDir(), database, database, listed...))
	require.NoError(t, err)
	assert.Equal(t, Result{MatchedCount: int64(len(formats)), OrphanCount: 1}, result)
}

func TestFailedRunLeavesNoResult(t *testing.T) {
	database := newID(1).String()
	for expected, edit := range map[string]func(*Config){
		"has no photo ID": func(c *Config) { *c = newConfig(c.OutputDirectory, database, "id\n", newID(1)) },
		"has none of the": func(c *Config) { *c = newConfig(c.OutputDirectory, database, database, newID(2)) },
		"list the photos": func(c *Config) { c.ListPhotos = func(context.Context, func(photoid.ID) error) error { return io.EOF } },
		"export the database": func(c *Config) {
			export := c.ExportDatabase
			c.ExportDatabase = func(ctx context.Context, output io.Writer) error { return errors.Join(export(ctx, output), io.EOF) }
		},
		"another process": func(c *Config) {
			c.ListPhotos = func(ctx context.Context, _ func(photoid.ID) error) error {
				_, err := Run(ctx, newConfig(c.OutputDirectory, database, database))
				return err
			}
		},
	} {
		directory := t.TempDir()
		_, err := Run(t.Context(), newConfig(directory, database, database, newID(1), newID(2)))
		require.NoError(t, err)
		config := newConfig(directory, database, database, newID(1), newID(2))
		edit(&config)
		_, err = Run(t.Context(), config)
		require.ErrorContains(t, err, expected)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		assert.Empty(t, entries, expected)
	}
}

func TestLargePartitionsAreSplit(t *testing.T) {
	const idCount = 2000
	sets := newPartitions(t.TempDir())
	sets.maxLoadedCount = 10
	defer sets.closeFiles()
	expected, actual := map[photoid.ID]byte{}, map[photoid.ID]byte{}
	for index := range 3 * idCount {
		id, set := newID(index%idCount), byte(1)<<(index%7)
		expected[id] |= set
		require.NoError(t, errors.Join(sets.addID(id, set), sets.addID(newID(0), 1)))
	}
	require.NoError(t, sets.visitIDs(t.Context(), func(id photoid.ID, seenSets byte) { actual[id] += seenSets }))
	assert.Equal(t, expected, actual)
}
