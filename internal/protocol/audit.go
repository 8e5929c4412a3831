package protocol

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// AuditItemSize is the encoded size of an AuditItem.
const AuditItemSize = 4 + 32 + 16

// AuditItem is one group's audit message for a share that passed its local
// checks. A share that failed them has no item, and so never a tag.
type AuditItem struct {
	Member uint32
	Digest [32]byte
	Tag    [16]byte
	// IsMuted is that of the SubmissionHeader. It is encoded as mutedBit of Member.
	IsMuted bool
}

const mutedBit = 1 << 31

// AuditList is a worker's signed statement of the shares that it holds for a round.
type AuditList struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// ConfigurationSequence tells a list that crossed a change from a forged one.
	ConfigurationSequence uint64
	// Worker is the index of the signer in its group.
	Worker uint8
	// Keys identifies the session keys that every listed submission names.
	Keys attempt.Digest
	// WitnessedHeight is the highest verified tip of a listed member.
	WitnessedHeight uint64
	// Request is the pace that this worker needs.
	Request admission.Request
	// PendingMembers are connected and await their activation. They are only displayed.
	PendingMembers []uint32
	// Items are encoded AuditItem values in strictly increasing member order.
	Items     []byte
	Signature ledger.Signature
}

// AuditBundle is the audit lists of one group in strictly increasing worker order.
type AuditBundle struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Key is the sender's for Round.
	Key   attempt.SessionKey
	Lists []AuditList
}

// AppendItem adds item at the end of the list.
func (l *AuditList) AppendItem(item AuditItem) {
	if item.IsMuted {
		item.Member |= mutedBit
	}
	l.Items = binary.BigEndian.AppendUint32(l.Items, item.Member)
	l.Items = append(append(l.Items, item.Digest[:]...), item.Tag[:]...)
}

// CountItems returns the number of items in the list.
func (l *AuditList) CountItems() int { return len(l.Items) / AuditItemSize }

// GetItem returns the item at index.
func (l *AuditList) GetItem(index int) AuditItem {
	item := l.Items[index*AuditItemSize:]
	member := binary.BigEndian.Uint32(item)
	return AuditItem{Member: member &^ mutedBit, Digest: [32]byte(item[4:]), Tag: [16]byte(item[36:]), IsMuted: member&mutedBit != 0}
}

// ComputeHash returns the digest that the worker signs. It binds the list to the
// one aggregator that may use it.
func (l *AuditList) ComputeHash(ledgerID ledger.Hash, configuration *ledger.Configuration, aggregator ledger.ServerID) ledger.Hash {
	configurationHash := configuration.Hash()
	position := binary.BigEndian.AppendUint64([]byte{aggregator.Group, aggregator.Index, l.Worker}, l.Round)
	position = append(binary.BigEndian.AppendUint64(position, l.WitnessedHeight), uint8(l.Request.Gap), l.Request.LeadRounds)
	for _, member := range l.PendingMembers {
		position = binary.BigEndian.AppendUint32(position, member)
	}
	return ledger.ComputeHash("audit-list", ledgerID[:], configurationHash[:], position, l.Keys[:], l.Items)
}

// Verify checks the list's structure, and that a worker of aggregator's group
// signed it for aggregator.
func (l *AuditList) Verify(ledgerID ledger.Hash, configuration *ledger.Configuration, aggregator ledger.ServerID) error {
	worker, ok := configuration.GetServer(ledger.ServerID{Group: aggregator.Group, Index: l.Worker})
	if !ok {
		return fmt.Errorf("audit list names worker %d, which group %d does not have", l.Worker, aggregator.Group)
	}
	if len(l.Items)%AuditItemSize != 0 {
		return fmt.Errorf("audit list of %s has %d bytes of items, expected a multiple of %d", worker.Name, len(l.Items), AuditItemSize)
	}
	previousMember := int64(-1)
	for index := range l.CountItems() {
		member := int64(l.GetItem(index).Member)
		if member <= previousMember || member >= int64(len(configuration.Members)) || !configuration.Members[member].IsActive() {
			return fmt.Errorf("audit list of %s has member %d, which is out of order or not in the roster", worker.Name, member)
		}
		previousMember = member
	}
	if !worker.PublicKey.Verify(l.ComputeHash(ledgerID, configuration, aggregator), l.Signature) {
		return fmt.Errorf("audit list of %s for round %d has an invalid signature", worker.Name, l.Round)
	}
	return nil
}

// Verify checks every list of the bundle that aggregator sent.
func (b *AuditBundle) Verify(ledgerID ledger.Hash, configuration *ledger.Configuration, aggregator ledger.ServerID) error {
	for index := range b.Lists {
		list := &b.Lists[index]
		if list.Round != b.Round || index > 0 && list.Worker <= b.Lists[index-1].Worker {
			return fmt.Errorf("audit bundle for round %d has a list of worker %d for round %d at index %d", b.Round, list.Worker, list.Round, index)
		}
	}
	errs := make([]error, len(b.Lists))
	parallel.ForEach(len(errs), func(index int) { errs[index] = b.Lists[index].Verify(ledgerID, configuration, aggregator) })
	return cmp.Or(errs...)
}
