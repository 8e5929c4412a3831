package inbox

import (
	"context"
	"errors"

	"meridian.example/meridian/internal/member/private/archive"
)

// inferOutboxGap reports a loss of the outbox that a commit file of format version 2 could not record,
// and that its conversion to version 3 did not look for.
// The time of the loss is unknown, so the gap has all scanned blocks.
func (s *Scanner) inferOutboxGap(coverage *archive.Coverage) error {
	if box := s.options.Outbox; box == nil || box.HasRecord == nil || s.isOutboxVerified || !s.HasReleasedCommit() {
		return nil
	}
	isLost, err := s.hasRecordWithoutSubmission()
	s.isOutboxVerified = !isLost && err == nil
	if isLost {
		gap := archive.Gap{FirstHeight: 1, LastHeight: coverage.Height}
		coverage.Gaps[archive.GapOutbox].Extend(gap)
		if s.mayLackVersion1Queue(1) || s.isReleaseUnknown(1) {
			coverage.Gaps[archive.GapOutboxVersion1].Extend(gap)
		}
	}
	return err
}

// hasRecordWithoutSubmission is also true if the log is damaged and no rebuild repeats the comparison.
func (s *Scanner) hasRecordWithoutSubmission() (bool, error) {
	for record, err := range s.Search(context.Background(), archive.Query{}) {
		if errors.Is(err, archive.ErrDamaged) && s.GetDamage() != nil && !s.canRebuild(s.GetCoverage(), s.getPrunedHeight()) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		if isKnown, err := s.options.Outbox.HasRecord(record.ID); !isKnown {
			return err == nil, err
		}
	}
	return false, nil
}
