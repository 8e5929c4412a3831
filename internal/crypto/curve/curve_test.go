package curve

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/must"
)

type (
	scalar = edwards25519.Scalar
	point  = edwards25519.Point
)

func decodeHex(text string) []byte { return must.Get(hex.DecodeString(text)) }

func newScalar(index int) *scalar { return HashToScalar("test", []byte{byte(index), byte(index >> 8)}) }

func newPoint(index int) *point { return new(point).ScalarBaseMult(newScalar(index)) }

// newTorsionPoint returns multiple times a point of order 8.
func newTorsionPoint(multiple int) *point {
	base := must.Get(new(point).SetBytes(decodeHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")))
	return base.ScalarMult(ReduceScalar([]byte{byte(multiple)}), base)
}

func TestTablesMatchLibrary(t *testing.T) {
	scalars := []*scalar{new(scalar), new(scalar).Negate(ReduceScalar([]byte{1}))}
	for digit := range 16 {
		scalars = append(scalars, ReduceScalar(bytes.Repeat([]byte{byte(0x11 * digit)}, 31)), newScalar(digit), newScalar(16+digit))
	}
	first, second := newPoint(0), new(point).Add(newPoint(1), newTorsionPoint(1))
	firstTable, secondTable := NewTable(first), NewTable(second)
	for index, factor := range scalars {
		other := scalars[(index+1)%len(scalars)]
		expected := new(point).VarTimeMultiScalarMult([]*scalar{factor, other}, []*point{first, second})
		terms := []Term{{factor, firstTable}, {other, secondTable}}
		if SumTerms(terms...).Equal(expected) != 1 || SumPublicTerms(terms...).Equal(expected) != 1 {
			t.Errorf("sum is wrong for scalars %x and %x", factor.Bytes(), other.Bytes())
		}
	}
}

func TestAffineEncoding(t *testing.T) {
	points := []*point{newPoint(0), identity, newTorsionPoint(1), newPoint(1)}
	encoded := AppendAffine(nil, points...)
	for index, expected := range points {
		var decoded point
		if err := DecodeAffine(encoded[index*AffineSize:], &decoded); err != nil || decoded.Equal(expected) != 1 {
			t.Errorf("point %d does not round-trip: %v", index, err)
		}
	}
	for bit := range 8 * AffineSize {
		modified := bytes.Clone(encoded)
		modified[bit/8] ^= 1 << (bit % 8)
		if DecodeAffine(modified, new(point)) == nil {
			t.Errorf("encoding with inverted bit %d is accepted", bit)
		}
	}
}

// The vectors are from RFC 9496, appendix A.1.
func TestRistrettoMultiplesOfGenerator(t *testing.T) {
	for multiple, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76",
		"6a493210f7499cd17fecb510ae0cea23a110e8d5b901f8acadd3095c73a3b919",
		"94741f5d5d52755ece4f23f044ee27d5d1ea1e2bd196b462166b16152a9d0259",
		"da80862773358b466ffadfe0b3293ab3d9fd53c5ea6c955358f568322daf6a57",
		"e882b131016b52c1d3337080187cf768423efccbb517bb495ab812c4160ff44e",
		"f64746d3c92b13050ed8d80236a7f0007c3b3f962f5ba793d19a601ebb1df403",
		"44f53520926ec81fbd5a387845beb7df85a96a24ece18738bdcfa6a7822a176d",
	} {
		element := new(point).ScalarBaseMult(ReduceScalar([]byte{byte(multiple)}))
		for torsion := 0; torsion < 8; torsion += 2 {
			if actual := hex.EncodeToString(AppendRistretto(nil, new(point).Add(element, newTorsionPoint(torsion)))); actual != text {
				t.Errorf("multiple %d with torsion %d is %s, expected %s", multiple, torsion, actual, text)
			}
		}
		if !HasSmallOrder(element.Subtract(element, must.Get(DecodeRistretto(decodeHex(text))))) {
			t.Errorf("%s does not decode to multiple %d", text, multiple)
		}
	}
}

func TestRistrettoAcceptsOnlyCanonicalEncodings(t *testing.T) {
	const trialCount = 4096
	random, acceptedCount := rand.NewChaCha8([32]byte{}), 0
	encoded := make([]byte, RistrettoSize)
	for range trialCount {
		must.Get(random.Read(encoded))
		if element, err := DecodeRistretto(encoded); err == nil {
			acceptedCount++
			if !bytes.Equal(AppendRistretto(nil, element), encoded) {
				t.Errorf("%x is accepted, and is not canonical", encoded)
			}
		}
	}
	if expected := trialCount / 16; acceptedCount < expected*3/4 || acceptedCount > expected*5/4 {
		t.Errorf("%d random strings are accepted, expected about %d", acceptedCount, expected)
	}
	// Short, p - 1 (whose y is 0), and p.
	for _, text := range []string{"00", "ec" + strings.Repeat("ff", 30) + "7f", "ed" + strings.Repeat("ff", 30) + "7f"} {
		if _, err := DecodeRistretto(decodeHex(text)); err == nil {
			t.Errorf("%s is accepted", text)
		}
	}
}

func TestSignatureRule(t *testing.T) {
	message, secret, nonce := []byte("message"), newScalar(0), newScalar(1)
	key := [32]byte(newPoint(0).Bytes())
	createSignature := func(commitment []byte, nonce *scalar) []byte {
		digest := sha512.Sum512(slices.Concat(commitment, key[:], message))
		return AppendScalars(commitment, new(scalar).MultiplyAdd(ReduceScalar(digest[:]), secret, nonce))
	}
	unreduced, carry := createSignature(newPoint(1).Bytes(), nonce), 1
	for index, value := range new(scalar).Negate(ReduceScalar([]byte{1})).Bytes() {
		carry += int(unreduced[32+index]) + int(value)
		unreduced[32+index], carry = byte(carry), carry>>8
	}
	for name, test := range map[string]struct {
		signature []byte
		isValid   bool
	}{
		"ordinary":          {createSignature(newPoint(1).Bytes(), nonce), true},
		"R of mixed order":  {createSignature(new(point).Add(newPoint(1), newTorsionPoint(1)).Bytes(), nonce), true},
		"R of small order":  {createSignature(newTorsionPoint(1).Bytes(), new(scalar)), true},
		"wrong nonce":       {createSignature(newPoint(2).Bytes(), nonce), false},
		"R with y = p + 1":  {createSignature(decodeHex("ee"+strings.Repeat("ff", 30)+"7f"), new(scalar)), false},
		"R with x = -0":     {createSignature(decodeHex("01"+strings.Repeat("00", 30)+"80"), new(scalar)), false},
		"R not on curve":    {createSignature(decodeHex("02"+strings.Repeat("00", 31)), new(scalar)), false},
		"S above the order": {unreduced, false},
	} {
		for _, verifier := range []*VerifyingKey{must.Get(NewVerifyingKey(key)), must.Get(NewExpandedKey(key))} {
			if verifier.Verify(message, [ed25519.SignatureSize]byte(test.signature)) != test.isValid {
				t.Errorf("%s, expanded %t: validity is not %t", name, verifier.table != nil, test.isValid)
			}
		}
	}
	for multiple := range 8 {
		if _, err := NewExpandedKey([32]byte(newTorsionPoint(multiple).Bytes())); err == nil {
			t.Errorf("small-order key %d is accepted", multiple)
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	private, message := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, 32)
	key, signature := [32]byte(private[ed25519.SeedSize:]), [ed25519.SignatureSize]byte(ed25519.Sign(private, message))
	b.Run("once", func(b *testing.B) {
		for b.Loop() {
			must.Get(NewVerifyingKey(key)).Verify(message, signature)
		}
	})
	b.Run("expanded", func(b *testing.B) {
		expanded := must.Get(NewExpandedKey(key))
		for b.Loop() {
			expanded.Verify(message, signature)
		}
	})
}

func TestFindInvalidSignature(t *testing.T) {
	const keyCount = 11
	message, keys, signatures := []byte("message"), make([]*VerifyingKey, keyCount), make([][ed25519.SignatureSize]byte, keyCount)
	for index := range keys {
		privateKey, newKey := ed25519.NewKeyFromSeed(newScalar(index).Bytes()), NewExpandedKey
		if index%5 == 1 {
			newKey = NewVerifyingKey
		}
		keys[index], signatures[index] = must.Get(newKey([32]byte(privateKey[32:]))), [ed25519.SignatureSize]byte(ed25519.Sign(privateKey, message))
	}
	if index := FindInvalidSignature(keys, message, signatures); index != -1 {
		t.Fatalf("valid signature %d is refused", index)
	}
	// The offsets are in R, in its sign, in S, and in the bits that make S non-canonical.
	for _, offset := range []int{0, 31, 32, 63} {
		modified := slices.Clone(signatures)
		for expected := keyCount - 1; expected >= 0; expected-- {
			modified[expected][offset] ^= 0x80
			if index := FindInvalidSignature(keys, message, modified); index != expected {
				t.Errorf("with byte %d changed from signature %d on, the result is %d", offset, expected, index)
			}
		}
	}
	keys[3] = nil
	if index := FindInvalidSignature(keys, message, signatures); index != 3 {
		t.Errorf("with a nil key at index 3, the result is %d", index)
	}
}
