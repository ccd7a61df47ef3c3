package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// manifestState is the content of MANIFEST.state. It is a separate file, because other programs read the two
// columns of a manifest.
type manifestState struct {
	// BaseDirectory is the directory in which the relative paths of a pathManifest start, or "" if it is unknown.
	BaseDirectory quotedText `json:"base_directory,omitempty"`
	// ManifestDirectory held the manifest when BaseDirectory was recorded.
	ManifestDirectory quotedText `json:"manifest_directory,omitempty"`
	// MountPoints lie above the files of a pathManifest.
	MountPoints []quotedText `json:"mount_points,omitempty"`
	// HasExactKeys is set if no line of a keyManifest has a key in the spelling of parseLegacyKey.
	HasExactKeys bool `json:"exact_keys,omitempty"`
	// Unconfirmed holds the lines of a keyManifest that may pair a key with another key's photo.
	Unconfirmed []unconfirmedLine `json:"unconfirmed,omitempty"`
}

// unconfirmedLine results from a last line without a line end, in the input or in the manifest.
type unconfirmedLine struct {
	ID  client.ID  `json:"id"`
	Key quotedText `json:"key"`
	// URLDigest is that of an input line's URL, which may be truncated. If it is "", Key may be truncated
	// instead, and the line was removed from the manifest.
	URLDigest string `json:"url_sha256,omitempty"`
}

// quotedText is a string that keeps invalid UTF-8 in JSON.
type quotedText string

func (t quotedText) MarshalText() ([]byte, error) { return []byte(quoteIfNeeded(string(t))), nil }

func (t *quotedText) UnmarshalText(text []byte) error {
	*t = quotedText(unquoteIfNeeded(string(text)))
	return nil
}

func (m *manifest) getStatePath() string { return m.path + stateSuffix }

func (m *manifest) loadState() error {
	content, err := os.ReadFile(m.getStatePath())
	if err == nil {
		err = json.Unmarshal(content, &m.state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", quoteIfNeeded(m.getStatePath()), stripPath(err))
	}
	return nil
}

// saveState replaces the file atomically and durably. An empty state has no file.
func (m *manifest) saveState() error {
	content, err := json.MarshalIndent(m.state, "", "  ")
	if err != nil {
		return err
	}
	if m.state.BaseDirectory == "" && len(m.state.Unconfirmed) == 0 && len(m.state.MountPoints) == 0 && !m.state.HasExactKeys {
		err = os.Remove(m.getStatePath())
	} else {
		err = renameio.WriteFile(m.getStatePath(), append(content, '\n'), 0o600, renameio.WithTempDir(filepath.Dir(m.path)))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", quoteIfNeeded(m.getStatePath()), stripPath(err))
	}
	return vfs.OS.SyncDirectory(filepath.Dir(m.path))
}
