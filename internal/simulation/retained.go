package simulation

// omissions describes the undeleted photos that only the retained generations list.
type omissions struct {
	photos, readable                     photoSet
	hasUnreadableIndex, hasCompleteIndex bool
}

func (e *execution) listOmissions(needles *catalog) (omitted omissions) {
	for _, generation := range needles.current.listRetainedGenerations() {
		view := e.openGeneration(generation, e.job.ShardHolders)
		lacking := view.photos &^ needles.photos &^ needles.tombstones
		omitted.photos, omitted.readable = omitted.photos|lacking, omitted.readable|lacking&view.listReadablePhotos()
		omitted.hasUnreadableIndex = omitted.hasUnreadableIndex || view.shards == 0
		omitted.hasCompleteIndex = omitted.hasCompleteIndex || view.shards != 0 && !view.isIncomplete
	}
	return omitted
}

// recoverOmittedPhotos adds the readable photos of the retained generations to needles, and returns them.
func (e *execution) recoverOmittedPhotos(needles *catalog) photoSet {
	omitted := e.listOmissions(needles)
	needles.photos |= omitted.readable
	if omitted.hasUnreadableIndex || omitted.photos != omitted.readable {
		if needles.isIncomplete = true; !e.job.DiscardsOmitted {
			needles.retainedGenerations = needles.current.retainedGenerations
		}
	} else if omitted.hasCompleteIndex {
		needles.isIncomplete = false
	}
	return omitted.readable
}

func (e *execution) checkRetainedGenerations() error {
	needles, err := e.buildCatalog()
	if err == nil {
		omitted := e.listOmissions(&needles)
		e.status.IsRecoverable = omitted.readable != 0 || omitted.photos == 0 && !omitted.hasUnreadableIndex
	}
	return err
}
