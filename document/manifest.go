// Package document defines the records that stand for a file. The body of such a record is a [Manifest].
// docs/documents.md specifies the format.
package document

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/meridian/internal/strictjson"
	"meridian.example/meridian/ledger"
)

// Kind tells how to read a record's body. It is empty for an ordinary record.
type Kind string

// The kinds of records.
const (
	// KindDocument is a file whose content travels through the ledger.
	KindDocument Kind = "document"
	// KindFileHash is a file of which the record has only a salted hash.
	KindFileHash Kind = "file_hash"
	// KindShare is a document that holds a disclosure, whose records the recipients add to their inboxes.
	KindShare Kind = "share"
	// KindChunk is a part of a content. No list has such a record.
	KindChunk Kind = "chunk"
)

// The limits, in bytes.
const (
	// MaxSize limits the content of a document.
	MaxSize = 16 << 20
	// MaxShareSize limits the disclosure of a share. It can hold the largest document.
	MaxShareSize = 24 << 20
	// MaxNameSize limits [Manifest.Name].
	MaxNameSize = 255
	// ChunkSize is the size of every part of a content but the last. With its overhead, it fills 64 entries.
	ChunkSize = 48 << 10

	// maxHashedSize is the largest integer that every JSON decoder represents exactly.
	maxHashedSize = 1<<53 - 1
)

// DefaultMediaType is that of a file with an unknown format.
const DefaultMediaType = "application/octet-stream"

// HasContent reports whether a record of this kind follows the chunks of its file.
func (k Kind) HasContent() bool { return k == KindDocument || k == KindShare }

// HasManifest reports whether the body of a record of this kind is a [Manifest].
func (k Kind) HasManifest() bool { return k.HasContent() || k == KindFileHash }

// GetMaxSize returns the largest [Manifest.Size] of a record of this kind.
func (k Kind) GetMaxSize() int64 {
	switch k {
	case KindShare:
		return MaxShareSize
	case KindFileHash:
		return maxHashedSize
	}
	return MaxSize
}

// Manifest describes a file.
type Manifest struct {
	// Name has no directory. The author chooses it, so do not use it as a path.
	Name string `json:"name"`
	// MediaType is in lower case and has no parameters, such as "application/pdf".
	MediaType string `json:"media_type"`
	Size      int64  `json:"size"`
	// SHA256 is the digest of the file. With [KindFileHash] it is zero, and SaltedSHA256 is the digest of Salt
	// followed by that digest.
	SHA256       ledger.Hash `json:"sha256,omitzero"`
	Salt         ledger.Hash `json:"salt,omitzero"`
	SaltedSHA256 ledger.Hash `json:"salted_sha256,omitzero"`
}

// ParseManifest decodes and validates the body of a record of that kind.
func ParseManifest(kind Kind, body []byte) (*Manifest, error) {
	manifest, decoder := new(Manifest), json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(manifest)
	if err == nil { // Every other decoder must read the same values.
		err = strictjson.CheckFieldNames(json.NewDecoder(bytes.NewReader(body)))
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("decode the manifest: %w", err)
	case decoder.InputOffset() != int64(len(body)) || !utf8.Valid(body):
		return nil, errors.New("manifest is not exactly one JSON object in UTF-8")
	}
	return manifest, manifest.Validate(kind)
}

// Encode returns the body of the manifest's record.
func (m *Manifest) Encode() []byte {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(m) // A Manifest always has an encoding.
	return bytes.TrimSpace(body.Bytes())
}

var mediaTypePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9!#$&^_.+-]{0,126}/[a-z0-9][a-z0-9!#$&^_.+-]{0,126}$`)

// ValidateLabels checks Name and MediaType. A name has no bidirectional control, which could disguise its extension.
func (m *Manifest) ValidateLabels() error {
	isForbidden := func(r rune) bool {
		return r == '/' || r == '\\' || unicode.IsControl(r) || r >= '\u202a' && r <= '\u202e' || r >= '\u2066' && r <= '\u2069'
	}
	switch {
	case strings.Trim(m.Name, ". ") == "" || len(m.Name) > MaxNameSize:
		return fmt.Errorf("name is %.300q, expected a file name of 1 to %d bytes", m.Name, MaxNameSize)
	case !utf8.ValidString(m.Name) || strings.ContainsFunc(m.Name, isForbidden):
		return fmt.Errorf("name %q must be UTF-8 without slashes, backslashes and control characters", m.Name)
	case !mediaTypePattern.MatchString(m.MediaType):
		return fmt.Errorf("media_type is %.300q, expected a type and a subtype such as application/pdf", m.MediaType)
	}
	return nil
}

// Validate returns an error if recipients would refuse a record of that kind with m.
func (m *Manifest) Validate(kind Kind) error {
	isSalted, zero := kind == KindFileHash, ledger.Hash{}
	switch {
	case !kind.HasManifest():
		return fmt.Errorf("a record of kind %.20q has no manifest", kind)
	case m.Size < 1 || m.Size > kind.GetMaxSize():
		return fmt.Errorf("size is %d bytes, expected 1 to %d", m.Size, kind.GetMaxSize())
	case (m.SHA256 == zero) != isSalted || (m.Salt != zero) != isSalted || (m.SaltedSHA256 != zero) != isSalted:
		return fmt.Errorf("manifest of kind %s has the wrong digests: only %s has salt and salted_sha256, and it has no sha256", kind, KindFileHash)
	}
	return m.ValidateLabels()
}

// ApplySalt replaces SHA256 by Salt and SaltedSHA256.
func (m *Manifest) ApplySalt(salt ledger.Hash) {
	m.SHA256, m.Salt, m.SaltedSHA256 = ledger.Hash{}, salt, sha256.Sum256(append(salt[:], m.SHA256[:]...))
}

// Matches reports whether m describes the file with that size and SHA-256 digest.
func (m *Manifest) Matches(size int64, digest ledger.Hash) bool {
	actual := Manifest{Name: m.Name, MediaType: m.MediaType, Size: size, SHA256: digest}
	if m.Salt != (ledger.Hash{}) {
		actual.ApplySalt(m.Salt)
	}
	return actual == *m
}

// CountChunks returns the number of parts of the content.
func (m *Manifest) CountChunks() int { return int((m.Size + ChunkSize - 1) / ChunkSize) }

// ComputeDigest reads file to its end, and returns its size and SHA-256 digest.
func ComputeDigest(file io.Reader) (size int64, digest ledger.Hash, _ error) {
	hash := sha256.New()
	size, err := io.Copy(hash, file)
	return size, ledger.Hash(hash.Sum(nil)), err
}
