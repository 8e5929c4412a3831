package inbox

// A rebuilt archive cannot find a loss of the outbox again, so the outbox's directory has a copy of the report.

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
)

var reportedLossFormat = framing.Format{Kind: 'L', Version: 1, MaxPayloadSize: 128}

// reportedLoss is the part of archive.Coverage that concerns a lost outbox.
type reportedLoss struct {
	_                struct{} `cbor:",toarray"`
	Gap, Version1Gap archive.Gap
	Height           uint64
}

func getReportedLoss(coverage archive.Coverage) reportedLoss {
	return reportedLoss{Gap: coverage.Gaps[archive.GapOutbox], Version1Gap: coverage.Gaps[archive.GapOutboxVersion1], Height: coverage.OutboxLossHeight}
}

// restoreReportedLoss gives coverage the copy's report, unless it has its own.
func (s *Scanner) restoreReportedLoss(coverage *archive.Coverage) {
	box := s.options.Outbox
	if !s.isSent || box == nil || box.Directory == nil {
		return
	}
	if s.lossCopy == nil {
		data, err := vfs.ReadFile(box.Directory, datadir.ReportedLossName)
		s.lossCopy = new(reportedLoss)
		if frame, decodeErr := reportedLossFormat.Decode(data); !errors.Is(err, fs.ErrNotExist) && (decodeErr != nil || codec.Unmarshal(frame.Payload, s.lossCopy) != nil) {
			// An unreadable copy still shows a loss.
			tip := s.options.Ledger.Tip()
			*s.lossCopy = reportedLoss{Gap: archive.Gap{FirstHeight: 1, LastHeight: max(tip.Height, 1), LastRound: tip.Round}, Height: 1}
		}
	}
	if gaps := &coverage.Gaps; gaps[archive.GapOutbox].LastHeight == 0 && s.lossCopy.Gap.LastHeight > 0 {
		gaps[archive.GapOutbox], gaps[archive.GapOutboxVersion1], coverage.OutboxLossHeight = s.lossCopy.Gap, s.lossCopy.Version1Gap, s.lossCopy.Height
	}
}

// copyReportedLoss follows restoreReportedLoss. The zero value of loss removes the copy.
func (s *Scanner) copyReportedLoss(loss reportedLoss) error {
	if s.lossCopy == nil || *s.lossCopy == loss {
		return nil
	}
	directory := s.options.Outbox.Directory
	names, err := directory.List()
	switch {
	case err != nil:
	case loss.Gap.LastHeight == 0:
		err = cmp.Or(vfs.IgnoreNotExist(directory.Remove(datadir.ReportedLossName)), directory.Sync())
	case !slices.Contains(names, "log"): // An unused outbox has no files, which is evidence enough.
		return nil
	default:
		err = vfs.ReplaceFile(directory, datadir.ReportedLossName, reportedLossFormat.Append(nil, 0, codec.Marshal(loss)))
	}
	if err == nil {
		*s.lossCopy = loss
	}
	return err
}
