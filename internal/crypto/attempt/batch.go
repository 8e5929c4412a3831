package attempt

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/parallel"
)

const (
	// proofSize is the size of a challenge and a response.
	proofSize = 2 * curve.ScalarSize
	// weightSize is the size in bytes of the weight of one share in a proof.
	weightSize = 16
	// laneCount is the number of products that package curve computes at once.
	laneCount = 8
	// minChunkLength keeps a chunk's inversions, and its thread, below a tenth of its work.
	minChunkLength = 2 * laneCount
)

var getGeneratorTable = sync.OnceValue(func() *curve.Table { return curve.NewTable(edwards25519.NewGeneratorPoint()) })

// Batch decrypts the attempts of one candidate. It is not safe for concurrent use, and spreads
// its work over the processors itself.
//
// The shares of group g are D_i = x_g Map(r_i), each as curve.AppendAffine encodes it, and then
// one Chaum-Pedersen proof (c, s) for the sums M and Z of w_i Map(r_i) and w_i D_i:
//
//	transcript = Hash("shares", Hash("batch", context, r_0 || r_1 || ...), g, D_0 || D_1 || ...), 64 bytes
//	w_i        = block i of AES-256-CTR(the first 32 bytes of transcript)
//	k          = Hash("proof-nonce", x_g, transcript), s = k - c x_g
//	c          = Hash("proof", transcript, 8 (s G + c X_g) || 8 (s M + c Z)), over affine points
type Batch struct {
	context         *Context
	attempts        []Attempt
	representatives []representative
	ephemerals      []point
	digest          [64]byte
	// encodedShares[group] is nil until shares[group] is verified.
	encodedShares [GroupCount][]byte
	shares        [GroupCount][]point
}

// GetSharesSize returns the size in bytes of one group's shares for attemptCount attempts.
func GetSharesSize(attemptCount int) int { return attemptCount*curve.AffineSize + proofSize }

// NewBatch accepts any attempts, and retains them.
func NewBatch(c *Context, attempts []Attempt) *Batch {
	b := &Batch{context: c, attempts: attempts, representatives: make([]representative, len(attempts)), ephemerals: make([]point, len(attempts))}
	encoded := make([]byte, len(attempts)*representativeSize)
	runChunks(len(attempts), func(start, end int) {
		for index := start; index < end; index++ {
			r := &b.representatives[index]
			*r = c.maskHead((*representative)(attempts[index][:]), attempts[index].getBody())
			r.mapToSubgroup(&b.ephemerals[index])
			copy(encoded[index*representativeSize:], r[:])
		}
	})
	b.digest = curve.ComputeHash("attempt/batch", c.digest[:], encoded)
	return b
}

// CreateShares computes and adds the shares of group, and returns them with a proof. All replicas
// of a group compute the same bytes. A replica may call it while the candidate is being ordered,
// but releases the result only once the candidate is irrevocably decided.
func (b *Batch) CreateShares(group int, groupSecret []byte, nonce Nonce) ([]byte, error) {
	if err := checkGroup(group); err != nil {
		return nil, err
	}
	if DeriveSessionKey(groupSecret, b.context.round, nonce).PublicKey != b.context.keys[group] {
		return nil, fmt.Errorf("attempt: nonce %x does not give the key of group %d for round %d", nonce, group, b.context.round.Number)
	}
	secret := deriveSecretKey(groupSecret, b.context.round, nonce)
	defer func() { *secret = scalar{} }()
	shares, encoded := make([]point, len(b.attempts)), make([]byte, len(b.attempts)*curve.AffineSize, GetSharesSize(len(b.attempts)))
	runChunks(len(shares), func(start, end int) {
		products := curve.MultiplyPoints(slices.Repeat([]*scalar{secret}, end-start), listPointers(b.ephemerals[start:end]))
		for offset, product := range products {
			shares[start+offset] = *product
		}
		curve.AppendAffine(encoded[:start*curve.AffineSize], products...)
	})
	encoded = b.appendProof(encoded, group, secret)
	b.shares[group], b.encodedShares[group] = shares, bytes.Clone(encoded)
	return encoded, nil
}

func (b *Batch) appendProof(encoded []byte, group int, secret *scalar) []byte {
	transcript := b.computeTranscript(group, encoded)
	nonce := curve.HashToScalar("attempt/proof-nonce", secret.Bytes(), transcript[:])
	base := sumWeighted(transcript, b.ephemerals)[0]
	challenge := computeProofChallenge(transcript, new(point).ScalarBaseMult(nonce), base.ScalarMult(nonce, base))
	return curve.AppendScalars(encoded, challenge, nonce.Subtract(nonce, new(scalar).Multiply(challenge, secret)))
}

// AddShares verifies and adds the untrusted result of a group's CreateShares. An error leaves the
// batch unchanged. A duplicate costs only a comparison.
func (b *Batch) AddShares(group int, encoded []byte) error {
	if err := checkGroup(group); err != nil {
		return err
	}
	if b.HasShares(group) && bytes.Equal(encoded, b.encodedShares[group]) {
		return nil
	}
	shares, err := b.decodeVerifiedShares(group, encoded)
	if err != nil {
		return fmt.Errorf("attempt: shares of group %d for round %d: %w", group, b.context.round.Number, err)
	}
	b.shares[group], b.encodedShares[group] = shares, bytes.Clone(encoded)
	return nil
}

func (b *Batch) decodeVerifiedShares(group int, encoded []byte) ([]point, error) {
	if expected := GetSharesSize(len(b.attempts)); len(encoded) != expected {
		return nil, fmt.Errorf("size is %d bytes, expected %d", len(encoded), expected)
	}
	var challenge, response scalar
	shares, proofOffset := make([]point, len(b.attempts)), len(encoded)-proofSize
	if err := errors.Join(curve.DecodeAffine(encoded, listPointers(shares)...), curve.DecodeScalars(encoded[proofOffset:], &challenge, &response)); err != nil {
		return nil, err
	}
	transcript := b.computeTranscript(group, encoded[:proofOffset])
	first := new(point).VarTimeDoubleScalarBaseMult(&challenge, &b.context.points[group], &response)
	second := curve.SumPublicProducts([]*scalar{&response, &challenge}, sumWeighted(transcript, b.ephemerals, shares))
	if computeProofChallenge(transcript, first, second).Equal(&challenge) != 1 {
		return nil, errors.New("proof is invalid")
	}
	return shares, nil
}

// HasShares reports whether the shares of group have been created or added.
func (b *Batch) HasShares(group int) bool {
	return checkGroup(group) == nil && b.encodedShares[group] != nil
}

// Decrypt returns one plaintext for each attempt. It panics unless HasShares holds for every group.
func (b *Batch) Decrypt() []Plaintext {
	for group := range GroupCount {
		if !b.HasShares(group) {
			panic(fmt.Sprintf("attempt: Decrypt of round %d without the shares of group %d", b.context.round.Number, group))
		}
	}
	plaintexts, bodies := make([]Plaintext, len(b.attempts)), make([]body, len(b.attempts))
	runChunks(len(plaintexts), func(start, end int) {
		points := make([]point, GroupCount*(end-start))
		for index := range points {
			points[index].MultByCofactor(&b.shares[index%GroupCount][start+index/GroupCount])
		}
		encoded := curve.AppendAffine(make([]byte, 0, len(points)*curve.AffineSize), listPointers(points)...)
		for index := start; index < end; index++ {
			output := &plaintexts[index]
			output.CipherKey = b.context.deriveCipherKey(&b.representatives[index], encoded[(index-start)*GroupCount*curve.AffineSize:])
			output.CipherKey.applyKeystream(bodies[index][:], b.attempts[index].getBody()[:], 0)
			output.Payload = decodePayload(bodies[index][lengthOffset:])
		}
		encoded = curve.AppendAffine(encoded[:0], b.context.recoverPublicKeys(bodies[start:end])...)
		for index := start; index < end; index++ {
			plaintexts[index].PublicKey = compressPoint(encoded[(index-start)*curve.AffineSize:])
		}
	})
	return plaintexts
}

func (c *Context) recoverPublicKeys(plaintexts []body) []*point {
	challenges, commitments := make([]*scalar, len(plaintexts)), make([]point, len(plaintexts))
	responses := make([][]curve.Term, len(plaintexts))
	for index := range plaintexts {
		plaintext := &plaintexts[index]
		response := [curve.ScalarSize]byte(plaintext[responseOffset:])
		response[curve.ScalarSize-1] &= responseMask
		challenges[index], responses[index] = c.computeChallenge(plaintext), []curve.Term{{Scalar: curve.ReduceScalar(response[:]), Table: getGeneratorTable()}}
		(*representative)(plaintext[:]).mapToSubgroup(&commitments[index])
	}
	keys := curve.MultiplyPoints(challenges, listPointers(commitments))
	for index, product := range curve.SumTermLists(responses...) {
		keys[index].Add(keys[index], product)
	}
	return keys
}

// compressPoint converts the result of curve.AppendAffine to the encoding of RFC 8032.
func compressPoint(affine []byte) (compressed [32]byte) {
	copy(compressed[:], affine[len(compressed):])
	compressed[len(compressed)-1] |= affine[0] << 7
	return compressed
}

func (b *Batch) computeTranscript(group int, encodedShares []byte) [64]byte {
	return curve.ComputeHash("attempt/shares", b.digest[:], []byte{byte(group)}, encodedShares)
}

func computeProofChallenge(transcript [64]byte, first, second *point) *scalar {
	return curve.HashToScalar("attempt/proof", transcript[:], curve.AppendAffine(nil, first.MultByCofactor(first), second.MultByCofactor(second)))
}

// sumWeighted returns the sum of w_i points[i] for each of pointLists, in variable time.
func sumWeighted(transcript [64]byte, pointLists ...[]point) (sums []*point) {
	encoded, weights := make([]byte, len(pointLists[0])*weightSize), make([]*scalar, len(pointLists[0]))
	readKeystream(newKeystream(transcript), encoded)
	for index := range weights {
		weights[index] = curve.ReduceScalar(encoded[index*weightSize:][:weightSize])
	}
	// Each list gets its share of the processors, because long sums are cheaper per point.
	chunkCount := countChunks(len(weights), runtime.GOMAXPROCS(0)/len(pointLists))
	partialSums := make([]*point, len(pointLists)*chunkCount)
	parallel.ForEach(len(partialSums), func(index int) {
		start, end := getChunk(len(weights), chunkCount, index%chunkCount)
		partialSums[index] = curve.SumPublicProducts(weights[start:end], listPointers(pointLists[index/chunkCount][start:end]))
	})
	for parts := range slices.Chunk(partialSums, chunkCount) {
		for _, part := range parts[1:] {
			parts[0].Add(parts[0], part)
		}
		sums = append(sums, parts[0])
	}
	return sums
}

// runChunks calls work concurrently for disjoint ranges that cover 0 to length. A processor gets
// several, so that a slow one delays the result by less.
func runChunks(length int, work func(start, end int)) {
	chunkCount := countChunks(length, 4*runtime.GOMAXPROCS(0))
	parallel.ForEach(chunkCount, func(index int) { work(getChunk(length, chunkCount, index)) })
}

func countChunks(length, limit int) int { return max(1, min(length/minChunkLength, limit)) }

func getChunk(length, chunkCount, index int) (start, end int) {
	vectorCount := (length + laneCount - 1) / laneCount
	return vectorCount * index / chunkCount * laneCount, min(length, vectorCount*(index+1)/chunkCount*laneCount)
}

func listPointers(points []point) []*point {
	pointers := make([]*point, len(points))
	for index := range points {
		pointers[index] = &points[index]
	}
	return pointers
}

func checkGroup(group int) error {
	if group < 0 || group >= GroupCount {
		return fmt.Errorf("attempt: group is %d, expected 0 to %d", group, GroupCount-1)
	}
	return nil
}
