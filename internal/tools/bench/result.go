package bench

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

const (
	resultFileSuffix = ".members.json"
	sampleFileSuffix = ".server.jsonl"
)

// result is the record of a range of members. Results of one run merge by
// concatenation. All offsets count from StartTime.
type result struct {
	Version     int            `json:"version"`
	LedgerID    ledger.Hash    `json:"ledger_id"`
	StartTime   time.Time      `json:"start_time"`
	Members     []memberRecord `json:"members"`
	Submissions []entryOutcome `json:"submissions"`
	Ledgers     []ledgerCopy   `json:"ledgers"`
	Traces      []memberTrace  `json:"traces,omitempty"`
	// CPUSeconds is the sum over the processes during the load, and
	// MaxResidentBytes the largest peak of one process.
	CPUSeconds       float64 `json:"cpu_seconds"`
	MaxResidentBytes int64   `json:"max_resident_bytes"`
}

func newResult(setup *Setup, startTime time.Time, memberCount int) *result {
	return &result{Version: formatVersion, LedgerID: setup.Genesis.LedgerID(), StartTime: startTime, Members: make([]memberRecord, memberCount)}
}

// memberRecord is a member's final tip and its traffic during the load.
type memberRecord struct {
	Index          int         `json:"index"`
	Height         uint64      `json:"height"`
	Hash           ledger.Hash `json:"hash"`
	IsOverdue      bool        `json:"is_late,omitempty"` // not writable at StartTime
	SentRoundCount uint64      `json:"sent_rounds"`
	UploadBytes    uint64      `json:"upload_bytes"`
	DownloadBytes  uint64      `json:"download_bytes"`
	// WorkerChangeCount is the sum over the three groups.
	WorkerChangeCount int            `json:"worker_changes,omitempty"`
	BlockArrivals     []blockArrival `json:"block_arrivals,omitempty"`
	// The remaining fields are those of a real member. CPUSeconds covers the load, and ResidentBytes is from its end.
	CPUSeconds    float64          `json:"cpu_seconds,omitempty"`
	ResidentBytes int64            `json:"resident_bytes,omitempty"`
	Inbox         []receivedRecord `json:"inbox,omitempty"`
	// IsInboxLagging means that Inbox may end below Height.
	IsInboxLagging bool `json:"is_inbox_lagging,omitempty"`
}

type receivedRecord struct {
	ID       ledger.Hash   `json:"id"`
	Author   string        `json:"author"`
	BodyHash ledger.Hash   `json:"body_hash"`
	Height   uint64        `json:"height"`
	Offset   time.Duration `json:"offset_ns"`
}

// entryOutcome is what an author's node answered about one scheduled entry.
type entryOutcome struct {
	Index      int         `json:"index"`
	IsRejected bool        `json:"is_rejected,omitempty"` // the outbox was full
	ID         ledger.Hash `json:"id"`
	// AcceptedOffset is when the node answered the submission.
	AcceptedOffset time.Duration `json:"accepted_offset_ns,omitempty"`
	// Position is zero unless the node reported the entry as saved, at SavedOffset.
	Position    position      `json:"position"`
	SavedOffset time.Duration `json:"saved_offset_ns"`
	// QueuedOffset is set if the node still reported the entry as pending at the end of the run.
	QueuedOffset time.Duration `json:"queued_offset_ns,omitempty"`
	Attempts     int           `json:"attempts"`
	Collisions   int           `json:"collisions"`
	// EntryIDs are the entries that hold a saved sealed record. A batch status omits them for a record in a pack.
	EntryIDs []ledger.Hash `json:"entry_ids,omitempty"`
}

func (o *entryOutcome) isSaved() bool  { return o.Position.Height > 0 }
func (o *entryOutcome) isQueued() bool { return o.QueuedOffset > 0 }

type position struct {
	Height uint64 `json:"height"`
	Index  int    `json:"index"`
}

func (p position) isBefore(other position) bool {
	return p.Height < other.Height || p.Height == other.Height && p.Index < other.Index
}

// ledgerCopy is a checker member's whole chain, read back from its disk.
type ledgerCopy struct {
	Member int `json:"member,omitempty"`
	// Blocks[i] has height i+1.
	Blocks []blockRecord `json:"blocks"`
	// FinalHeight is the last block of the run. Members leave after it.
	FinalHeight uint64 `json:"final_height"`
}

type blockRecord struct {
	Round            uint64      `json:"round"`
	Hash             ledger.Hash `json:"hash"`
	ParticipantCount int         `json:"participant_count"`
	// AdmittedWrites is the allowance multiplied by the write probability.
	AdmittedWrites float64       `json:"admitted_writes"`
	ArrivalOffset  time.Duration `json:"arrival_offset_ns"`
	Entries        []entryRecord `json:"entries"`
	// SkippedRounds are the rounds since the previous block that the ledger did not use.
	SkippedRounds []uint64 `json:"skipped_rounds,omitempty"`
}

type entryRecord struct {
	ID          ledger.Hash `json:"id"`
	PayloadHash ledger.Hash `json:"payload_hash"`
}

// mergeResultFiles reads and concatenates the results of one run.
func mergeResultFiles(paths []string, ledgerID ledger.Hash) (*result, error) {
	if len(paths) == 0 {
		return nil, fmt.Errorf("found no *%s file", resultFileSuffix)
	}
	merged := &result{Version: formatVersion, LedgerID: ledgerID}
	for index, path := range paths {
		var part result
		if err := devnet.ReadJSON(path, &part); err != nil {
			return nil, err
		}
		if err := checkVersion(part.Version); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if index == 0 {
			merged.StartTime = part.StartTime
		}
		if part.LedgerID != ledgerID || !part.StartTime.Equal(merged.StartTime) {
			return nil, fmt.Errorf("%s belongs to another run: ledger_id is %s and start_time %s, expected %s and %s",
				path, part.LedgerID, part.StartTime, ledgerID, merged.StartTime)
		}
		merged.Members = append(merged.Members, part.Members...)
		merged.Submissions = append(merged.Submissions, part.Submissions...)
		merged.Ledgers = append(merged.Ledgers, part.Ledgers...)
		merged.Traces = append(merged.Traces, part.Traces...)
		merged.CPUSeconds += part.CPUSeconds
		merged.MaxResidentBytes = max(merged.MaxResidentBytes, part.MaxResidentBytes)
	}
	return merged, nil
}

// findFiles returns the distinct files at or below roots whose names end in suffix.
func findFiles(roots []string, suffix string) (paths []string, err error) {
	for _, root := range roots {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, suffix) {
				paths = append(paths, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}
