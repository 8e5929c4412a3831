package ledgertest

import (
	"crypto/ed25519"
	"fmt"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// DeriveEntryKey returns the one-time key of NewEntry(payload).
func DeriveEntryKey(payload string) ed25519.PrivateKey {
	seed := ledger.ComputeHash("test-entry", []byte(payload))
	return ed25519.NewKeyFromSeed(seed[:])
}

// NewEntry returns an entry whose one-time key derives from payload.
func NewEntry(payload string) ledger.Entry {
	return ledger.Entry{PublicKey: ledger.GetPublicKey(DeriveEntryKey(payload)), Payload: []byte(payload)}
}

// NewEntries returns count entries with the payloads "LABEL/INDEX", padded with
// spaces to payloadSize bytes.
func NewEntries(label string, count, payloadSize int) (entries []ledger.Entry) {
	for index := range count {
		entries = append(entries, NewEntry(fmt.Sprintf("%-*s", payloadSize, fmt.Sprintf("%s/%d", label, index))))
	}
	return entries
}

// CertifyDigest returns a certificate by the first majority of every group of c.
func (f *Fixture) CertifyDigest(c *ledger.Configuration, digest ledger.Hash) (certificate ledger.Certificate) {
	for groupIndex, group := range c.Groups {
		for index, replica := range group.Replicas[:group.MajoritySize()] {
			certificate = append(certificate, ledger.ReplicaSignature{
				Replica:   ledger.ServerID{Group: uint8(groupIndex), Index: uint8(index)},
				Signature: ledger.Sign(f.GetSigningKey(replica.PublicKey), digest),
			})
		}
	}
	return certificate
}

// SignChange bases change on c, adds the signatures of c's operators and returns it.
func (f *Fixture) SignChange(c *ledger.Configuration, change *ledger.Change) *ledger.Change {
	change.BaseHash = c.Hash()
	for index, group := range c.Groups {
		change.Signatures[index] = ledger.Sign(f.GetSigningKey(group.OperatorKey), change.SigningDigest())
	}
	return change
}

// BuildBlock returns the successor of tip for round, without a certificate.
// change is nil or signed.
func BuildBlock(tip ledger.Tip, round uint64, entries []ledger.Entry, change *ledger.Change) *ledger.Block {
	current, next := tip.Configuration, tip.Configuration
	if change != nil {
		next = must.Get(current.Apply(change, round))
	}
	block := &ledger.Block{Entries: entries, Change: change}
	block.Header = ledger.Header{
		Height:                tip.Height + 1,
		Round:                 round,
		PreviousHash:          tip.Hash,
		EntriesRoot:           ledger.ComputeEntriesRoot(block.Summarize().EntryIDs),
		EntryCount:            uint32(len(entries)),
		ParticipantCount:      uint32(current.CountActiveMembers()),
		ConfigurationHash:     current.Hash(),
		NextConfigurationHash: next.Hash(),
		ChangeHash:            change.Hash(),
	}
	block.Header.NamedRounds = 1<<admission.GetWindow(next.Parameters.RoundDuration) - 1
	block.Header.SetRate(uint32(current.Parameters.WriteCount) * ledger.RateOne)
	return block
}

// Chain is a growing sequence of certified blocks.
type Chain struct {
	*Fixture
	Tip ledger.Tip
	// Blocks[i] has height i+1, and Tips[i] is the position after it.
	Blocks []*ledger.Block
	Tips   []ledger.Tip
	// Version1Height is the last height whose header has format version 1.
	Version1Height uint64
	// Version2Height is the last height whose header has at most format version 2.
	Version2Height uint64
}

// NewChain returns an empty chain.
func (f *Fixture) NewChain() *Chain { return &Chain{Fixture: f, Tip: f.Genesis.Tip()} }

// AppendBlock appends a block of entries for the next round.
func (c *Chain) AppendBlock(entries ...ledger.Entry) *ledger.Block {
	return c.CommitBlock(BuildBlock(c.Tip, c.Tip.Round+1, entries, nil))
}

// AppendChange signs change and appends a block with it for the next round.
func (c *Chain) AppendChange(change *ledger.Change, entries ...ledger.Entry) *ledger.Block {
	return c.CommitBlock(BuildBlock(c.Tip, c.Tip.Round+1, entries, c.SignChange(c.Tip.Configuration, change)))
}

// CommitBlock certifies and appends a result of BuildBlock, whose header the
// caller may have edited.
func (c *Chain) CommitBlock(block *ledger.Block) *ledger.Block {
	if block.Header.Height <= c.Version1Height {
		block.Header.IsVersion1, block.Header.Rate, block.Header.NamedRounds = true, 0, 0
	} else if block.Header.Height <= c.Version2Height {
		block.Header.IsVersion2, block.Header.Gap, block.Header.NamedRounds = true, 0, 0
	}
	block.Certificate = c.CertifyDigest(c.Tip.Configuration, block.Header.Hash())
	c.Tip = must.Get(c.Tip.Extend(block))
	c.Blocks, c.Tips = append(c.Blocks, block), append(c.Tips, c.Tip)
	return block
}

// GetTransitions returns the blocks with a change up to height, without entries.
func (c *Chain) GetTransitions(height uint64) (transitions []*ledger.Block) {
	for _, block := range c.Blocks[:height] {
		if block.Change != nil {
			transitions = append(transitions, block.StripEntries())
		}
	}
	return transitions
}

// GetCheckpoint returns the checkpoint of the block at height.
func (c *Chain) GetCheckpoint(height uint64) *ledger.Checkpoint {
	block := c.Blocks[height-1]
	return &ledger.Checkpoint{Transitions: c.GetTransitions(height), Header: block.Header, Certificate: block.Certificate}
}

// GetReceipt returns the receipt of an entry.
func (c *Chain) GetReceipt(height uint64, index int) *ledger.Receipt {
	return must.Get(ledger.NewReceipt(c.Tip.LedgerID, c.GetTransitions(c.Tip.Height), c.Blocks[height-1], index))
}
