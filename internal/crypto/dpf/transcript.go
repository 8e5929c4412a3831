package dpf

import (
	"encoding/binary"

	"github.com/zeebo/blake3"
)

// Each label ends in a zero byte, so that none is a prefix of another.
const (
	generatorLabel  = "meridian/v1/dpf/generator\x00"
	counterLabel    = "meridian/v1/dpf/counter\x00"
	commitmentLabel = "meridian/v1/dpf/commitment\x00"
	challengeLabel  = "meridian/v1/dpf/challenge\x00"
	digestLabel     = "meridian/v1/dpf/digest\x00"
)

// computeHash returns BLAKE3 of label, g, c and parts. The label and the
// geometry determine the size of every part, so the encoding is injective.
func computeHash(label string, g Geometry, c *Context, parts ...[]byte) (sum [hashSize]byte) {
	prefix := append(make([]byte, 0, 128), label...)
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(g.ProjectionCount))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(g.CellCount))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(g.PointCount))
	prefix = append(prefix, c.LedgerID[:]...)
	prefix = append(prefix, c.ConfigurationHash[:]...)
	prefix = binary.BigEndian.AppendUint64(prefix, c.Round)
	prefix = binary.BigEndian.AppendUint32(prefix, c.Member)
	hash := blake3.New()
	_, _ = hash.Write(prefix) // Write never fails.
	for _, part := range parts {
		_, _ = hash.Write(part)
	}
	hash.Sum(sum[:0])
	return sum
}

// computeCounter returns the initial AES-CTR counter block of a projection. Its
// last byte is zero, so only that byte varies within a cell.
func computeCounter(g Geometry, c *Context, projection int) (counter [blockSize]byte) {
	sum := computeHash(counterLabel, g, c, []byte{byte(projection)})
	copy(counter[:blockSize-1], sum[:])
	return counter
}

// computeCommitment binds the fields that differ between the groups.
func computeCommitment(c *Context, s *shareView) [hashSize]byte {
	return computeHash(commitmentLabel, s.geometry, c, s.header, s.salt, s.pairs, s.controls)
}

// computeChallenge binds everything that determines the three groups' tables.
func computeChallenge(c *Context, s *shareView) [hashSize]byte {
	return computeHash(challengeLabel, s.geometry, c, s.header[pointCountOffset:], s.commitments, s.correctionWords)
}

// computeDigest binds the whole submission.
func computeDigest(c *Context, s *shareView, challenge *[hashSize]byte) [hashSize]byte {
	return computeHash(digestLabel, s.geometry, c, challenge[:], s.auditWords)
}
