package envelope

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// createAllShares returns a batch that is ready for Decrypt, and each group's shares.
func (f *fixture) createAllShares(ciphertexts [][]byte) (batch *Batch, shares [groupCount][]byte) {
	batch = must.Get(NewBatch(f.context, ciphertexts))
	for group, key := range f.keys {
		shares[group] = must.Get(batch.CreateShares(group, key))
	}
	return batch, shares
}

func TestBatchRoundTrip(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, count := range []int{0, 1, 2, minChunkLength + 1, 80, 2*maxChunkLength + 1} {
		f := newFixture(byte(count))
		ciphertexts, expected := f.encryptEntries(count)
		// Prover and verifier split their weighted sums differently.
		runtime.GOMAXPROCS(5)
		_, shares := f.createAllShares(ciphertexts)
		runtime.GOMAXPROCS(1)
		batch := must.Get(NewBatch(f.context, ciphertexts))
		for _, ciphertext := range ciphertexts {
			clear(ciphertext)
		}
		for group, encoded := range shares {
			if batch.HasShares(group) {
				t.Errorf("count %d: group %d has shares before AddShares", count, group)
			}
			if err := batch.AddShares(group, encoded); err != nil {
				t.Fatalf("count %d: %v", count, err)
			}
		}
		if !hasEntries(batch.Decrypt(), expected) {
			t.Errorf("count %d: the plaintexts differ from the encrypted entries", count)
		}
	}
}

func hasEntries(actual, expected []Plaintext) bool {
	return slices.EqualFunc(actual, expected, func(a, e Plaintext) bool { return a.PublicKey == e.PublicKey && bytes.Equal(a.Payload, e.Payload) })
}

func TestDecryptDropsInvalidPlaintexts(t *testing.T) {
	f := newFixture(0)
	key, payload := f.generateOneTimeKey(), []byte("container")
	validBody := encodeBody(f.context, key, payload)
	earlierContext := f.context
	earlierContext.Round--
	ciphertexts, expected := f.encryptEntries(2)
	for name, body := range map[string][]byte{
		"modified public key":       flipBit(validBody, 0),
		"modified signature":        flipBit(validBody, signatureOffset),
		"modified payload":          flipBit(validBody, payloadOffset),
		"payload extended by zeros": flipBit(validBody, lengthOffset),
		"length 1025":               slices.Concat(validBody[:lengthOffset], []byte{4, 1}, validBody[payloadOffset:]),
		"nonzero padding":           flipBit(validBody, bodySize-1),
		"empty payload":             encodeBody(f.context, key, nil),
		"replay of an older round":  encodeBody(earlierContext, key, payload),
	} {
		invalid := encryptBody(f.context, body, f.generateBytes(uniformSize))
		batch, _ := f.createAllShares([][]byte{ciphertexts[0], invalid, ciphertexts[1]})
		if actual := batch.Decrypt(); !hasEntries(actual, expected) {
			t.Errorf("%s: got %d plaintexts, expected the 2 valid ones", name, len(actual))
		}
	}
}

func TestTwoGroupsCannotDecrypt(t *testing.T) {
	f := newFixture(0)
	ciphertexts, _ := f.encryptEntries(1)
	for missingGroup := range groupCount {
		batch, _ := f.createAllShares(ciphertexts)
		batch.shares[missingGroup][0] = edwards25519.NewIdentityPoint()
		if len(batch.Decrypt()) != 0 {
			t.Errorf("the entry was decrypted without the share of group %d", missingGroup)
		}
	}
}

func TestDecryptPanicsWithoutShares(t *testing.T) {
	batch := must.Get(NewBatch(newFixture(0).context, nil))
	defer func() { testutil.RequireErrorContains(t, fmt.Errorf("%v", recover()), "without the shares of group 0") }()
	batch.Decrypt()
}

func TestCreateSharesRejectsInvalidArguments(t *testing.T) {
	f := newFixture(0)
	batch := must.Get(NewBatch(f.context, nil))
	for _, key := range []*SecretKey{f.keys[1], nil, {}} {
		_, err := batch.CreateShares(0, key)
		testutil.RequireErrorContains(t, err, "not the secret key of group 0")
	}
	_, err := batch.CreateShares(3, f.keys[0])
	testutil.RequireErrorContains(t, err, "group is 3")
}

func TestAddSharesRejectsModifiedAndForeignShares(t *testing.T) {
	f := newFixture(0)
	ciphertexts, expected := f.encryptEntries(2)
	batch, shares := f.createAllShares(ciphertexts)
	for offset := range shares[0] {
		if batch.AddShares(0, flipBit(shares[0], offset)) == nil {
			t.Errorf("a modification at offset %d was accepted", offset)
		}
	}
	_, reorderedShares := f.createAllShares([][]byte{ciphertexts[1], ciphertexts[0]})
	testutil.RequireErrorContains(t, batch.AddShares(0, reorderedShares[0]), "proof is invalid")
	testutil.RequireErrorContains(t, batch.AddShares(0, shares[1]), "proof is invalid")
	testutil.RequireErrorContains(t, batch.AddShares(-1, shares[0]), "group is -1")
	testutil.RequireErrorContains(t, must.Get(NewBatch(f.context, nil)).AddShares(0, nil), "size is 0 bytes")
	if !hasEntries(batch.Decrypt(), expected) {
		t.Error("rejected shares changed the batch")
	}
}

// A dishonest group knows its secret key, so it can prove anew after altering shares.
func TestAddSharesRejectsFalseSharesOfKeyHolder(t *testing.T) {
	f := newFixture(0)
	ciphertexts, _ := f.encryptEntries(2)
	batch, shares := f.createAllShares(ciphertexts)
	honestShares, honestPrefix := batch.shares[0], shares[0][:len(shares[0])-proofSize]
	addOffsetShares := func(offsets ...*edwards25519.Scalar) error {
		encoded := bytes.Clone(honestPrefix)
		for index, offset := range offsets {
			share := multiplyGenerator(offset)
			copy(getEncodedShare(encoded, index), curve.AppendRistretto(nil, share.Add(share, honestShares[index])))
		}
		transcript := batch.computeSharesTranscript(0, encoded)
		equality := statement{transcript: transcript, base: computeWeightedSum(transcript, batch.ephemerals)}
		return batch.AddShares(0, equality.appendProof(encoded, f.keys[0].scalar))
	}
	zero, offset := edwards25519.NewScalar(), hashToScalar("test")
	if err := addOffsetShares(zero, zero); err != nil {
		t.Fatal(err)
	}
	testutil.RequireErrorContains(t, addOffsetShares(zero, offset), "proof is invalid")
	// These offsets cancel in an unweighted sum.
	testutil.RequireErrorContains(t, addOffsetShares(offset, edwards25519.NewScalar().Negate(offset)), "proof is invalid")
	// These cancel if the weights do not depend on the shares.
	transcript := batch.computeSharesTranscript(0, honestPrefix)
	negatedWeight := edwards25519.NewScalar().Negate(computeWeight(transcript, 0))
	testutil.RequireErrorContains(t, addOffsetShares(computeWeight(transcript, 1), negatedWeight), "proof is invalid")
}

func FuzzAddShares(fuzz *testing.F) {
	f := newFixture(0)
	ciphertexts, _ := f.encryptEntries(2)
	_, shares := f.createAllShares(ciphertexts)
	initial := must.Get(NewBatch(f.context, ciphertexts))
	fuzz.Add(1, shares[1])
	fuzz.Fuzz(func(t *testing.T, group int, encoded []byte) {
		batch := *initial
		isOriginal := group == 1 && bytes.Equal(encoded, shares[1])
		if err := batch.AddShares(group, encoded); (err == nil) != isOriginal || batch.HasShares(group) != isOriginal {
			t.Errorf("error is %v, expected only the original shares to be added", err)
		}
	})
}

func BenchmarkBatch(b *testing.B) {
	for _, count := range []int{16, 128, 800} {
		f := newFixture(0)
		ciphertexts, _ := f.encryptEntries(count)
		batch, shares := f.createAllShares(ciphertexts)
		measureStage := func(name string, runStage func()) {
			b.Run(fmt.Sprintf("%s/%d", name, count), func(b *testing.B) {
				for b.Loop() {
					runStage()
				}
			})
		}
		measureStage("NewBatch", func() { must.Get(NewBatch(f.context, ciphertexts)) })
		measureStage("CreateShares", func() { must.Get(batch.CreateShares(0, f.keys[0])) })
		measureStage("AddShares", func() {
			batch.encodedShares[1] = nil
			must.Get(batch, batch.AddShares(1, shares[1]))
		})
		measureStage("Decrypt", func() { batch.Decrypt() })
	}
}
