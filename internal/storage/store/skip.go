package store

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// SkipTo verifies checkpoint, and makes a store of height 0 start after it. A restart keeps
// that position once a block follows it. The call may be repeated after an error.
func (s *Store) SkipTo(checkpoint *ledger.Checkpoint) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.getWriteError(); err != nil {
		return err
	}
	if s.tip.Height != 0 {
		return fmt.Errorf("the store has height %d, expected 0", s.tip.Height)
	}
	tip, err := checkpoint.Verify(s.options.Genesis)
	if err != nil {
		return fmt.Errorf("verify checkpoint: %w", err)
	}
	// No later block can be recovered without these files, so they are durable first.
	if err := cmp.Or(s.closeActiveFile(), s.writeTransitionsFiles(checkpoint.Transitions)); err != nil {
		return s.recordFailure(err)
	}
	if err := cmp.Or(s.firstMarker.storeHeight(s.directory, tip.Height+1), s.directory.Sync()); err != nil {
		return s.recordFailure(err)
	}
	s.tip, s.tipBlock = tip, &ledger.Block{Header: checkpoint.Header, Certificate: slices.Clone(checkpoint.Certificate)}
	s.firstHeight, s.segments, s.transitions = tip.Height+1, nil, slices.Clone(checkpoint.Transitions)
	s.publishContents()
	return nil
}
