package writer

// FindUndecidedAbsence returns the first block of the absence that may include height, if workers have
// reported another node with this key in it or still can. Otherwise it returns 0.
func (w *Writer) FindUndecidedAbsence(height uint64) (firstHeight uint64) {
	s := w.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if firstHeight, hadOtherNode := w.FindAbsence(height); hadOtherNode {
		return firstHeight
	}
	// The next view can open a gap above decidedHeight.
	decidedHeight := max(s.coverage.barrierHeight.Load(), s.exclusiveHeight)
	if gaps := s.coverage.getStored().Gaps; len(gaps) > 0 && gaps[len(gaps)-1].LastHeight == 0 {
		decidedHeight = max(gaps[len(gaps)-1].FirstHeight, 1) - 1
	}
	if height <= decidedHeight {
		return 0
	}
	return decidedHeight + 1
}
