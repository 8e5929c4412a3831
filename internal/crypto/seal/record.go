package seal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/ledger"
)

const (
	// MaxSubjectSize limits Fields.Subject, in bytes.
	MaxSubjectSize = 256
	// maxFieldsSize limits the encoded Fields of a record.
	maxFieldsSize = 1024
)

// Fields are sealed and signed with a record's body, and are part of its ID. Their encoding omits
// zero values, so a new field changes no existing ID.
type Fields struct {
	// Subject names what the record is about, such as a container.
	Subject string `cbor:"1,keyasint,omitzero"`
	// Acknowledges and Corrects are the IDs of other records, or zero.
	Acknowledges ledger.Hash `cbor:"2,keyasint,omitzero"`
	Corrects     ledger.Hash `cbor:"3,keyasint,omitzero"`
	// HandsTo, unless empty, names the member to which the author hands the subject over.
	HandsTo string `cbor:"4,keyasint,omitzero"`
	// Kind is empty unless the body is the manifest or a chunk of a file.
	Kind document.Kind `cbor:"5,keyasint,omitzero"`
}

// Validate returns an error if recipients would refuse a record with f.
func (f Fields) Validate() error {
	return cmp.Or(validateText("subject", f.Subject, MaxSubjectSize), validateText("receiver of the hand-over", f.HandsTo, ledger.MaxNameSize))
}

func validateText(name, text string, maxSize int) error {
	switch {
	case len(text) > maxSize:
		return fmt.Errorf("%s has %d bytes, expected at most %d", name, len(text), maxSize)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) || strings.TrimSpace(text) != text:
		return fmt.Errorf("%s %q must be UTF-8 without control characters and without white space at either end", name, text)
	}
	return nil
}

// encode returns nil for the zero value.
func (f Fields) encode() []byte {
	if f == (Fields{}) {
		return nil
	}
	return codec.Marshal(f)
}

// decodeFields accepts only a result of Fields.encode.
func decodeFields(encoded []byte) (fields Fields, _ error) {
	if len(encoded) == 0 {
		return fields, nil
	}
	if err := codec.Unmarshal(encoded, &fields); err != nil {
		return fields, err
	}
	if !bytes.Equal(fields.encode(), encoded) {
		return fields, errors.New("encoding of the fields is not canonical")
	}
	return fields, fields.Validate()
}

// Record is the plaintext of one request.
type Record struct {
	Tag RequestTag
	// Salt hides the author and the body in the ID, and a disclosure reveals it. Zero means Tag.
	Salt   IDSalt
	Fields Fields
	Body   []byte
	// Group, unless 0, lets consecutive records with this value share one compressed stream. The size
	// of a stream shows how similar its records are, so they should come from one source.
	Group uint64
	// IsPartial means that another pack will bring the record to further recipients. Only the author
	// can read it, and its archive does not list such a copy.
	IsPartial bool
}

// DeriveSalt returns the salt for a member that has rotated its keys. A tag survives a rotation and
// this salt does not, so a retired key file cannot compute later IDs.
func DeriveSalt(entrySecret [32]byte, tag RequestTag) IDSalt {
	mac := computeMAC(entrySecret[:], "seal/3/id-salt", tag[:])
	return IDSalt(mac[:])
}

// GetSalt returns the salt of the record's ID.
func (r Record) GetSalt() IDSalt { return cmp.Or(r.Salt, IDSalt(r.Tag)) }

// ComputeID returns the ID that the record has in every pack of author.
func (r Record) ComputeID(ledgerID ledger.Hash, author uint32) ledger.Hash {
	return ledger.ComputePackedID(r.computeLeaf(ledgerID, author))
}

// ComputeRequestID is equal for all repetitions of the request, even if their salts or fields differ.
func (r Record) ComputeRequestID(author uint32) ledger.Hash {
	return ComputeRequestID(author, r.Tag, r.Body)
}

func (r Record) computeLeaf(ledgerID ledger.Hash, author uint32) ledger.Hash {
	digest := ComputeRequestID(author, RequestTag(r.GetSalt()), r.Body)
	if fields := r.Fields.encode(); fields != nil {
		digest = ledger.ComputeHash("seal/3/fields", digest[:], fields)
	}
	return ledger.ComputeHash("seal/pack-leaf", ledgerID[:], digest[:])
}

// Validate returns an error if recipients would refuse the record.
func (r Record) Validate() error {
	return cmp.Or(validateBodySize(len(r.Body)), r.Fields.Validate(), r.validateKind())
}
