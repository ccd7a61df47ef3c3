package manifest

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bulk/tsv"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const currentVersion = 2

// state is the content of MANIFEST.state. It is a separate file, because other programs read the two columns of a manifest.
type state struct {
	// Version is absent in version 1.
	Version   int             `json:"version"`
	Kind      Kind            `json:"kind"`
	Truncated []truncatedLine `json:"unconfirmed,omitempty"`

	// Only version 1 has these. BaseDirectory is where its relative paths start, while the manifest is in ManifestDirectory.
	BaseDirectory     quotedText `json:"base_directory,omitempty"`
	ManifestDirectory quotedText `json:"manifest_directory,omitempty"`
	HasExactKeys      bool       `json:"exact_keys,omitempty"`
}

// truncatedLine was the last line, and had no line end.
type truncatedLine struct {
	ID   client.ID  `json:"id"`
	Name quotedText `json:"key"`
}

// quotedText is a string that keeps invalid UTF-8 in JSON.
type quotedText string

func (t quotedText) MarshalText() ([]byte, error) { return []byte(tsv.QuoteIfNeeded(string(t))), nil }

func (t *quotedText) UnmarshalText(text []byte) error {
	*t = quotedText(tsv.UnquoteIfNeeded(string(text)))
	return nil
}

func (m *Manifest) loadState() error {
	content, err := os.ReadFile(m.path + stateSuffix)
	if err == nil {
		err = json.Unmarshal(content, &m.state)
	}
	if err == nil && m.state.Version != 0 && m.state.Version != currentVersion {
		err = fmt.Errorf("version is %d, expected %d", m.state.Version, currentVersion)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read its %s file: %w", stateSuffix, err)
	}
	return nil
}

// saveState replaces the file atomically and durably.
func (m *Manifest) saveState() error {
	content, err := json.MarshalIndent(m.state, "", "  ")
	if err == nil {
		err = renameio.WriteFile(m.path+stateSuffix, append(content, '\n'), 0o600, renameio.WithTempDir(m.directory))
	}
	if err != nil {
		return fmt.Errorf("write its %s file: %w", stateSuffix, err)
	}
	return vfs.OS.SyncDirectory(m.directory)
}

// saveTruncatedLines first syncs the manifest, which may have got a line that replaces a truncated one.
func (m *Manifest) saveTruncatedLines(lines []truncatedLine) error {
	if slices.Equal(lines, m.state.Truncated) {
		return nil
	}
	if err := m.file.Sync(); err != nil {
		return err
	}
	m.state.Truncated = lines
	return m.saveState()
}
