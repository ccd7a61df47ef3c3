package masterstate

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// applyServers returns the address book entries that command changes.
func (c *contents) applyServers(command *Command) (changed []clustermap.Server) {
	var removed []clustermap.ServerID
	for _, server := range command.Servers {
		previous := c.servers[server.Entry.ID]
		if previous.Entry != server.Entry {
			changed = append(changed, server.Entry)
		}
		if server.IsRemoved {
			removed = append(removed, server.Entry.ID)
		}
		server.MergedIncarnation = max(server.MergedIncarnation, previous.MergedIncarnation)
		c.servers[server.Entry.ID] = server
	}
	c.removedServers.MergeIDs(removed...)
	if command.ConfirmedIncarnation != 0 {
		for id, server := range c.servers {
			server.MergedIncarnation = max(server.MergedIncarnation, command.ConfirmedIncarnation)
			c.servers[id] = server
		}
	}
	return changed
}

// ListRemovedServers returns the IDs with Server.IsRemoved, in order. The caller must not change the result.
func (s *State) ListRemovedServers() []clustermap.ServerID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.removedServers.ListIDs()
}
