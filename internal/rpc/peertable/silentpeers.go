package peertable

// GetSilentAddresses returns the set of the silent addresses. Unlike IsSilent, it is no use of their entries.
func (t *Table) GetSilentAddresses() map[string]bool {
	addresses := map[string]bool{}
	for _, value := range t.peers.Range {
		if peer := value.(*Peer); peer.IsSilent() {
			addresses[peer.address] = true
		}
	}
	return addresses
}
