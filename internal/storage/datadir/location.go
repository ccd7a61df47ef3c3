package datadir

import (
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
)

// GetLocation returns a nonzero digest of the host name and the configured paths. A rollback keeps it, and a
// copy that can run beside its original has another.
func (s *Set) GetLocation() uint32 { return s.location }

func (s *Set) computeLocation() error {
	hostName, err := s.FS.GetHostName()
	if err != nil {
		return err
	}
	var paths []string
	for _, directory := range s.ListAll() {
		paths = append(paths, directory.absolutePath)
	}
	slices.Sort(paths)
	s.location = max(checksum.Compute([]byte(strings.Join(append(paths, hostName), "\x00"))), 1)
	return nil
}
