package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"meridian.example/meridian/internal/avx"
)

const labelPrefix = "meridian/v1/"

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [sha256.Size]byte

// ComputeHash returns the SHA-256 digest of "meridian/v1/"+label and parts,
// each preceded by its length as a big-endian uint64.
func ComputeHash(label string, parts ...[]byte) Hash {
	var buffer [96]byte
	avx.ClearUpperBits()
	state := sha256.New()
	state.Write(appendHashLabel(buffer[:0], label))
	for _, part := range parts {
		state.Write(binary.BigEndian.AppendUint64(buffer[:0], uint64(len(part))))
		state.Write(part)
	}
	return Hash(state.Sum(buffer[:0]))
}

// appendHashLabel and appendHashPart build the input of ComputeHash.
func appendHashLabel(input []byte, label string) []byte {
	return append(append(binary.BigEndian.AppendUint64(input, uint64(len(labelPrefix)+len(label))), labelPrefix...), label...)
}

func appendHashPart(input, part []byte) []byte {
	return append(binary.BigEndian.AppendUint64(input, uint64(len(part))), part...)
}

// ParseHash decodes 64 hexadecimal digits.
func ParseHash(text string) (Hash, error) {
	var h Hash
	if err := h.UnmarshalText([]byte(text)); err != nil {
		return Hash{}, err
	}
	return h, nil
}

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("hash", h[:], text) }

func decodeHex(kind string, destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", kind, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s %q is not hexadecimal", kind, text)
	}
	return nil
}
