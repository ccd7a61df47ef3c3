package router

// DrainHedgeBudget empties the budget for the rest of a test.
func (r *Reader) DrainHedgeBudget() { r.hedges.SpendBudget(1, 1<<40) }
