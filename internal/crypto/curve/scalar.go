package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"fmt"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/must"
)

// ComputeHash returns SHA-512 over "meridian/v1/"+label and parts, each
// preceded by its length as a big-endian uint64.
func ComputeHash(label string, parts ...[]byte) [sha512.Size]byte {
	const labelPrefix = "meridian/v1/"
	var buffer [sha512.Size]byte
	state := sha512.New()
	prefix := binary.BigEndian.AppendUint64(buffer[:0], uint64(len(labelPrefix)+len(label)))
	state.Write(append(append(prefix, labelPrefix...), label...))
	for _, part := range parts {
		state.Write(binary.BigEndian.AppendUint64(buffer[:0], uint64(len(part))))
		state.Write(part)
	}
	return [sha512.Size]byte(state.Sum(buffer[:0]))
}

// HashToScalar reduces ComputeHash(label, parts...) to a scalar.
func HashToScalar(label string, parts ...[]byte) *edwards25519.Scalar {
	digest := ComputeHash(label, parts...)
	return ReduceScalar(digest[:])
}

// ReduceScalar converts a little-endian integer of at most 64 bytes to a scalar.
func ReduceScalar(integer []byte) *edwards25519.Scalar {
	var wide [2 * ScalarSize]byte
	copy(wide[:len(integer)], integer)
	return must.Get(edwards25519.NewScalar().SetUniformBytes(wide[:]))
}

// AppendScalars appends ScalarSize bytes for each scalar.
func AppendScalars(output []byte, scalars ...*edwards25519.Scalar) []byte {
	for _, scalar := range scalars {
		output = append(output, scalar.Bytes()...)
	}
	return output
}

// DecodeScalars sets scalars from the first len(scalars)*ScalarSize bytes of
// encoded. It accepts only canonical encodings.
func DecodeScalars(encoded []byte, scalars ...*edwards25519.Scalar) error {
	for index, scalar := range scalars {
		if _, err := scalar.SetCanonicalBytes(encoded[index*ScalarSize:][:ScalarSize]); err != nil {
			return fmt.Errorf("non-canonical scalar at index %d", index)
		}
	}
	return nil
}
