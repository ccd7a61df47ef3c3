package datadir

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// renewalIncrement separates the successive IDs of one set of directories. It is odd, so no ID repeats.
const renewalIncrement = 0x9e3779b97f4a7c15

// getCurrentID derives the ID from a count, so that directories that missed a renewal still have one owner.
func (i *identity) getCurrentID() clustermap.ServerID {
	return i.Server + clustermap.ServerID(i.RenewalCount*renewalIncrement)
}

// GetCurrentID returns the ID under which other nodes know the server. It equals ServerID until the first RenewID.
func (s *Set) GetCurrentID() clustermap.ServerID { return s.identity.Load().getCurrentID() }

// RenewID durably replaces the current ID, unless that is no longer removedID. All files stay.
func (s *Set) RenewID(removedID clustermap.ServerID) error {
	return s.updateIdentity(func(next *identity) {
		if next.getCurrentID() == removedID {
			next.RenewalCount++
		}
	})
}
