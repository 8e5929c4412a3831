package subscription

// The machines of one member replicate the whole file. Its frame's sequence is the version, which counts the changes.
// A version alone does not identify a history, since a machine can run by itself. So the consecutive changes of one
// process form a branch with a random ID, and a file replaces another only if it has that one's branch at that version.

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/must"
)

// maxBranchCount bounds the file. A machine that has missed more restarts and failovers counts as diverged.
const maxBranchCount = 32

// ErrDiverged reports two files of which neither is known to descend from the other.
var ErrDiverged = errors.New("the subscriptions of two machines have different histories, as after each has run by itself")

// Revision identifies a file and all changes before it. Its zero value stands for no file.
type Revision struct {
	_                 struct{} `cbor:",toarray"`
	Version, BranchID uint64
}

type branch struct {
	ID           uint64 `json:"id"`
	FirstVersion uint64 `json:"first_version"`
}

// snapshot is the decoded file. It is immutable.
type snapshot struct {
	version       uint64
	Subscriptions table `json:"subscriptions"`
	// Branches holds the latest ones, in ascending order of FirstVersion.
	Branches []branch `json:"branches"`
}

func decodeFile(data []byte) (*snapshot, error) {
	frame, err := fileFormat.Decode(data)
	decoded := &snapshot{version: frame.Sequence}
	if err == nil {
		err = json.Unmarshal(frame.Payload, decoded)
	}
	if err == nil && (decoded.Subscriptions == nil || len(decoded.Branches) == 0) {
		err = errors.New("the file lacks its subscriptions or branches")
	}
	return decoded, err
}

func (s *snapshot) encodeFile() []byte {
	return fileFormat.Append(nil, s.version, must.Get(json.Marshal(s)))
}

// findRevision returns the ancestor with version. Its BranchID is 0 if that branch is no longer listed.
func (s *snapshot) findRevision(version uint64) Revision {
	for _, b := range slices.Backward(s.Branches) {
		if b.FirstVersion <= version {
			return Revision{Version: version, BranchID: b.ID}
		}
	}
	return Revision{Version: version}
}

func (s *snapshot) getRevision() Revision { return s.findRevision(s.version) }

// checkAncestor fails unless s is the file of ancestor, or descends from it.
func (s *snapshot) checkAncestor(ancestor Revision) error {
	if ancestor.Version > s.version || s.findRevision(ancestor.Version) != ancestor {
		return fmt.Errorf("%w: version %d is not known to descend from version %d", ErrDiverged, s.version, ancestor.Version)
	}
	return nil
}

// deriveSnapshot returns the next version. It begins a branch unless the latest is ownBranchID.
func (s *snapshot) deriveSnapshot(subscriptions table, ownBranchID uint64) *snapshot {
	next := &snapshot{version: s.version + 1, Subscriptions: subscriptions, Branches: s.Branches}
	if ownBranchID == 0 || s.getRevision().BranchID != ownBranchID {
		next.Branches = slices.Concat(s.Branches[max(0, len(s.Branches)+1-maxBranchCount):], []branch{{rand.Uint64() | 1, next.version}})
	}
	return next
}

// GetRevision returns the argument of another machine's Export and CheckIncludes.
func (s *Store) GetRevision() (Revision, error) {
	stored, err := s.getSnapshot()
	if err != nil {
		return Revision{}, err
	}
	return stored.getRevision(), nil
}

// Export returns the file if it is newer than known, and otherwise nil.
func (s *Store) Export(known Revision) ([]byte, error) {
	stored, err := s.getSnapshot()
	if err != nil || stored.version < known.Version {
		return nil, err
	}
	if err := stored.checkAncestor(known); err != nil || stored.version == known.Version {
		return nil, err
	}
	return stored.encodeFile(), nil
}

// CheckIncludes fails unless the file, or pendingFile if that is newer, has every change up to revision.
func (s *Store) CheckIncludes(revision Revision, pendingFile []byte) error {
	latest, err := s.getSnapshot()
	if err == nil && pendingFile != nil && revision.Version > latest.version {
		latest, err = decodeFile(pendingFile)
	}
	if err != nil {
		return err
	}
	return latest.checkAncestor(revision)
}

// Merge durably replaces the file by data, unless it already has that change.
func (s *Store) Merge(data []byte) error {
	merged, err := decodeFile(data)
	if err != nil {
		return fmt.Errorf("decode the subscriptions: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.loadFile(); err != nil {
		return err
	} else if merged.version <= s.stored.version {
		return s.stored.checkAncestor(merged.getRevision())
	} else if err := merged.checkAncestor(s.stored.getRevision()); err != nil {
		return err
	}
	return s.replaceFile(merged, data)
}
