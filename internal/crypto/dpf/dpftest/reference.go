package dpftest

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/zeebo/blake3"

	"meridian.example/meridian/internal/crypto/dpf"
)

// This file and encoding.go transcribe docs/dpf.md directly. They share no logic with
// package dpf, so that they can serve as its test oracle.

type word = [16]byte

// Evaluation is what one group computes from its share.
type Evaluation struct {
	// Table is the expansion of both parts.
	Table  []byte
	Digest [32]byte
	Tag    [16]byte
}

// Evaluate evaluates a share without any optimization. It runs no local checks;
// early and late must have the correct sizes.
func Evaluate(s dpf.Statement, early, late []byte) (result Evaluation) {
	decoded := decodeShare(s, early, late)
	d, earlyDigest := decoded.getDomain(), decoded.computeEarlyDigest()
	result.Table = d.expandKey(decoded)
	result.Digest = d.computeHash("late", earlyDigest[:], slices.Concat(listCells(decoded.lateWords[:decoded.pointCount])...))
	result.Tag = computeTag(earlyDigest, d.computeAuditVector(decoded))
	return result
}

// DecodedKey is a key with its derived fields. Pairs and Controls are indexed by projection and cell.
type DecodedKey struct {
	Salt       [32]byte
	MasterSeed [2][16]byte
	Pairs      [][][2][16]byte
	// Bit l of a control belongs to point l.
	Controls [][]uint32
}

// DecodeKey returns the key in an early part.
func DecodeKey(s dpf.Statement, early []byte) DecodedKey {
	decoded := decodeShare(s, early, make([]byte, s.Geometry.GetLateSize()))
	return decoded.getDomain().decodeKey(decoded.key)
}

// domain holds the public inputs of every hash of a submission.
type domain struct {
	ProjectionCount, CellCount, PointCapacity, PointCount uint32
	Context                                               dpf.Context
}

func (s *share) getDomain() domain {
	g := s.statement.Geometry
	return domain{uint32(g.ProjectionCount), uint32(g.CellCount), uint32(g.PointCount), uint32(s.pointCount), s.statement.Context}
}

func (s *share) computeEarlyDigest() [32]byte {
	challenge := s.getDomain().computeChallenge(s)
	return s.getDomain().computeHash("early", challenge[:], encodeValue(slices.Concat(s.auditWords...)))
}

func (d domain) computeHash(name string, parts ...[]byte) [32]byte {
	return blake3.Sum256(slices.Concat([]byte("meridian/v4/dpf/"+name+"\x00"), encodeValue(d), slices.Concat(parts...)))
}

func (d domain) computeCommitment(keyIndex int, k *key) [32]byte {
	return d.computeHash("commitment", []byte{byte(keyIndex)}, slices.Concat(k.listFields()...))
}

func (d domain) computeChallenge(s *share) [32]byte {
	return d.computeHash("challenge", encodeValue(s.commitments), slices.Concat(listCells(s.correctionWords...)...))
}

func (d domain) decodeKey(k *key) DecodedKey {
	cellCount := int(d.CellCount)
	controlsSize := int(d.PointCapacity+7) / 8 * cellCount
	decoded := DecodedKey{Salt: k.salt, MasterSeed: k.master, Pairs: slices.Clone(k.pairs)}
	for projection, firstSeeds := range k.firstSeeds {
		if k.pairs[projection] != nil {
			decoded.Controls = append(decoded.Controls, joinPlanes(k.controls[projection], cellCount, dpf.MaxPointCount))
			continue
		}
		var stream bytes.Buffer
		for segment := 0; stream.Len() < controlsSize+32*cellCount; segment++ {
			counter := encodeIndices(segment, projection)
			cell := expandPair(k.master, counter[:])
			stream.Write(cell[:])
		}
		decoded.Controls = append(decoded.Controls, joinPlanes(stream.Next(controlsSize), cellCount, int(d.PointCount)))
		pairs := make([][2]word, cellCount)
		for cellIndex := range pairs {
			if firstSeeds == nil {
				pairs[cellIndex] = [2]word{word(stream.Next(16)), word(stream.Next(16))}
			} else {
				pairs[cellIndex] = [2]word{firstSeeds[cellIndex], word(stream.Next(16))}
				xorInto(pairs[cellIndex][1][:], firstSeeds[cellIndex][:])
			}
		}
		decoded.Pairs[projection] = pairs
	}
	return decoded
}

// joinPlanes returns the low bitCount control bits of each cell.
func joinPlanes(planes []byte, cellCount, bitCount int) []uint32 {
	controls := make([]uint32, cellCount)
	for index, control := range planes {
		controls[index%cellCount] |= uint32(control) << (index / cellCount * 8) & (1<<bitCount - 1)
	}
	return controls
}

// expandPair returns the XOR of the keystreams of two seeds.
func expandPair(pair [2]word, counter []byte) (cell dpf.Cell) {
	for _, seed := range pair {
		cipher.NewCTR(createCipher(seed[:]), counter).XORKeyStream(cell[:], cell[:])
	}
	return cell
}

func encodeIndices(index, projectionIndex int) (encoded word) {
	binary.LittleEndian.PutUint32(encoded[0:], uint32(index))
	binary.LittleEndian.PutUint32(encoded[4:], uint32(projectionIndex))
	return encoded
}

func (d domain) expandKey(s *share) (table []byte) {
	k := d.decodeKey(s.key)
	for projection, pairs := range k.Pairs {
		counter := d.computeHash("counter", []byte{byte(projection)})
		counter[15] = 0
		for cellIndex, pair := range pairs {
			cell := expandPair(pair, counter[:16])
			for _, words := range [][]dpf.Cell{s.correctionWords[projection], s.lateWords} {
				for point := range words {
					if k.Controls[projection][cellIndex]>>point&1 != 0 {
						xorInto(cell[:], words[point][:])
					}
				}
			}
			table = append(table, cell[:]...)
		}
	}
	return table
}

func (d domain) computeAuditVector(s *share) (vector []word) {
	challenge, k := d.computeChallenge(s), d.decodeKey(s.key)
	for projection, pairs := range k.Pairs {
		for cellIndex, pair := range pairs {
			element := hashPair(challenge, projection, cellIndex, pair)
			for point, auditWord := range s.auditWords[projection] {
				if k.Controls[projection][cellIndex]>>point&1 != 0 {
					xorInto(element[:], auditWord[:])
				}
			}
			vector = append(vector, element)
		}
	}
	return vector
}

func encodeValue(value any) []byte {
	encoded, err := binary.Append(nil, binary.BigEndian, value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// hashPair returns the XOR of the audit hashes of two seeds.
func hashPair(challenge [32]byte, projectionIndex, cellIndex int, pair [2]word) (sum word) {
	var output word
	input := encodeIndices(cellIndex, projectionIndex)
	xorInto(input[:], challenge[:16])
	input[15] |= 0x80
	for _, seed := range pair {
		createCipher(seed[:]).Encrypt(output[:], input[:])
		xorInto(sum[:], output[:])
	}
	return sum
}

// computeTag evaluates the audit polynomial by Horner's rule.
func computeTag(digest [32]byte, auditVector []word) (tag word) {
	var key word
	createCipher(digest[:]).Encrypt(key[:], key[:])
	for _, element := range auditVector {
		xorInto(tag[:], element[:])
		tag = multiplyElements(tag, key)
	}
	return multiplyElements(tag, key)
}

// multiplyElements multiplies in GF(2^128) as NIST SP 800-38D, section 6.3, defines it.
func multiplyElements(x, y word) (product word) {
	high, low := binary.BigEndian.Uint64(y[:]), binary.BigEndian.Uint64(y[8:])
	var productHigh, productLow uint64
	for bit := range 128 {
		if x[bit/8]<<(bit%8)&0x80 != 0 {
			productHigh, productLow = productHigh^high, productLow^low
		}
		high, low = high>>1^(low&1)*(0xe1<<56), low>>1|high<<63
	}
	binary.BigEndian.PutUint64(product[:], productHigh)
	binary.BigEndian.PutUint64(product[8:], productLow)
	return product
}

func xorInto(destination, source []byte) {
	subtle.XORBytes(destination, destination, source)
}

func createCipher(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err)
	}
	return block
}
