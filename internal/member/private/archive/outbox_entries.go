package archive

import "meridian.example/meridian/ledger"

// VisitOutboxEntries calls visit, at least once, with the position of each entry that only the
// outbox can recognize: the public ones, and those in blocks of version 1. It skips damaged frames.
// Only the writing goroutine calls it.
func (a *Archive) VisitOutboxEntries(visit func(height uint64, index int) error) error {
	size, err := a.log.Size()
	if err != nil {
		return err
	}
	isVersion1 := false
	return a.log.visitIntactItems(min(size, a.state.LogSize), func(_ int64, value *item) error {
		switch {
		case value.Header != nil:
			var checkpoint ledger.Checkpoint
			isVersion1 = checkpoint.UnmarshalBinary(value.Header) == nil && checkpoint.Header.IsVersion1
		case value.Entry != nil && (isVersion1 || value.Entry.Link == ledger.Hash{}):
			return visit(value.Entry.Location.Height, value.Entry.Location.Index)
		case value.Record != nil && value.Record.IsPublic:
			return visit(value.Record.Cursor.Height, int(value.Record.Cursor.Index))
		}
		return nil
	})
}
