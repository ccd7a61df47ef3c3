package peertable

// GetUnresponsiveAddresses returns the set of the unresponsive addresses. Unlike IsUnresponsive, it is no use of their entries.
func (t *Table) GetUnresponsiveAddresses() map[string]bool {
	addresses := map[string]bool{}
	for _, value := range t.peers.Range {
		if peer := value.(*Peer); peer.IsUnresponsive() {
			addresses[peer.address] = true
		}
	}
	return addresses
}
