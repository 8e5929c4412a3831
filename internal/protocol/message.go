package protocol

import (
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/ledger"
)

// Message is one message between servers. Exactly one field is set. The fields
// from KeyAnnouncement to Height are in the order in which a round uses them.
type Message struct {
	Heartbeat       *Heartbeat               `cbor:"1,keyasint,omitzero"`
	KeyAnnouncement *KeyAnnouncement         `cbor:"24,keyasint,omitzero"`
	AuditList       *AuditList               `cbor:"2,keyasint,omitzero"`
	AuditBundle     *AuditBundle             `cbor:"3,keyasint,omitzero"`
	Verdict         *Verdict                 `cbor:"4,keyasint,omitzero"`
	CountSum        *CountSum                `cbor:"20,keyasint,omitzero"`
	SessionStep     *SessionStep             `cbor:"21,keyasint,omitzero"`
	WorkerTable     *WorkerTable             `cbor:"5,keyasint,omitzero"`
	TableRequest    *TableRequest            `cbor:"25,keyasint,omitzero"`
	Endorsement     *Endorsement             `cbor:"7,keyasint,omitzero"`
	Height          *HeightMessage           `cbor:"8,keyasint,omitzero"`
	RecoveryRequest *RecoveryRequest         `cbor:"9,keyasint,omitzero"`
	RecoveryReply   *consensus.RecoveryReply `cbor:"10,keyasint,omitzero"`
	Change          *ledger.Change           `cbor:"11,keyasint,omitzero"`
	// Block is a certified block for a stand-alone worker.
	Block *ledger.Block `cbor:"12,keyasint,omitzero"`
	// BlockHeader stands for Block if the sender has sent that block's EncryptedEntries and EntryKeys. It has no EntryIDs.
	BlockHeader *ledger.Summary `cbor:"26,keyasint,omitzero"`
	// EncryptedEntries and EntryKeys go from a replica to the workers that it supplies.
	EncryptedEntries *EncryptedEntries `cbor:"13,keyasint,omitzero"`
	EntryKeys        *EntryKeys        `cbor:"14,keyasint,omitzero"`
}

// SendFunc queues message for each of the recipients, which may include the
// sender. Delivery is not guaranteed and never happens during the call.
type SendFunc func(message *Message, recipients ...ledger.ServerID)
