package selection

import (
	"crypto/sha256"
	"encoding/binary"
)

const labelSize = 16

// Salt is public and unique to one garbling. It prevents a search for the
// labels of many garblings at once.
type Salt [16]byte

// label stands for one value of one wire. The two labels of a wire differ by
// the garbling's offset, and therefore in their permutation bit.
type label struct{ low, high uint64 }

func decodeLabel(encoded []byte) label {
	return label{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
}

func appendLabel(output []byte, l label) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, l.low), l.high)
}

func (l label) getPermutationBit() byte { return byte(l.low & 1) }

func (l label) xor(other label) label { return label{l.low ^ other.low, l.high ^ other.high} }

// xorIf returns l XOR other if bit is 1, and l if it is 0, in constant time.
func (l label) xorIf(bit byte, other label) label {
	mask := -uint64(bit)
	return label{l.low ^ other.low&mask, l.high ^ other.high&mask}
}

// hashDomain separates the hashes that belong to the same wire.
type hashDomain byte

const (
	garblerHalfDomain hashDomain = iota
	evaluatorHalfDomain
	commitmentDomain
)

// computeHash takes one compression of SHA-256, which is modelled as a random oracle.
func (s *Salt) computeHash(domain hashDomain, w wire, l label) [sha256.Size]byte {
	var buffer [len(s) + 1 + 4 + labelSize]byte
	input := append(append(buffer[:0], s[:]...), byte(domain))
	return sha256.Sum256(appendLabel(binary.LittleEndian.AppendUint32(input, uint32(w)), l))
}

func (s *Salt) hashLabel(domain hashDomain, w wire, l label) label {
	digest := s.computeHash(domain, w, l)
	return decodeLabel(digest[:])
}

// encodeOutput returns the permutation bit of each label, then the digest of all labels.
func (s *Salt) encodeOutput(labels []label) []byte {
	output := make([]byte, len(labels), len(labels)+sha256.Size)
	input := append(make([]byte, 0, len(s)+labelSize*len(labels)), s[:]...)
	for index, l := range labels {
		output[index], input = l.getPermutationBit(), appendLabel(input, l)
	}
	digest := sha256.Sum256(input)
	return append(output, digest[:]...)
}
