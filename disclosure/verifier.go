package disclosure

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// verifier checks the messages of one file, in order.
type verifier struct {
	genesis  *ledger.Genesis
	ledgerID ledger.Hash
	history  *ledger.History
	// ownHistory is nil unless the verifier has the chain's transitions, and ignores those of the file.
	ownHistory *ledger.History
	// checkpoint and lastEntry locate the latest message.
	checkpoint ledger.Checkpoint
	lastEntry  ledger.IncludedEntry
}

func newVerifier(genesis *ledger.Genesis) *verifier {
	return &verifier{genesis: genesis, ledgerID: genesis.LedgerID(), history: ledger.NewHistory(genesis)}
}

func (v *verifier) verifyMessage(m *Message) error {
	if count := len(m.Entries); count > seal.MaxPackEntryCount || len(m.Keys) != count || len(m.Records) == 0 {
		return fmt.Errorf("it has %d entries, %d keys and %d records, expected at most %d entries, a key for each, and a record",
			count, len(m.Keys), len(m.Records), seal.MaxPackEntryCount)
	}
	if len(m.Headers) == 0 {
		return errors.New("it has no headers")
	}
	if err := v.verifyPosition(m); err != nil {
		return err
	}
	switch m.Version {
	case 0:
		return v.verifyReleasedMessage(m)
	case ledger.PackVersion:
		return v.verifyPack(m)
	}
	return fmt.Errorf("it has version %d, expected none or %d", m.Version, ledger.PackVersion)
}

// verifyPack checks the records of a message of version 3.
func (v *verifier) verifyPack(m *Message) error {
	const keySize = len(seal.Key{})
	reader, isSingleRecord := seal.Reader{LedgerID: v.ledgerID, Members: v.history.GetConfiguration().Members}, m.Records[0].Pack == nil
	var author uint32
	var entries []ledger.Entry
	var dataKeys []seal.Key
	for index, key := range m.Keys {
		switch {
		case isSingleRecord && len(key) == 2*keySize:
			entries, dataKeys = append(entries, m.Entries[index].Entry), append(dataKeys, seal.Key(key[keySize:]))
		case isSingleRecord || len(key) != keySize:
			return fmt.Errorf("key %d has %d bytes, expected %d for a pack and %d for a single record", index, len(key), keySize, 2*keySize)
		}
		signer, _, isSigned := reader.VerifyAuthor(m.Entries[index].Entry, seal.Key(key))
		if !isSigned || index > 0 && signer != author {
			return fmt.Errorf("entry %d is not signed with the key that its author had in block %d", index, v.checkpoint.Header.Height)
		}
		author = signer
	}
	if err := v.verifyAuthorAndTime(m, reader.Members[author].Name, false); err != nil {
		return err
	}
	if !isSingleRecord {
		return v.verifyPackedRecords(m, author)
	}
	pack, err := seal.OpenDisclosedPack(v.ledgerID, author, entries, dataKeys)
	if err != nil {
		return err
	}
	return verifySingleRecord(m, pack.Records)
}

// verifyReleasedMessage checks the records of a message in the format of an earlier release.
func (v *verifier) verifyReleasedMessage(m *Message) error {
	fragments := make([]*seal.Fragment, len(m.Entries))
	for index, key := range m.Keys {
		if len(key) == len(seal.Key{}) {
			fragments[index] = seal.OpenEntryLayer(v.ledgerID, m.Entries[index].Entry, seal.Key(key))
		}
	}
	sealed, err := seal.Opener{LedgerID: v.ledgerID}.AssembleMessage(fragments)
	if err != nil {
		return err
	}
	author, isKeyRetired, err := sealed.VerifyAuthor(v.history, v.checkpoint.Transitions, &v.checkpoint.Header)
	if err != nil {
		return err
	}
	if err := v.verifyAuthorAndTime(m, author, isKeyRetired); err != nil {
		return err
	}
	if sealed.IsPack() {
		return v.verifyPackedRecords(m, sealed.Author)
	}
	records, _, err := sealed.DecodeRecords()
	if err != nil {
		return err
	}
	return verifySingleRecord(m, records)
}

// verifyPosition checks that the entries are saved, and leaves history at the
// configuration that certified the last of them.
func (v *verifier) verifyPosition(m *Message) error {
	advanceHistory := v.applyListedTransitions
	if v.ownHistory != nil {
		advanceHistory = v.rewindOwnHistory
	}
	if err := advanceHistory(m); err != nil {
		return err
	}
	if err := v.history.VerifyInclusion(&m.Inclusion); err != nil {
		return err
	}
	entry := m.GetLastEntry()
	if entry.ComparePosition(v.lastEntry) <= 0 {
		return errors.New("it is repeated or out of ledger order")
	}
	v.lastEntry = entry
	return nil
}

// applyListedTransitions sets checkpoint and history for m.
func (v *verifier) applyListedTransitions(m *Message) error {
	header, previous := m.GetLastHeader(), &v.checkpoint.Header
	omitted, err := v.genesis.GetTrustedTransitions(len(v.checkpoint.Transitions), m.OmittedTransitionCount)
	if err != nil {
		return err
	}
	m.Transitions = slices.Concat(omitted, m.Transitions)
	// A change at or below the previous message's block is one that this block's chain lacks.
	hasEarlierChange := slices.ContainsFunc(m.Transitions, func(block *ledger.Block) bool { return block != nil && block.Header.Height <= previous.Height })
	if hasEarlierChange || header.Header.Height == previous.Height && header.Header != *previous {
		return fmt.Errorf("its block and block %d of the previous message are not in one chain", previous.Height)
	}
	v.checkpoint = ledger.Checkpoint{Transitions: append(v.checkpoint.Transitions, m.Transitions...), Header: header.Header, Certificate: header.Certificate}
	return v.applyTransitions()
}

// applyTransitions advances history to the configuration that certified the checkpoint.
func (v *verifier) applyTransitions() error {
	header := &v.checkpoint.Header
	unapplied := v.checkpoint.Transitions[v.history.GetConfiguration().Sequence:]
	if header.HasChange() {
		// The block's own change is the last transition, and takes effect after its entries.
		if _, err := v.checkpoint.Verify(v.genesis); err != nil {
			return err
		}
		unapplied = unapplied[:max(0, len(unapplied)-1)]
	}
	if err := v.history.ApplyTransitions(unapplied...); err != nil {
		return err
	}
	if header.ConfigurationHash != v.history.GetConfiguration().Hash() {
		return fmt.Errorf("its transitions do not lead to the configuration of block %d", header.Height)
	}
	return nil
}

func (v *verifier) verifyAuthorAndTime(m *Message, author string, isKeyRetired bool) error {
	header, instant := &v.checkpoint.Header, v.checkpoint.GetTime(v.genesis).Format(time.RFC3339Nano)
	for _, claim := range m.Records {
		switch claimedInstant := claim.Time.Format(time.RFC3339Nano); {
		case claim.Author != author || claim.IsAuthorKeyRetired != isKeyRetired:
			return fmt.Errorf("record %s has author %.80q and is_author_key_retired %t, but the signature gives %q and %t",
				claim.ID, claim.Author, claim.IsAuthorKeyRetired, author, isKeyRetired)
		case claim.Height != header.Height || claim.Round != header.Round || claimedInstant != instant:
			return fmt.Errorf("record %s has height %d, round %d and time %s, but its block has %d, %d and %s",
				claim.ID, claim.Height, claim.Round, claimedInstant, header.Height, header.Round, instant)
		}
	}
	return nil
}

func verifySingleRecord(m *Message, records []seal.OpenedRecord) error {
	switch claim := m.Records[0]; {
	case len(records) != 1:
		return fmt.Errorf("its entries hold %d records, expected a single one", len(records))
	case len(m.Records) > 1 || claim.Pack != nil || claim.RequestTag != nil:
		return errors.New("its entries hold a single record, not a pack")
	case claim.ID != records[0].ID || !bytes.Equal(claim.Body, records[0].Body) || seal.Fields(claim.Fields) != records[0].Fields:
		return fmt.Errorf("id or body of record %s differs from what its entries hold", claim.ID)
	}
	return nil
}

func (v *verifier) verifyPackedRecords(m *Message, author uint32) error {
	for index, claim := range m.Records {
		switch {
		case claim.Pack == nil || claim.Pack.Version != m.Version || len(claim.RequestTag) != len(seal.IDSalt{}):
			return fmt.Errorf("packed record %s lacks a valid pack or request_tag", claim.ID)
		case index > 0 && claim.Pack.Index <= m.Records[index-1].Pack.Index:
			return fmt.Errorf("record %s is repeated or out of order", claim.ID)
		case claim.ID != ledger.ComputePackedID(claim.Pack.Leaf) || claim.ID != claim.convertRecord().ComputeID(v.ledgerID, author):
			return fmt.Errorf("id or body of record %s differs from what its leaf commits to", claim.ID)
		}
		if err := cmp.Or(claim.convertRecord().Validate(), claim.Pack.Verify(v.ledgerID, m.Entries)); err != nil {
			return fmt.Errorf("record %s: %w", claim.ID, err)
		}
	}
	return nil
}

// convertRecord takes a claim with a request tag of the right size.
func (c *Claim) convertRecord() seal.Record {
	return seal.Record{Salt: seal.IDSalt(c.RequestTag), Fields: seal.Fields(c.Fields), Body: c.Body}
}
