package dpftest

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/zeebo/blake3"

	"meridian.example/meridian/internal/crypto/dpf"
)

// This file transcribes docs/dpf.md directly. It shares no logic with package dpf,
// so that it can serve as its test oracle.

type word = [16]byte

type share struct {
	version, group, pointCount [1]byte
	commitments                [dpf.GroupCount][32]byte
	salt                       [32]byte
	projections                []projection
}

type projection struct {
	auditWords      []word
	correctionWords []dpf.Cell
	pairs           [][2]word
	controls        []byte
}

// scheme holds the public parameters of one submission.
type scheme struct {
	geometry dpf.Geometry
	context  dpf.Context
}

// Evaluate returns the table, digest and tag of a share, computed without any
// optimization. It runs no local checks; encoded must have g.ShareSize() bytes.
func Evaluate(g dpf.Geometry, c dpf.Context, encoded []byte) (table []byte, digest [32]byte, tag [16]byte) {
	s := scheme{g, c}
	decoded := s.decodeShare(encoded)
	challenge := s.computeChallenge(decoded)
	digestParts := [][]byte{challenge[:]}
	var auditVector []word
	for index, p := range decoded.projections {
		counter := s.computeHash("counter", []byte{byte(index)})
		counter[15] = 0
		for cellIndex, pair := range p.pairs {
			var cell dpf.Cell
			for _, seed := range pair {
				cipher.NewCTR(createCipher(seed[:]), counter[:16]).XORKeyStream(cell[:], cell[:])
			}
			element := hashPair(challenge, index, cellIndex, pair)
			for point := range g.PointCount {
				if p.controls[cellIndex]>>point&1 != 0 {
					xorInto(cell[:], p.correctionWords[point][:])
					xorInto(element[:], p.auditWords[point][:])
				}
			}
			table, auditVector = append(table, cell[:]...), append(auditVector, element)
		}
		digestParts = append(digestParts, p.listAuditWords()...)
	}
	digest = s.computeHash("digest", digestParts...)
	return table, digest, computeTag(digest, auditVector)
}

func (p projection) listAuditWords() (fields [][]byte) {
	for point := range p.auditWords {
		fields = append(fields, p.auditWords[point][:])
	}
	return fields
}

func (p projection) listCorrectionWords() (fields [][]byte) {
	for point := range p.correctionWords {
		fields = append(fields, p.correctionWords[point][:])
	}
	return fields
}

func (p projection) listSeeds() (fields [][]byte) {
	for cellIndex := range p.pairs {
		fields = append(fields, p.pairs[cellIndex][0][:], p.pairs[cellIndex][1][:])
	}
	return fields
}

func (p projection) listControls() [][]byte {
	return [][]byte{p.controls}
}

// appendFields appends each kind of field for all projections in turn.
func (s *share) appendFields(fields [][]byte, kinds ...func(projection) [][]byte) [][]byte {
	for _, listFields := range kinds {
		for _, p := range s.projections {
			fields = append(fields, listFields(p)...)
		}
	}
	return fields
}

func (s *share) listHeader() [][]byte {
	return [][]byte{s.version[:], s.group[:], s.pointCount[:]}
}

func (s *share) appendCommitments(fields [][]byte) [][]byte {
	return append(fields, s.commitments[0][:], s.commitments[1][:], s.commitments[2][:])
}

func (s *share) appendPrivateFields(fields [][]byte) [][]byte {
	return s.appendFields(append(fields, s.salt[:]), projection.listSeeds, projection.listControls)
}

// listFields returns the storage of every field in encoding order.
func (s *share) listFields() [][]byte {
	fields := s.appendCommitments(s.listHeader())
	return s.appendPrivateFields(s.appendFields(fields, projection.listAuditWords, projection.listCorrectionWords))
}

func (s scheme) decodeShare(encoded []byte) *share {
	decoded := &share{}
	for range s.geometry.ProjectionCount {
		decoded.projections = append(decoded.projections, projection{
			auditWords:      make([]word, s.geometry.PointCount),
			correctionWords: make([]dpf.Cell, s.geometry.PointCount),
			pairs:           make([][2]word, s.geometry.CellCount),
			controls:        make([]byte, s.geometry.CellCount),
		})
	}
	for _, field := range decoded.listFields() {
		copy(field, encoded)
		encoded = encoded[len(field):]
	}
	return decoded
}

func (s scheme) computeHash(name string, parts ...[]byte) [32]byte {
	g := s.geometry
	input, err := binary.Append([]byte("meridian/v1/dpf/"+name+"\x00"), binary.BigEndian, struct {
		Dimensions [3]uint32
		Context    dpf.Context
	}{[3]uint32{uint32(g.ProjectionCount), uint32(g.CellCount), uint32(g.PointCount)}, s.context})
	if err != nil {
		panic(err)
	}
	return blake3.Sum256(append(input, slices.Concat(parts...)...))
}

func (s scheme) computeCommitment(decoded *share) [32]byte {
	return s.computeHash("commitment", decoded.appendPrivateFields(decoded.listHeader())...)
}

func (s scheme) computeChallenge(decoded *share) [32]byte {
	parts := decoded.appendCommitments([][]byte{decoded.pointCount[:]})
	return s.computeHash("challenge", decoded.appendFields(parts, projection.listCorrectionWords)...)
}

// hashPair returns the XOR of the audit hashes of two seeds.
func hashPair(challenge [32]byte, projectionIndex, cellIndex int, pair [2]word) (sum word) {
	var input, output word
	binary.LittleEndian.PutUint32(input[0:], uint32(cellIndex))
	binary.LittleEndian.PutUint32(input[4:], uint32(projectionIndex))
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
