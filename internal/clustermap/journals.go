package clustermap

// CountRequiredCurrentJournals returns how many of mergedCount slots need a journal that is neither damaged nor rolled back,
// so that one of those has each acknowledged tombstone. No member is joining if all slots are merged and none has two holders.
func (p *Placement) CountRequiredCurrentJournals(mergedCount int) int {
	if mergedCount == ShardCount && p.MoveTarget == 0 {
		return MinIntactJournalCount - 1
	}
	return MinIntactJournalCount
}
