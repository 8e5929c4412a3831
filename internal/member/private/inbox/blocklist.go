package inbox

// The member can refuse the records of a sender. The list states the refused heights, so a rebuilt inbox
// lacks the same records.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
)

const blocklistFileName = "blocked"

var blocklistFormat = framing.Format{Kind: 'K', Version: 1, MaxPayloadSize: 64 << 20}

// BlockedSender is a member whose records in some blocks the inbox does not keep.
type BlockedSender struct {
	_    struct{} `cbor:",toarray"`
	Name string
	// Ranges holds those blocks in ascending order. It is not empty. While the sender is blocked, the last
	// range ends at math.MaxUint64.
	Ranges []archive.Gap
	// IsPurgePending means that the archive may still have records in Ranges.
	IsPurgePending bool
}

// IsBlocked reports whether new records of the sender are refused.
func (b BlockedSender) IsBlocked() bool {
	return len(b.Ranges) > 0 && b.Ranges[len(b.Ranges)-1].LastHeight == math.MaxUint64
}

// BlockAction is a change of a BlockedSender.
type BlockAction int

// The actions.
const (
	// ActionUnblock accepts the records of later blocks.
	ActionUnblock BlockAction = iota
	// ActionBlock refuses them.
	ActionBlock
	// ActionPurge also deletes all earlier ones.
	ActionPurge
)

func (b BlockedSender) satisfies(action BlockAction) bool {
	return b.IsBlocked() == (action != ActionUnblock) && (action != ActionPurge || b.Ranges[0].FirstHeight == 1 && len(b.Ranges) == 1)
}

// apply returns b after an action that it does not satisfy. It takes effect after the block at height.
func (b BlockedSender) apply(action BlockAction, height, maxRound uint64) BlockedSender {
	switch b.Ranges = slices.Clone(b.Ranges); action {
	case ActionUnblock:
		last := &b.Ranges[len(b.Ranges)-1]
		if last.LastHeight, last.LastRound = height, maxRound; last.FirstHeight > height {
			b.Ranges = b.Ranges[:len(b.Ranges)-1]
		}
	case ActionBlock:
		b.Ranges = append(b.Ranges, archive.Gap{FirstHeight: height + 1, LastHeight: math.MaxUint64})
	case ActionPurge:
		b.Ranges, b.IsPurgePending = []archive.Gap{{FirstHeight: 1, LastHeight: math.MaxUint64}}, true
	}
	return b
}

// blocklist is shared by the scanning goroutine, which alone replaces senders, and the requests.
type blocklist struct {
	mutex sync.Mutex
	// senders is durable, by roster index. It is replaced, never modified.
	senders   map[uint32]BlockedSender
	requested map[uint32]BlockAction
	// isPurgeSuspended is set after a failed purge until the next request, so that scanning continues.
	// Only the scanning goroutine uses it.
	isPurgeSuspended bool
}

func (l *blocklist) load(directory vfs.FS) error {
	l.senders, l.requested = map[uint32]BlockedSender{}, map[uint32]BlockAction{}
	data, err := vfs.ReadFile(directory, blocklistFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	frame, decodeErr := blocklistFormat.Decode(data)
	if err := cmp.Or(err, decodeErr, codec.Unmarshal(frame.Payload, &l.senders)); err != nil {
		return fmt.Errorf("read the list of blocked senders: %w; restore the file %q, or remove it and block them again", err, blocklistFileName)
	}
	return nil
}

// GetBlockedSenders returns the senders by roster index. The caller must not modify them. It never waits for the disk.
func (s *Scanner) GetBlockedSenders() map[uint32]BlockedSender {
	s.blocklist.mutex.Lock()
	defer s.blocklist.mutex.Unlock()
	return s.blocklist.senders
}

// RequestBlockAction reports whether action is durably in effect for the member with the roster index author.
// If not, the next scan performs it. It never waits for the disk.
func (s *Scanner) RequestBlockAction(author uint32, action BlockAction) (isComplete bool) {
	s.blocklist.mutex.Lock()
	defer s.blocklist.mutex.Unlock()
	sender := s.blocklist.senders[author]
	s.blocklist.requested[author] = action
	return sender.satisfies(action) && !sender.IsPurgePending
}

// isBlocked reports whether the records of author in the block at height are refused.
func (s *Scanner) isBlocked(author uint32, height uint64) bool {
	return slices.ContainsFunc(s.GetBlockedSenders()[author].Ranges, func(blocks archive.Gap) bool { return blocks.FirstHeight <= height && height <= blocks.LastHeight })
}

// applyBlockActions stores the requested actions, and completes the purges.
func (s *Scanner) applyBlockActions() error {
	s.blocklist.mutex.Lock()
	requested := maps.Clone(s.blocklist.requested)
	clear(s.blocklist.requested) // After an error, a client that still waits requests them again.
	s.blocklist.mutex.Unlock()
	tip := s.options.Ledger.Tip()
	for author, action := range requested {
		s.blocklist.isPurgeSuspended = false
		// A pending purge would also delete the records that follow an ActionUnblock.
		if sender := s.GetBlockedSenders()[author]; !sender.satisfies(action) && !sender.IsPurgePending {
			sender.Name = tip.Configuration.Members[author].Name
			// A rebuild has yet to scan blocks whose records the member has had, or has refused.
			if err := s.storeBlockedSender(author, sender.apply(action, max(s.GetCoverage().Height, tip.Height), tip.Round)); err != nil {
				return err
			}
		}
	}
	for author, sender := range s.GetBlockedSenders() {
		if sender.IsPurgePending && !s.blocklist.isPurgeSuspended {
			sender.IsPurgePending, s.blocklist.isPurgeSuspended = false, true
			if err := s.PurgeAuthor(author, sender.Name); err != nil {
				return fmt.Errorf("purge the records of a sender: %w", err)
			}
			if err := s.storeBlockedSender(author, sender); err != nil {
				return err
			}
			s.blocklist.isPurgeSuspended = false
		}
	}
	return nil
}

func (s *Scanner) storeBlockedSender(author uint32, sender BlockedSender) error {
	senders := maps.Clone(s.GetBlockedSenders())
	if senders[author] = sender; len(sender.Ranges) == 0 {
		delete(senders, author)
	}
	if err := vfs.ReplaceFile(s.options.FS, blocklistFileName, blocklistFormat.Append(nil, 0, codec.Marshal(senders))); err != nil {
		return fmt.Errorf("store the list of blocked senders: %w", err)
	}
	s.blocklist.mutex.Lock()
	defer s.blocklist.mutex.Unlock()
	s.blocklist.senders = senders
	return nil
}
