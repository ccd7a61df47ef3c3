package router

// DrainHedgeBudget empties the budget for the rest of a test.
func (r *Reader) DrainHedgeBudget() { r.planner.Budget.Spend(1 << 40) }
