package seal

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// ErrRetiredKey reports a message whose signing key was replaced or revoked before it was saved.
var ErrRetiredKey = errors.New("its signing key was replaced or revoked before it was saved")

// upgradeBlockCount is the number of blocks after a rotation in a block of version 1 in which the
// old key still counts. journal/retired-member-keys.md gives the reason.
const upgradeBlockCount = 1000

// VerifyAuthor returns the name of the member that signed m, which the block of header completed.
// history is at the configuration that certified that block, and transitions are the chain's
// blocks with a change, at least those below it. With ErrRetiredKey, name is the owner of that key.
func (m *Message) VerifyAuthor(history *ledger.History, transitions []*ledger.Block, header *ledger.Header) (name string, isKeyRetired bool, err error) {
	name, isKeyRetired, isSigned := history.FindSigner(m.Author, m.isSignedBy)
	if !isSigned {
		return "", false, fmt.Errorf("no key of the member with index %d signed it", m.Author)
	}
	if isKeyRetired && !AcceptsRetiredKey(name, transitions, header) {
		return name, true, fmt.Errorf("it names the author %q, but %w in block %d", name, ErrRetiredKey, header.Height)
	}
	return name, isKeyRetired, nil
}

// AcceptsRetiredKey reports whether a retired key of the member name can author a record in the
// block of header. That holds only for records of the first release, which sent a queued record
// with the signature that it got at submission: in its own blocks, and across the upgrade.
func AcceptsRetiredKey(name string, transitions []*ledger.Block, header *ledger.Header) bool {
	if header.IsVersion1 {
		return true
	}
	for _, block := range slices.Backward(transitions) {
		switch {
		case block.Header.Height >= header.Height:
		case slices.Contains(block.Change.Revoke, name):
			return false
		case slices.ContainsFunc(block.Change.Rotate, func(member ledger.Member) bool { return member.Name == name }):
			return block.Header.IsVersion1 && header.Height <= block.Header.Height+upgradeBlockCount
		}
	}
	return false
}
