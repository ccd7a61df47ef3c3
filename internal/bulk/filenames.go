package bulk

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// parseFileName returns the ID in a name that "get --output-directory" or the "salvage" of an earlier release has given to a file.
func parseFileName(name string) (photoid.ID, error) {
	text, _, _ := strings.Cut(name, ".")
	return photoid.Parse(text)
}

// verifyFileName fails unless content has the checksum of the ID in the name of path.
func verifyFileName(path string, content []byte) error {
	id, err := parseFileName(filepath.Base(path))
	if err != nil {
		return fmt.Errorf("--verify-names needs an ID as the file name: %w", err)
	}
	if checksum.Compute(content) != id.Checksum {
		return errcode.InvalidArgument.Errorf("the file is damaged: its checksum differs from that of the ID in its name")
	}
	return nil
}

// getFileNameID returns the ID in the name of path, or path if it has none.
func getFileNameID(path string) string {
	id, err := parseFileName(filepath.Base(path))
	if err != nil {
		return path
	}
	return id.String()
}

// isOutsideExport is an entryFilter for the subdirectories that neither "get --output-directory" nor "salvage"
// maintains, such as snapshots. Their files may be deleted photos. Only salvage has subdirectories: VOLUME/ID.
func isOutsideExport(path string, depth int, isDirectory bool) bool {
	if isDirectory {
		var volume clustermap.VolumeID
		name := filepath.Base(path)
		return depth > 1 || depth == 1 && (volume.UnmarshalText([]byte(name)) != nil || volume.String() != name)
	}
	id, err := parseFileName(filepath.Base(path))
	return depth > 1 && err == nil && id.Volume.String() != filepath.Base(filepath.Dir(path))
}

// isTemporaryFile reports whether path is an incomplete file of a killed "get --output-directory" or "salvage".
func isTemporaryFile(path string) bool {
	name, isHidden := strings.CutPrefix(filepath.Base(path), ".")
	_, err := parseFileName(name[:min(len(name), photoid.TextSize)])
	return isHidden && err == nil || err != nil && filepath.Base(filepath.Dir(path)) == temporaryDirectoryName
}
