package dpf

import (
	"crypto/cipher"
	"crypto/subtle"
)

// auditDomainBit is the most significant bit of a block's last byte. It is set in
// every audit input and clear in every counter block, so an audit word never
// contains a block of the keystream that masks a correction word.
const auditDomainBit = 1 << 63

// CheckAudit reports whether a submission is well formed, given the digest and
// tag of each group. A submission that failed a local check in any group has no
// tag there and must be rejected; the zero digest that it carries is never accepted.
func CheckAudit(digests [GroupCount][32]byte, tags [GroupCount][16]byte) bool {
	var sum block
	for group := range GroupCount {
		if digests[group] != digests[0] {
			return false
		}
		sum = sum.xor(loadBlock(tags[group][:]))
	}
	return sum == block{} && digests[0] != [hashSize]byte{}
}

// computeAuditInput returns the block that the seeds of one cell encrypt.
func computeAuditInput(challenge *[hashSize]byte, projection, cellIndex int) block {
	input := loadBlock(challenge[:])
	input.low ^= uint64(projection)<<32 | uint64(cellIndex)
	input.high |= auditDomainBit
	return input
}

// hasFullRank reports whether at most MaxPointCount public words are linearly
// independent over GF(2), by Gaussian elimination.
func hasFullRank(words []byte) bool {
	var basis, pivots [MaxPointCount]block
	for row := range len(words) / blockSize {
		word := loadBlock(words[row*blockSize:])
		for previous, pivot := range pivots[:row] {
			if word.low&pivot.low|word.high&pivot.high != 0 {
				word = word.xor(basis[previous])
			}
		}
		switch {
		case word.low != 0:
			pivots[row].low = word.low & -word.low
		case word.high != 0:
			pivots[row].high = word.high & -word.high
		default:
			return false
		}
		basis[row] = word
	}
	return true
}

// addAuditWords XORs into each cell's hash the words that its byte of one plane selects.
func addAuditWords(hashes, words, controls []byte) {
	const nibbleBitCount = 4
	var sums [2][1 << nibbleBitCount]block
	for point := range len(words) / blockSize {
		word, nibbleSums, bit := loadBlock(words[point*blockSize:]), &sums[point/nibbleBitCount], 1<<(point%nibbleBitCount)
		for subset, sum := range nibbleSums[:bit] {
			nibbleSums[bit+subset] = sum.xor(word)
		}
	}
	for cellIndex, control := range controls {
		hash := (*[blockSize]byte)(hashes[cellIndex*blockSize:])
		loadBlock(hash[:]).xor(sums[0][control%(1<<nibbleBitCount)]).xor(sums[1][control>>nibbleBitCount]).store(hash[:])
	}
}

// tagHasher computes the polynomial hash of an audit vector.
type tagHasher struct {
	zeroVector     []byte
	nonce          [12]byte
	mac, zeroedMAC [blockSize]byte
}

// computeTag returns GMAC(vector) XOR GMAC(zero vector) under the key digest. GMAC
// is GHASH plus terms that depend only on the key, the nonce and the length. Those
// cancel, which leaves a function that is linear in vector.
func (h *tagHasher) computeTag(digest *[hashSize]byte, vector []byte) (tag [blockSize]byte) {
	if len(h.zeroVector) < len(vector) {
		h.zeroVector = make([]byte, len(vector))
	}
	gcm, err := cipher.NewGCM(newCipher(digest[:]))
	if err != nil {
		panic(err)
	}
	subtle.XORBytes(tag[:],
		gcm.Seal(h.mac[:0], h.nonce[:], nil, vector),
		gcm.Seal(h.zeroedMAC[:0], h.nonce[:], nil, h.zeroVector[:len(vector)]))
	return tag
}
