package reconstruct

// DrainHedgeBudget empties the budget for the rest of a test.
func (r *Reconstructor) DrainHedgeBudget() { r.hedges.SpendBudget(1, 1<<40) }
