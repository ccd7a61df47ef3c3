package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// ErrNoUsableDirectory is the error of Open if every directory is out of service. It is wrapped with the failure of each.
var ErrNoUsableDirectory = errors.New("no data directory is usable")

// ErrEarlierServer is the error of Open if no directory in service has an identity, but one may exist.
var ErrEarlierServer = errors.New("no data directory in service has an identity, but the files of an earlier server may exist: " +
	"restore its directories or add them to --dir, or start once with --accept-missing-directories as a new, empty server if they are lost")

var identityFile = StateFile{Name: "identity", Format: fileheader.Format{Magic: "BELLIDNT", Version: 1, RestrictedVersion: 2}}

// identityBackupFile stands in for a damaged identityFile, without which every file of the directory would be lost.
var identityBackupFile = StateFile{Name: "identity-backup", Format: identityFile.Format}

// identityFiles is in the order of writing, so the backup is never the older one.
var identityFiles = []StateFile{identityBackupFile, identityFile}

type identity struct {
	Server  clustermap.ServerID  `cbor:"1,keyasint"`
	Cluster clustermap.ClusterID `cbor:"2,keyasint"`
	// Fence is the lowest master incarnation whose orders the server accepts. It never decreases.
	Fence uint64 `cbor:"3,keyasint"`
	// RenewalCount is the number of IDs that the server has given up since Server. It never decreases.
	RenewalCount uint64 `cbor:"10,keyasint,omitempty"`
	// HasHadPeerSite is never cleared.
	HasHadPeerSite bool `cbor:"11,keyasint,omitempty"`
}

// IsRestricted keeps out earlier releases, which would serve and delete photos without regard to the peer site.
func (i identity) IsRestricted() bool { return i.HasHadPeerSite }

// RecordPeerSite durably makes earlier releases refuse the directories.
func (s *Set) RecordPeerSite() error {
	return s.updateIdentity(func(next *identity) { next.HasHadPeerSite = true })
}

// ReadServerID returns the current ID stored in a data directory, which a running server may own.
func ReadServerID(path string) (clustermap.ServerID, error) {
	stored, err := decodeIdentity(func(file StateFile) stateCopy { return file.readCopy(vfs.OS, path) })
	return stored.getCurrentID(), err
}

// ReadClusterID is ReadServerID for the cluster ID.
func ReadClusterID(path string) (clustermap.ClusterID, error) {
	stored, err := decodeIdentity(func(file StateFile) stateCopy { return file.readCopy(vfs.OS, path) })
	return stored.Cluster, err
}

// decodeIdentity returns the identity of the directory whose files getCopy returns.
func decodeIdentity(getCopy func(StateFile) stateCopy) (decoded identity, err error) {
	stored := getCopy(identityFile)
	if stored.isDamaged() {
		if backup := getCopy(identityBackupFile); backup.err == nil {
			stored = backup
		}
	}
	err = stored.decodeFields(&decoded)
	return decoded, err
}

// ServerID returns the first ID of the server that the directories belong to. It names their files on the host.
func (s *Set) ServerID() clustermap.ServerID { return s.identity.Load().Server }

// Cluster returns the cluster that the server has joined, or zero.
func (s *Set) Cluster() clustermap.ClusterID { return s.identity.Load().Cluster }

// Fence returns the lowest master incarnation whose orders the server accepts.
func (s *Set) Fence() uint64 { return s.identity.Load().Fence }

// JoinCluster durably binds the directories to cluster. It fails if they belong to another one.
func (s *Set) JoinCluster(cluster clustermap.ClusterID) error {
	if err := s.updateIdentity(func(next *identity) { next.Cluster = cmp.Or(next.Cluster, cluster) }); err != nil {
		return err
	}
	if s.Cluster() != cluster {
		return fmt.Errorf("data directories belong to cluster %s, not %s", s.Cluster(), cluster)
	}
	return nil
}

// RaiseFence durably raises the fence to at least incarnation. No action under a lower one runs after it returns.
func (s *Set) RaiseFence(incarnation uint64) error {
	if incarnation <= s.Fence() {
		return nil
	}
	s.fenceMutex.Lock()
	defer s.fenceMutex.Unlock()
	return s.updateIdentity(func(next *identity) { next.Fence = max(next.Fence, incarnation) })
}

// RunUnderFence calls action with the fence, which does not rise until action returns.
func (s *Set) RunUnderFence(action func(fence uint64) error) error {
	s.fenceMutex.RLock()
	defer s.fenceMutex.RUnlock()
	return action(s.Fence())
}

func (s *Set) updateIdentity(update func(next *identity)) error {
	s.identityMutex.Lock()
	defer s.identityMutex.Unlock()
	next := *s.identity.Load()
	update(&next)
	if next == *s.identity.Load() {
		return nil
	}
	if err := s.writeState(identityFiles, next, (*Directory).checkPresence); err != nil {
		return err
	}
	s.identity.Store(&next)
	return nil
}

// checkPresence detects a directory that was emptied, unmounted or replaced while its files are still open.
func (d *Directory) checkPresence() error {
	if err := d.checkPaths(); err != nil {
		return err
	}
	stored, err := decodeIdentity(func(file StateFile) stateCopy { return file.readCopy(d.set.FS, d.Path) })
	switch {
	case stateCopy{err: err}.isDamaged():
		d.startProbe() // It rewrites both files, or takes the directory out of service.
		return nil
	case err == nil && stored.Server != d.set.ServerID():
		return fmt.Errorf("data directory %s now belongs to server %s, expected %s", d.Path, stored.Server, d.set.ServerID())
	default:
		return err
	}
}

// newForeignDirectoryError names the directories of every server but the one that owns the most. Without
// a single such server, it names them all.
func newForeignDirectoryError(ownedPaths map[clustermap.ServerID][]string) error {
	owners := slices.SortedFunc(maps.Keys(ownedPaths), func(a, b clustermap.ServerID) int {
		return cmp.Or(cmp.Compare(len(ownedPaths[b]), len(ownedPaths[a])), cmp.Compare(a, b))
	})
	conclusion := "one server must own them all"
	if count := len(ownedPaths[owners[0]]); count > len(ownedPaths[owners[1]]) {
		conclusion, owners = fmt.Sprintf("the other %d belong to server %s", count, owners[0]), owners[1:]
	}
	var findings []string
	for _, owner := range owners {
		for _, path := range ownedPaths[owner] {
			findings = append(findings, fmt.Sprintf("data directory %s belongs to server %s", path, owner))
		}
	}
	return fmt.Errorf("%s, but %s", strings.Join(findings, ", "), conclusion)
}

// loadIdentity merges the identities of the directories. Only empty directories without any trace of a server make a new one.
func (s *Set) loadIdentity() error {
	var merged identity
	ownedPaths := map[clustermap.ServerID][]string{}
	for _, directory := range s.List() {
		stored, err := decodeIdentity(directory.getInitialState)
		switch {
		case err != nil && !errors.Is(err, os.ErrNotExist):
			directory.MarkFailed(err)
			continue
		case err == nil:
			ownedPaths[stored.Server] = append(ownedPaths[stored.Server], directory.Path)
		}
		// Up to f728bdf, a server without volumes could take another cluster ID, and skipped a directory that was out of service.
		if merged.Cluster != 0 && stored.Cluster != 0 && stored.Cluster != merged.Cluster && directory.mayHaveVolumeFiles() {
			merged.Cluster = stored.Cluster
		}
		merged = identity{cmp.Or(merged.Server, stored.Server), cmp.Or(merged.Cluster, stored.Cluster), max(merged.Fence, stored.Fence), max(merged.RenewalCount, stored.RenewalCount),
			merged.HasHadPeerSite || stored.HasHadPeerSite}
	}
	if len(ownedPaths) > 1 {
		return newForeignDirectoryError(ownedPaths)
	}
	// A new ID would disown the files, and could join another cluster.
	for _, directory := range s.List() {
		if len(ownedPaths) == 0 && directory.mayHaveVolumeFiles() {
			directory.MarkFailed(fmt.Errorf("data directory %s has files of volumes, but no %s file: restore it, or empty the directory", directory.Path, identityFile.Name))
		}
	}
	var refusal error
	if len(ownedPaths) == 0 && !s.options.AcceptsMissingDirectories {
		if len(s.diskList.Entries) > 0 {
			refusal = fmt.Errorf("%w: server %s has added or drained directories here", ErrEarlierServer, s.diskList.Server)
		} else if s.HasFailedDirectory() && len(s.List()) > 0 {
			refusal = ErrEarlierServer
		}
	}
	if len(s.List()) == 0 {
		return errors.Join(s.wrapFailures(ErrNoUsableDirectory), refusal)
	} else if refusal != nil {
		return s.wrapFailures(refusal)
	}
	merged.Server = cmp.Or(merged.Server, clustermap.NewRandomID[clustermap.ServerID]())
	s.identity.Store(&merged)
	return nil
}

// storeIdentity copies the result of loadIdentity to the directories, unless all have it.
func (s *Set) storeIdentity() error {
	merged := *s.identity.Load()
	if !slices.ContainsFunc(s.List(), func(directory *Directory) bool {
		stored, _ := decodeIdentity(directory.getInitialState)
		return stored != merged
	}) {
		return s.setState(identityFiles, merged)
	}
	return s.writeState(identityFiles, merged, func(*Directory) error { return nil })
}
