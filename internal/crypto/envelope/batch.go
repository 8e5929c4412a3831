package envelope

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/parallel"
)

const (
	// weightSize is the size in bytes of a weight in the batched DLEQ proof.
	weightSize = 16
	// minChunkLength and maxChunkLength bound the terms of one multi-scalar
	// multiplication: a short chunk repeats the doublings, and the lookup
	// tables of a long one exceed the CPU cache.
	minChunkLength = 32
	maxChunkLength = 128
)

// Batch collects the decryption shares for the ciphertexts of one decided
// round. It is not safe for concurrent use.
type Batch struct {
	context     Context
	ciphertexts [][]byte
	ephemerals  []*edwards25519.Point
	// digest commits to context and ciphertexts.
	digest []byte
	// encodedShares[group] is nil until shares[group] is verified.
	encodedShares [groupCount][]byte
	shares        [groupCount][]*edwards25519.Point
}

// getSharesSize returns the size of one group's encoded shares for a batch of
// ciphertextCount ciphertexts: a version, the elements and one proof.
func getSharesSize(ciphertextCount int) int {
	return 1 + ciphertextCount*elementSize + proofSize
}

// NewBatch copies ciphertexts, which may be empty. It fails if one of them
// has an invalid proof, because the share for an unverified ephemeral key
// could decrypt an attempt of another round.
func NewBatch(c Context, ciphertexts [][]byte) (*Batch, error) {
	if c.Key == nil {
		return nil, errMissingKey
	}
	copies := make([][]byte, len(ciphertexts))
	ephemerals, err := decodeElements(len(ciphertexts), func(index int) (*edwards25519.Point, error) {
		ephemeral, err := decodeVerifiedEphemeral(c, ciphertexts[index])
		if err == nil {
			copies[index] = bytes.Clone(ciphertexts[index])
		}
		return ephemeral, err
	})
	if err != nil {
		return nil, fmt.Errorf("envelope: ciphertexts of round %d: %w", c.Round, err)
	}
	return &Batch{context: c, ciphertexts: copies, ephemerals: ephemerals, digest: c.computeTranscript("batch", copies...)}, nil
}

// CreateShares computes and adds the shares of group, and returns them with a
// proof. The result is deterministic, so all replicas of a group produce the
// same bytes. Release it only for a batch that is irrevocably decided.
func (b *Batch) CreateShares(group int, key *SecretKey) ([]byte, error) {
	if err := checkGroup(group); err != nil {
		return nil, err
	}
	if key == nil || !key.publicKey.hasSameElement(b.context.Key.publicKeys[group]) {
		return nil, fmt.Errorf("envelope: key is not the secret key of group %d", group)
	}
	shares := make([]*edwards25519.Point, len(b.ephemerals))
	size := getSharesSize(len(shares))
	encoded := make([]byte, size-proofSize, size)
	encoded[0] = formatVersion
	chunks := slices.Collect(slices.Chunk(b.ephemerals, minChunkLength))
	parallel.ForEach(len(chunks), func(chunkIndex int) {
		for offset, share := range curve.MultiplyPoints(slices.Repeat([]*edwards25519.Scalar{key.scalar}, len(chunks[chunkIndex])), chunks[chunkIndex]) {
			index := chunkIndex*minChunkLength + offset
			shares[index] = share
			copy(getEncodedShare(encoded, index), curve.AppendRistretto(nil, share))
		}
	})
	transcript := b.computeSharesTranscript(group, encoded)
	equality := statement{transcript: transcript, base: computeWeightedSum(transcript, b.ephemerals)}
	encoded = equality.appendProof(encoded, key.scalar)
	b.shares[group], b.encodedShares[group] = shares, bytes.Clone(encoded)
	return encoded, nil
}

// AddShares verifies and adds the untrusted output of a group's CreateShares.
// An error leaves the batch unchanged. A duplicate costs only a comparison.
func (b *Batch) AddShares(group int, encoded []byte) error {
	if err := checkGroup(group); err != nil {
		return err
	}
	if b.HasShares(group) && bytes.Equal(encoded, b.encodedShares[group]) {
		return nil
	}
	shares, err := b.decodeVerifiedShares(group, encoded)
	if err != nil {
		return fmt.Errorf("envelope: shares of group %d for round %d: %w", group, b.context.Round, err)
	}
	b.shares[group], b.encodedShares[group] = shares, bytes.Clone(encoded)
	return nil
}

func (b *Batch) decodeVerifiedShares(group int, encoded []byte) ([]*edwards25519.Point, error) {
	if err := checkFormat(encoded, getSharesSize(len(b.ephemerals))); err != nil {
		return nil, err
	}
	shares, err := decodeElements(len(b.ephemerals), func(index int) (*edwards25519.Point, error) {
		return decodeElement(getEncodedShare(encoded, index))
	})
	if err != nil {
		return nil, err
	}
	proofStart := len(encoded) - proofSize
	transcript := b.computeSharesTranscript(group, encoded[:proofStart])
	equality := statement{
		transcript: transcript,
		public:     b.context.Key.elements[group],
		base:       computeWeightedSum(transcript, b.ephemerals),
		product:    computeWeightedSum(transcript, shares),
	}
	return shares, equality.verifyProof(encoded[proofStart:])
}

// HasShares reports whether the shares of group have been created or added.
func (b *Batch) HasShares(group int) bool {
	return checkGroup(group) == nil && b.encodedShares[group] != nil
}

// Decrypt returns the valid plaintexts in the order of their ciphertexts. It
// panics unless HasShares holds for every group, because an empty result would
// be mistaken for a batch without valid entries.
func (b *Batch) Decrypt() []Plaintext {
	for group := range groupCount {
		if !b.HasShares(group) {
			panic(fmt.Sprintf("envelope: Decrypt of round %d without the shares of group %d", b.context.Round, group))
		}
	}
	plaintexts := make([]Plaintext, len(b.ciphertexts))
	parallel.ForEach(len(plaintexts), func(index int) {
		shared := edwards25519.NewIdentityPoint()
		for _, shares := range b.shares {
			shared.Add(shared, shares[index])
		}
		ciphertext := b.ciphertexts[index]
		key := deriveCipherKey(b.context, ciphertext[ephemeralOffset:bodyOffset], shared)
		if plaintext, isValid := decodeBody(b.context, applyKeystream(key, ciphertext[bodyOffset:proofOffset])); isValid {
			plaintexts[index] = plaintext
		}
	})
	return slices.DeleteFunc(plaintexts, func(plaintext Plaintext) bool { return plaintext.Payload == nil })
}

func (b *Batch) computeSharesTranscript(group int, encodedWithoutProof []byte) []byte {
	return computeHash("shares", b.digest, []byte{byte(group)}, encodedWithoutProof)
}

func checkGroup(group int) error {
	if group < 0 || group >= groupCount {
		return fmt.Errorf("envelope: group is %d, expected 0 to %d", group, groupCount-1)
	}
	return nil
}

func getEncodedShare(encoded []byte, index int) []byte {
	return encoded[1+index*elementSize:][:elementSize]
}

// decodeElements calls decode in parallel for every index below count, and
// reports the error with the lowest index.
func decodeElements(count int, decode func(index int) (*edwards25519.Point, error)) ([]*edwards25519.Point, error) {
	elements, errs := make([]*edwards25519.Point, count), make([]error, count)
	parallel.ForEach(count, func(index int) { elements[index], errs[index] = decode(index) })
	for index, err := range errs {
		if err != nil {
			return nil, fmt.Errorf("index %d: %w", index, err)
		}
	}
	return elements, nil
}

// computeWeightedSum returns the sum of computeWeight(transcript, index) *
// elements[index], in variable time. Chunking does not affect the result.
func computeWeightedSum(transcript []byte, elements []*edwards25519.Point) *edwards25519.Point {
	chunkLength := min(max(len(elements)/runtime.GOMAXPROCS(0)+1, minChunkLength), maxChunkLength)
	chunks := slices.Collect(slices.Chunk(elements, chunkLength))
	partialSums := make([]*edwards25519.Point, len(chunks))
	parallel.ForEach(len(chunks), func(chunkIndex int) {
		weights := make([]*edwards25519.Scalar, len(chunks[chunkIndex]))
		for offset := range weights {
			weights[offset] = computeWeight(transcript, chunkIndex*chunkLength+offset)
		}
		partialSums[chunkIndex] = curve.SumPublicProducts(weights, chunks[chunkIndex])
	})
	sum := edwards25519.NewIdentityPoint()
	for _, partialSum := range partialSums {
		sum.Add(sum, partialSum)
	}
	return sum
}

func computeWeight(transcript []byte, index int) *edwards25519.Scalar {
	digest := computeHash("weight", transcript, binary.BigEndian.AppendUint32(nil, uint32(index)))
	clear(digest[weightSize:])
	return curve.ReduceScalar(digest)
}
