package command

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

var errIndexMissing = errors.New("the index is new, but this host has served one with the same --index and cluster: " +
	"mount or restore it, or pass --previous-index-is-lost to start without its keys")

// getHostRecordName returns the name of an empty file in the host's state directory, which exists once a gateway has served the
// index for clusterID. It has a hash of the URL, which may include a password.
func (f *backendFlags) getHostRecordName(clusterID string) string {
	digest := sha256.Sum256([]byte(clusterID + " " + f.indexURL))
	return fmt.Sprintf("s3-index-%x", digest[:8])
}

// checkNewIndex keeps an unmounted or emptied database from answering every key with 404.
func (f *backendFlags) checkNewIndex(clusterID string) error {
	if _, err := vfs.OS.ReadHostFile(f.getHostRecordName(clusterID)); err == nil && !f.isPreviousIndexLost {
		return errIndexMissing
	}
	return nil
}

func (f *backendFlags) recordIndexOnHost(clusterID string) {
	if err := vfs.OS.ReplaceHostFile(f.getHostRecordName(clusterID), nil); err != nil {
		f.logger.Warn("cannot record the index on the host, so a missing one would be taken for new: set STATE_DIRECTORY to a writable directory", "error", err)
	}
}
