package needlelog

import "github.com/bellhaven-photos/bellstore/internal/photoid"

// AppendIDsFrom appends, in any order, the synced needles of the data shard of start that do not sort before start.
func (l *Log) AppendIDsFrom(ids []photoid.ID, start photoid.ID) []photoid.ID {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for key := range l.index {
		id := key.getID(l.identity.Volume)
		if id.Key.ShardIndex() == start.Key.ShardIndex() && photoid.Compare(id, start) >= 0 {
			ids = append(ids, id)
		}
	}
	return ids
}
