package masterstate

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// Recovery is an operator's declaration that the log may lack entries. It is immutable once it is in a Command.
type Recovery struct {
	// Version is that of the master set that the declaration created.
	Version uint64 `cbor:"1,keyasint"`
	// Servers is the union of the address books that the declaration imported.
	Servers []clustermap.Server `cbor:"2,keyasint,omitempty"`
	// IsConfirmed is set once an operator has stated that the leader knows every server.
	IsConfirmed bool `cbor:"3,keyasint,omitempty"`
}

// supersedes reports whether r is later than current, so that a repeated declaration does not undo its confirmation.
func (r *Recovery) supersedes(current *Recovery) bool {
	return r != nil && (current == nil || r.Version > current.Version || r.Version == current.Version && r.IsConfirmed)
}

// GetRecovery returns the latest declared recovery, or nil.
func (s *State) GetRecovery() *Recovery {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.recovery
}

// AwaitsServerConfirmation reports whether the latest recovery lacks its confirmation.
func (s *State) AwaitsServerConfirmation() bool {
	recovery := s.GetRecovery()
	return recovery != nil && !recovery.IsConfirmed
}
