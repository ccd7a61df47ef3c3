package clustermap

import (
	"context"
	"maps"
	"slices"
	"sort"
)

// maxChangeLogLength bounds the change log. A follower that is further behind gets a snapshot.
const maxChangeLogLength = 1 << 16

// Cursor is a position in the masters' sequence of map changes. It means the same on every node.
type Cursor struct {
	// Incarnation scopes Revision: revisions of different incarnations are not comparable.
	Incarnation uint64 `cbor:"1,keyasint,omitempty"`
	Revision    uint64 `cbor:"2,keyasint,omitempty"`
}

// IsAfter reports whether c is a later position than other.
func (c Cursor) IsAfter(other Cursor) bool {
	return Epoch{c.Incarnation, c.Revision}.IsAfter(Epoch{other.Incarnation, other.Revision})
}

// Delta holds the entries that bring a follower to Cursor.
type Delta struct {
	Cursor Cursor `cbor:"1,keyasint"`
	// IsSnapshot is set if the delta holds every entry.
	IsSnapshot bool         `cbor:"2,keyasint,omitempty"`
	Placements []*Placement `cbor:"3,keyasint,omitempty"`
	Servers    []Server     `cbor:"4,keyasint,omitempty"`
}

// change records that either a volume or a server changed at or before a revision.
type change struct {
	revision uint64
	server   ServerID
	volume   VolumeID
}

type changeLog struct {
	cursor Cursor
	// entries holds every change after baseRevision, in revision order.
	entries      []change
	baseRevision uint64
	// advanced is closed and replaced when cursor moves.
	advanced chan struct{}
}

func (l *changeLog) recordDelta(delta *Delta) {
	if !delta.Cursor.IsAfter(l.cursor) {
		return
	}
	isSameIncarnation := delta.Cursor.Incarnation == l.cursor.Incarnation
	l.cursor = delta.Cursor
	close(l.advanced)
	l.advanced = make(chan struct{})
	if delta.IsSnapshot || !isSameIncarnation {
		l.entries, l.baseRevision = nil, l.cursor.Revision
		return
	}
	for _, placement := range delta.Placements {
		l.entries = append(l.entries, change{revision: l.cursor.Revision, volume: placement.Volume})
	}
	for _, server := range delta.Servers {
		l.entries = append(l.entries, change{revision: l.cursor.Revision, server: server.ID})
	}
	if len(l.entries) > maxChangeLogLength {
		dropCount := len(l.entries) - maxChangeLogLength/2
		l.baseRevision = l.entries[dropCount-1].revision
		l.entries = slices.Clone(l.entries[dropCount:])
	}
}

// Cursor returns the position of the last delta that advanced the map.
func (m *Map) Cursor() Cursor {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.changes.cursor
}

// ApplyDelta merges delta, which must hold every change after the map's cursor.
func (m *Map) ApplyDelta(delta *Delta) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.mergeServers(delta.Servers)
	for _, placement := range delta.Placements {
		m.mergePlacement(placement)
	}
	m.changes.recordDelta(delta)
}

// GetSnapshot returns a delta with every entry.
func (m *Map) GetSnapshot() *Delta {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return &Delta{
		Cursor: m.changes.cursor, IsSnapshot: true,
		Placements: slices.Collect(maps.Values(m.placements)), Servers: slices.Collect(maps.Values(m.servers)),
	}
}

// GetChanges returns the entries that changed after since. It returns nil if the change log does not
// reach back to since, or has more than maxCount changes after it.
func (m *Map) GetChanges(since Cursor, maxCount int) *Delta {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	log := &m.changes
	if since == (Cursor{}) || since.Incarnation != log.cursor.Incarnation || since.Revision < log.baseRevision {
		return nil
	}
	start := sort.Search(len(log.entries), func(index int) bool { return log.entries[index].revision > since.Revision })
	if len(log.entries)-start > maxCount {
		return nil
	}
	delta := &Delta{Cursor: log.cursor}
	included := make(map[change]bool, len(log.entries)-start)
	for _, entry := range log.entries[start:] {
		entry.revision = 0
		if included[entry] {
			continue
		}
		included[entry] = true
		if entry.volume != 0 {
			delta.Placements = append(delta.Placements, m.placements[entry.volume])
		} else {
			delta.Servers = append(delta.Servers, m.servers[entry.server])
		}
	}
	return delta
}

// WaitForChange returns when the map has changes after since, or when ctx ends.
func (m *Map) WaitForChange(ctx context.Context, since Cursor) {
	for ctx.Err() == nil {
		m.mutex.RLock()
		cursor, advanced := m.changes.cursor, m.changes.advanced
		m.mutex.RUnlock()
		if cursor.IsAfter(since) {
			return
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}
