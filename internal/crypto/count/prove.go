package count

import (
	"crypto/subtle"
	"fmt"
	"io"

	"meridian.example/meridian/internal/crypto/curve"
)

const (
	// MaxAllowance is the largest upper bound that a proof supports.
	MaxAllowance = 32
	// ProofSize is the size of a Proof in bytes, for every allowance.
	ProofSize = responsesOffset + (bitCount+1)*curve.ScalarSize

	// bitCount is the number of bits of MaxAllowance.
	bitCount = 6

	nonceCommitmentOffset = (groupCount + 1) * curve.AffineSize
	responsesOffset       = nonceCommitmentOffset + curve.AffineSize
)

// Proof is the public part of a shared count: C_0, C_1, C_2, B, A, f_0 to f_5,
// and z. The groups must agree on its bytes before they accept the count.
type Proof [ProofSize]byte

// smallScalars[i] is i. Only public values index it.
var smallScalars = func() (scalars [MaxAllowance + 1]*scalar) {
	for value := range scalars {
		scalars[value] = convertToScalar(value)
	}
	return scalars
}()

// convertToScalar converts a value from 0 to 255 in constant time.
func convertToScalar(value int) *scalar { return curve.ReduceScalar([]byte{byte(value)}) }

func checkAllowance(allowance int) error {
	if allowance < 1 || allowance > MaxAllowance {
		return fmt.Errorf("count: allowance is %d, expected 1 to %d", allowance, MaxAllowance)
	}
	return nil
}

// computeCoefficients returns w_i, whose subset sums are exactly 0 to allowance.
func computeCoefficients(allowance int) (coefficients [bitCount]int) {
	for index := range coefficients {
		coefficients[index] = (allowance + 1) / 2
		allowance /= 2
	}
	return coefficients
}

// decomposeValue returns bits b_i whose sum of w_i*b_i is value, in constant time. It omits
// those whose w_i is zero: their b_i, a_i and f_i are zero, and cost the prover nothing.
func decomposeValue(value, allowance int) []int {
	bits := make([]int, 0, bitCount)
	for _, coefficient := range computeCoefficients(allowance) {
		if coefficient > 0 {
			bit := subtle.ConstantTimeLessOrEq(coefficient, value)
			bits, value = append(bits, bit), value-bit*coefficient
		}
	}
	return bits
}

// computeLinkChallenge returns y, which depends on the statement and on B.
func (p *Proof) computeLinkChallenge(context []byte, allowance int) *scalar {
	return curve.HashToScalar("count/link", context, []byte{byte(allowance)}, p[:nonceCommitmentOffset])
}

// computeChallenge returns x, which depends on y and on A.
func (p *Proof) computeChallenge(link *scalar) *scalar {
	return curve.HashToScalar("count/challenge", link.Bytes(), p[nonceCommitmentOffset:responsesOffset])
}

// Prove splits value into one secret share per group, and proves that it is
// from 0 to allowance. context must name the ledger, configuration, round and
// member. The running time does not depend on a valid value.
func Prove(context []byte, value, allowance int, random io.Reader) (Proof, [groupCount]Share, error) {
	if err := checkAllowance(allowance); err != nil {
		return Proof{}, [groupCount]Share{}, err
	}
	if uint(value) > uint(allowance) {
		return Proof{}, [groupCount]Share{}, fmt.Errorf("count: value is outside 0 to allowance %d", allowance)
	}
	var entropy [32]byte
	defer clear(entropy[:])
	if _, err := io.ReadFull(random, entropy[:]); err != nil {
		return Proof{}, [groupCount]Share{}, fmt.Errorf("count: read %d random bytes: %w", len(entropy), err)
	}
	// Repeated entropy, as after restoring a snapshot, repeats no nonce under another challenge.
	p := prover{seed: curve.ComputeHash("count/seed", entropy[:], context, []byte{byte(value), byte(allowance)})}
	defer p.erase()
	shares := p.splitValue(convertToScalar(value))
	p.commitBits(decomposeValue(value, allowance))
	return p.createProof(context, allowance), shares, nil
}

// prover holds the secrets of one proof.
type prover struct {
	seed         [64]byte
	derivedCount byte

	commitments   [groupCount]*point // C_g
	openings      [groupCount]opening
	totalBlinding scalar    // r
	bits, nonces  []*scalar // b_i, a_i
	bitCommitment *point    // B
	bitBlinding   *scalar   // r_B
}

func (p *prover) erase() {
	for index := range p.bits {
		*p.bits[index], *p.nonces[index] = scalar{}, scalar{}
	}
	*p.bitBlinding = scalar{}
	*p = prover{}
}

func (p *prover) deriveScalar() *scalar {
	p.derivedCount++
	return curve.HashToScalar("count/secret", p.seed[:32], []byte{p.derivedCount})
}

func (p *prover) splitValue(value *scalar) (shares [groupCount]Share) {
	remainder := *value
	for group := range shares {
		share := opening{value: remainder, blinding: *p.deriveScalar()}
		if group < groupCount-1 {
			share.value = *p.deriveScalar()
		}
		remainder.Subtract(&remainder, &share.value)
		p.totalBlinding.Add(&p.totalBlinding, &share.blinding)
		shares[group], p.openings[group] = share.encodeShare(), share
	}
	return shares
}

// commitBits computes each C_g, and B = sum(b_i*G_i + a_i*(1-2b_i)*H_i) + r_B*H.
func (p *prover) commitBits(bits []int) {
	p.bitBlinding = p.deriveScalar()
	terms := append(make([]curve.Term, 0, bitCount+1), blindingGenerator.scaleBy(p.bitBlinding))
	for index, bit := range bits {
		p.bits, p.nonces = append(p.bits, convertToScalar(bit)), append(p.nonces, p.deriveScalar())
		factor := new(scalar).Subtract(smallScalars[1], convertToScalar(2*bit))
		terms = append(terms, productGenerators[index].scaleBy(factor.Multiply(factor, p.nonces[index])))
	}
	sums := curve.SumTermLists(p.openings[0].listTerms(), p.openings[1].listTerms(), p.openings[2].listTerms(), terms)
	p.commitments, p.bitCommitment = [groupCount]*point(sums), sums[groupCount]
	for index, bit := range bits {
		p.bitCommitment.Select(new(point).Add(p.bitCommitment, bitGenerators[index].point), p.bitCommitment, bit)
	}
}

// createProof computes A = sum(a_i*G_i - a_i^2*H_i + y*w_i*a_i*G) + r_A*H, and
// the responses f_i = x*b_i + a_i and z = x*(r_B + y*r) + r_A.
func (p *prover) createProof(context []byte, allowance int) (proof Proof) {
	encoded := curve.AppendAffine(proof[:0], p.commitments[0], p.commitments[1], p.commitments[2], p.bitCommitment)
	link := proof.computeLinkChallenge(context, allowance)

	nonceBlinding, linkedNonce := p.deriveScalar(), new(scalar)
	terms := append(make([]curve.Term, 0, 2*bitCount+2), blindingGenerator.scaleBy(nonceBlinding))
	coefficients := computeCoefficients(allowance)
	for index, nonce := range p.nonces {
		square := new(scalar).Multiply(nonce, nonce)
		terms = append(terms, bitGenerators[index].scaleBy(nonce), productGenerators[index].scaleBy(square.Negate(square)))
		linkedNonce.MultiplyAdd(smallScalars[coefficients[index]], nonce, linkedNonce)
	}
	terms = append(terms, valueGenerator.scaleBy(linkedNonce.Multiply(linkedNonce, link)))
	encoded = curve.AppendAffine(encoded, curve.SumTerms(terms...))

	challenge := proof.computeChallenge(link)
	for index, bit := range p.bits {
		encoded = curve.AppendScalars(encoded, new(scalar).MultiplyAdd(challenge, bit, p.nonces[index]))
	}
	blinding := new(scalar).MultiplyAdd(link, &p.totalBlinding, p.bitBlinding)
	curve.AppendScalars(proof[:ProofSize-curve.ScalarSize], blinding.MultiplyAdd(challenge, blinding, nonceBlinding))
	return proof
}
