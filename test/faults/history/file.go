package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

const formatVersion = 1

// line is the stored form of an Event. Only the first block of a Writer with a
// given EntriesHash carries the entries.
type line struct {
	Version int `json:"version"`
	Event
	EntriesHash ledger.Hash `json:"entries_hash,omitzero"`
}

var processStartTime = time.Now()

// GetTime returns Unix nanoseconds that are monotonic within the process.
func GetTime() int64 { return processStartTime.UnixNano() + int64(time.Since(processStartTime)) }

// Writer appends to a history file without buffering, so that the file survives
// the death of the process. It is safe for concurrent use.
type Writer struct {
	mutex          sync.Mutex
	file           *os.File
	writtenEntries map[ledger.Hash]bool
	failure        error
}

// OpenWriter creates the file at path or resumes it after its last complete
// line. It also returns the events that the file already holds.
func OpenWriter(path string) (*Writer, []Event, error) {
	events, size, err := readCompleteLines(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, nil, err
	}
	if err := file.Truncate(int64(size)); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return &Writer{file: file, writtenEntries: map[ledger.Hash]bool{}}, events, nil
}

// Append writes event, with the current time as its EndTime and as its default
// StartTime. Close reports a failure.
func (w *Writer) Append(event Event) {
	stored := line{Version: formatVersion, Event: event}
	var entriesErr error
	if event.Block != nil && len(event.Block.Entries) > 0 {
		var encoding []byte
		encoding, entriesErr = json.Marshal(event.Block.Entries)
		stored.EntriesHash = HashBody(encoding)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failure != nil {
		return
	}
	if stored.EndTime = GetTime(); stored.StartTime == 0 {
		stored.StartTime = stored.EndTime
	}
	if w.writtenEntries[stored.EntriesHash] {
		block := *event.Block
		block.Entries, stored.Block = nil, &block
	} else if stored.EntriesHash != (ledger.Hash{}) {
		w.writtenEntries[stored.EntriesHash] = true
	}
	w.failure = errors.Join(entriesErr, json.NewEncoder(w.file).Encode(stored))
}

// Close closes the file and returns the first failure of Append, if any.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.failure, w.file.Close())
}

// ReadFiles concatenates history files. It ignores an unterminated last line.
func ReadFiles(paths ...string) (all []Event, err error) {
	for _, path := range paths {
		events, _, err := readCompleteLines(path)
		if err != nil {
			return nil, err
		}
		all = append(all, events...)
	}
	return all, nil
}

func readCompleteLines(path string) (events []Event, size int, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, 0, err
	}
	size = bytes.LastIndexByte(data, '\n') + 1
	entries := map[ledger.Hash][]client.Entry{}
	for text := range bytes.Lines(data[:size]) {
		var stored line
		if err := json.Unmarshal(text, &stored); err != nil {
			return nil, 0, fmt.Errorf("%s line %d: %w", path, len(events)+1, err)
		}
		if stored.Version != formatVersion || !stored.isWellFormed() {
			return nil, 0, fmt.Errorf("%s line %d is not a version %d event of kind %q", path, len(events)+1, formatVersion, stored.Kind)
		}
		if block := stored.Block; block != nil && len(block.Entries) > 0 {
			entries[stored.EntriesHash] = block.Entries
		} else if block != nil {
			block.Entries = entries[stored.EntriesHash]
		}
		events = append(events, stored.Event)
	}
	return events, size, nil
}

func (e *Event) isWellFormed() bool {
	switch e.Kind {
	case KindRequest:
		return e.Request != nil
	case KindStatus:
		return e.Status != nil
	case KindBlock:
		return e.Block != nil
	case KindTip, KindReplicaTip:
		return e.Tip != nil
	case KindReceipt:
		return e.Receipt != nil
	case KindCheckpoint:
		return e.Checkpoint != nil
	case KindListing:
		return e.Query != nil
	case KindDisclosure:
		return len(e.Records) == 1
	case KindResponse, KindInbox, KindAbsentBlock, KindLedgerLoss, KindOutboxLoss, KindUpgrade, KindNoFault, KindQuorumLoss, KindEjection, KindFault, KindFailure, KindFinal:
		return true
	}
	return false
}
