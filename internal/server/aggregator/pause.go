package aggregator

// DropLists voids the rounds that have not been audited. Its owner calls it when a pause begins, so that
// the pause leaves no backlog of old rounds. Workers send no list twice to one aggregator.
func (a *Aggregator) DropLists() {
	for _, r := range a.rounds {
		if r.audit == nil {
			clear(r.lists)
			delete(r.bundles, a.Self)
		}
	}
}
