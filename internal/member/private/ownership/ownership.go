// Package ownership finds out whether an outbox or an inbox of format version 1, which names
// no owner, is another member's. A sealed record in an outbox names its author, and one in an
// inbox opens only with a recipient's key. Public entries and pruned blocks show nothing.
package ownership

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Checker checks the subdirectories of one data directory. It is not safe for concurrent use.
type Checker struct {
	Genesis *ledger.Genesis
	Keyring *config.Keyring
	// authorName caches the result of a search that costs one X25519 operation per member.
	authorName string
}

// CheckContents is a datadir.Owner.CheckContents.
func (c *Checker) CheckContents(name string, directory vfs.FS, blocks *store.Store) error {
	switch name {
	case datadir.OutboxName:
		return c.checkOutbox(directory, blocks)
	case datadir.InboxName:
		return c.checkInbox(directory, blocks)
	}
	return nil
}

// listMembers returns every version of every member, and the name of the keyring's, or "".
func (c *Checker) listMembers(blocks *store.Store) (members []ledger.Member, ownName string) {
	members = slices.Clone(c.Genesis.Configuration.Members)
	for _, block := range blocks.GetTransitions(blocks.Tip().Height) {
		members = append(append(members, block.Change.Admit...), block.Change.Rotate...)
	}
	for _, member := range members {
		if slices.ContainsFunc(c.Keyring.SigningKeys, func(key ed25519.PrivateKey) bool { return ledger.GetPublicKey(key) == member.PublicKey }) {
			ownName = member.Name
		}
	}
	return members, ownName
}

func newOwnerError(ownName, evidence string) error {
	if ownName == "" {
		return fmt.Errorf("%w: %s", datadir.ErrUnknownOwner, evidence)
	}
	return fmt.Errorf("%w: %s, but the key file is that of %s; correct data_dir or the key file", datadir.ErrWrongOwner, evidence, ownName)
}

func (c *Checker) checkOutbox(directory vfs.FS, blocks *store.Store) (err error) {
	members, ownName := c.listMembers(blocks)
	isBehind := false
	if c.authorName == "" {
		err = outbox.VisitVersion1Records(directory, c.Genesis.LedgerID(), func(request *outbox.Request) bool {
			c.authorName = findAuthorName(readEntries(request, blocks), members, blocks.Tip())
			isBehind = isBehind || slices.ContainsFunc(request.Entries, func(entry outbox.Entry) bool { return entry.Location.Height > blocks.Tip().Height })
			return c.authorName == ""
		})
	}
	if err != nil {
		return fmt.Errorf("read the outbox: %w", err)
	}
	if c.authorName == "" && isBehind {
		return inbox.ErrLedgerBehind
	}
	if c.authorName == "" || c.authorName == ownName {
		return nil
	}
	return newOwnerError(ownName, "its outbox has a record that "+c.authorName+" wrote")
}

// readEntries returns nil if a payload is neither in request nor in a readable block.
func readEntries(request *outbox.Request, blocks *store.Store) (entries []seal.Entry) {
	for _, stored := range gate.All(request.Entries) {
		entry := seal.Entry{KeySeed: stored.KeySeed}
		location := stored.Location
		if len(stored.Payload) > 0 {
			entry.PublicKey, entry.Payload = ledger.GetPublicKey(ed25519.NewKeyFromSeed(stored.KeySeed[:])), stored.Payload
		} else if block, err := blocks.ReadBlock(location.Height); err == nil && location.Index < len(block.Entries) {
			entry.Entry = block.Entries[location.Index]
		} else {
			return nil
		}
		entries = append(entries, entry)
	}
	return entries
}

// findAuthorName returns "" unless entries are a record that is sealed to one of members.
func findAuthorName(entries []seal.Entry, members []ledger.Member, tip ledger.Tip) string {
	if len(entries) == 0 {
		return ""
	}
	for _, member := range gate.All(members) {
		if seal.OpenWithKeySeed(tip.LedgerID, entries[0], member.SealKey) == nil {
			continue
		}
		var fragments []*seal.Fragment
		for _, entry := range gate.All(entries) {
			fragments = append(fragments, seal.OpenWithKeySeed(tip.LedgerID, entry, member.SealKey))
		}
		opener := seal.Opener{LedgerID: tip.LedgerID, Yield: gate.Wait}
		if message, err := opener.AssembleMessage(fragments); err == nil && int(message.Author) < len(tip.Configuration.Members) {
			return tip.Configuration.Members[message.Author].Name
		}
	}
	return ""
}

func (c *Checker) checkInbox(directory vfs.FS, blocks *store.Store) error {
	entry, err := inbox.ReadLatestVersion1Entry(directory, blocks)
	opener := seal.Opener{LedgerID: c.Genesis.LedgerID(), Yield: gate.Wait}
	if entry == nil || opener.OpenEntries(c.Keyring.SealKeys, []ledger.Entry{*entry})[0] != nil {
		return err
	}
	members, ownName := c.listMembers(blocks)
	for _, member := range members {
		isSealKey := func(key *ecdh.PrivateKey) bool { return ledger.PublicKey(key.PublicKey().Bytes()) == member.SealKey }
		if member.Name == ownName && !slices.ContainsFunc(c.Keyring.SealKeys, isSealKey) {
			return nil // The record may be sealed to a key that this member has lost.
		}
	}
	return newOwnerError(ownName, "its inbox has a record that is sealed to another member")
}
