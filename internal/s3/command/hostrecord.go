package command

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/s3/index"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

var (
	errIndexMissing = errors.New("the index is new, but this host has served one with the same --index and cluster: " +
		"mount or restore it, or pass --previous-index-is-lost to start without its keys")
	errOtherIndex = errors.New("the database has another index than the one that this host has served with the same --index and cluster: " +
		"mount or restore that one, or start the gateway with --previous-index-is-lost to go on without its keys")
)

// getHostRecordName returns the name of a file in the host's state directory, which holds the IDs of the indexes that gateways have
// served for clusterID. It has a hash of the URL, which may include a password.
func (f *backendFlags) getHostRecordName(clusterID string) string {
	digest := sha256.Sum256([]byte(clusterID + " " + f.indexURL))
	return fmt.Sprintf("s3-index-%x", digest[:8])
}

// readHostRecord returns nil without a record. The empty one of the first release yields the empty ID of its indexes.
func (f *backendFlags) readHostRecord(clusterID string) (servedIDs []string) {
	record, err := vfs.OS.ReadHostFile(f.getHostRecordName(clusterID))
	// The unit of the first release had only the directory that is now the last.
	if directories := filepath.SplitList(os.Getenv("STATE_DIRECTORY")); err != nil && len(directories) > 1 {
		record, err = os.ReadFile(filepath.Join(directories[len(directories)-1], f.getHostRecordName(clusterID)))
	}
	if err != nil {
		return nil
	}
	return strings.Split(string(record), " ")
}

// checkHostRecord keeps an unmounted or emptied database from answering every key with 404, even after another host has created an index in it.
func (f *backendFlags) checkHostRecord(clusterID string, nameIndex *index.Index) error {
	switch servedIDs := f.readHostRecord(clusterID); {
	case servedIDs == nil || f.isPreviousIndexLost:
		return nil
	case nameIndex.GetClusterID() == "":
		return errIndexMissing
	case !slices.Contains(servedIDs, nameIndex.GetID()):
		return errOtherIndex
	}
	return nil
}

func (f *backendFlags) recordIndexOnHost(nameIndex *index.Index) {
	servedIDs := f.readHostRecord(nameIndex.GetClusterID())
	if !slices.Contains(servedIDs, nameIndex.GetID()) {
		servedIDs = append(servedIDs, nameIndex.GetID())
	}
	record := strings.Join(servedIDs, " ")
	if err := vfs.OS.ReplaceHostFile(f.getHostRecordName(nameIndex.GetClusterID()), []byte(record)); err != nil {
		f.logger.Warn("cannot record the index on the host, so a missing one would be taken for new: set STATE_DIRECTORY to a writable directory", "error", err)
	}
}
