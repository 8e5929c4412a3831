package client

import (
	"time"

	"meridian.example/meridian/ledger"
)

// AuthorshipRequest is the body of POST /v1/entries/{id}/authorship.
type AuthorshipRequest struct {
	// Statement is text that the proof signs, such as a verifier's challenge.
	Statement string `json:"statement"`
}

// ReceiptList has the receipts of all entries of a record, in record order.
type ReceiptList struct {
	Receipts []*ledger.Receipt `json:"receipts"`
}

// Entry is an entry of a block.
type Entry struct {
	ID ledger.Hash `json:"id"`
	// Index is the entry's position among all entries of its block.
	Index     int              `json:"index"`
	PublicKey ledger.PublicKey `json:"public_key"`
	Payload   []byte           `json:"payload"`
}

// ReplicaSignature is one signature of a block's certificate.
type ReplicaSignature struct {
	Group     int              `json:"group"`
	Replica   int              `json:"replica"`
	Signature ledger.Signature `json:"signature"`
}

// Block is a block that the node has verified.
type Block struct {
	Height uint64 `json:"height"`
	Round  uint64 `json:"round"`
	// Time is the start of the round by ledger time.
	Time             time.Time   `json:"time"`
	Hash             ledger.Hash `json:"hash"`
	PreviousHash     ledger.Hash `json:"previous_hash"`
	ParticipantCount int         `json:"participant_count"`
	// Table is the name of the round's [ledger.TableState].
	Table string `json:"table"`
	// EntryCount includes the entries that [BlockQuery.IsReadableOnly] omits.
	EntryCount  int                `json:"entry_count"`
	Entries     []Entry            `json:"entries"`
	Certificate []ReplicaSignature `json:"certificate"`
}

// BlockPage is a sequence of consecutive blocks in ascending order.
type BlockPage struct {
	Blocks []Block `json:"blocks"`
	// NextHeight is the height at which the following page starts.
	NextHeight uint64 `json:"next_height"`
}

// Member is a member of the ledger.
type Member struct {
	Name      string `json:"name"`
	IsRevoked bool   `json:"is_revoked"`
	// IsPending means admitted and not yet activated: it receives records, but cannot write.
	IsPending bool `json:"is_pending"`
}

// MemberList is the roster in force, in order of admission.
type MemberList struct {
	Members []Member `json:"members"`
}
