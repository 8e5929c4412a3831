// Package disclosure proves the author, time and body of sealed records to a third party
// who holds only the ledger's genesis file. docs/records.md specifies the format.
//
// A member's node writes the file, and the third party checks it:
//
//	checkpoint, err := disclosure.Verify(genesis, file, func(record disclosure.Record) error {
//		fmt.Println(record.Author, record.Time, len(record.Body))
//		return nil
//	})
//
// To exclude forgeries by retired server keys, pass the result of
// [ledger.Genesis.WithTrustedCheckpoint].
package disclosure

import (
	"io"
	"regexp"
	"time"

	"meridian.example/meridian/document"
	"meridian.example/meridian/ledger"
)

// FormatVersion is the value of a file's field "disclosure".
const FormatVersion = 1

// Fields are sealed and signed with a record's body.
type Fields struct {
	// Subject names what the record is about, such as a container.
	Subject string `json:"subject,omitzero"`
	// Acknowledges and Corrects are the IDs of other records, or zero. Ignore a correction unless both
	// records have one author.
	Acknowledges ledger.Hash `json:"acknowledges,omitzero"`
	Corrects     ledger.Hash `json:"corrects,omitzero"`
	// HandsTo, unless empty, names the member to which the author hands the subject over.
	HandsTo string `json:"hands_to,omitzero"`
	// Kind is empty unless the body is the manifest of a file, which [Record.GetManifest] decodes.
	Kind document.Kind `json:"kind,omitzero"`
}

// Record is what a disclosure proves about one record.
type Record struct {
	ID ledger.Hash `json:"id"`
	// Author is the name of the member whose key signed the record.
	Author string `json:"author"`
	// IsAuthorKeyRetired reports that the signing key had been replaced or revoked when the
	// record was saved. Only a record of the first release can be valid in spite of that, and
	// whoever held the key can have written it.
	IsAuthorKeyRetired bool `json:"is_author_key_retired"`
	// Height, Round and Time are those of a block by which the author had committed to the body. A
	// node discloses the block that completed the record, but any block with an entry of its pack
	// verifies. No field proves that a recipient has received the record.
	Height uint64    `json:"height"`
	Round  uint64    `json:"round"`
	Time   time.Time `json:"time"`
	Fields
	Body []byte `json:"body"`
	// Content is nil unless the file has the content of a document. It is valid during the visit, and proved
	// once it has returned [io.EOF].
	Content io.Reader `json:"-"`
	// IsCommitmentOnly is set for a packed record, whose body the listed entries do not show. It may
	// have been saved after that block, or never. [Verify] sets it.
	IsCommitmentOnly bool `json:"-"`
	// Certification names the configuration whose keys certified that block. [Verify] sets it.
	Certification ledger.Certification `json:"-"`
}

// Message is the evidence for a single record, or for some records of one pack.
type Message struct {
	// Version is [ledger.PackVersion], or 0 for the formats of earlier releases.
	Version int     `json:"version,omitempty"`
	Records []Claim `json:"records"`
	// Inclusion lists one entry of a pack. Of a single record, or a pack of version 1, it lists
	// all entries in the order in which they were sealed.
	ledger.Inclusion
	// Keys[i] is a 16-byte key that decrypts the signature of Entries[i]. In version 3, the data key follows
	// it for a single record. The keys of a pack do not decrypt its records.
	Keys [][]byte `json:"keys"`
	// Transitions are the blocks with a change up to the last header that no earlier message
	// of the file lists.
	Transitions []*ledger.Block `json:"transitions,omitempty"`
	// OmittedTransitionCount more of them precede those, and come from the verifier's trusted checkpoint.
	OmittedTransitionCount int `json:"omitted_transition_count,omitempty"`
}

// Claim is an unverified Record. RequestTag and Pack are set only for a packed record.
type Claim struct {
	Record
	// RequestTag is the 16-byte salt of Pack.Leaf.
	RequestTag []byte            `json:"request_tag,omitempty"`
	Pack       *ledger.PackProof `json:"pack,omitempty"`
	// HasContent means that the chunks of a document follow the message. [Writer] sets it.
	HasContent bool `json:"has_content,omitzero"`
}

var versionField = regexp.MustCompile(`[{,]\s*"disclosure"\s*:`)

// IsDisclosure tells a disclosure from the ledger's other documents by the start of the file.
func IsDisclosure(prefix []byte) bool { return versionField.Match(prefix[:min(len(prefix), 4096)]) }
