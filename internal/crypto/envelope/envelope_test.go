package envelope

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// fixture holds three group keys and a seeded source of randomness.
type fixture struct {
	random  *rand.ChaCha8
	keys    [groupCount]*SecretKey
	context Context
}

func newFixture(seed byte) *fixture {
	f := &fixture{random: rand.NewChaCha8([32]byte{seed})}
	var publicKeys [groupCount]PublicKey
	for group := range f.keys {
		f.keys[group] = must.Get(GenerateKey(f.random))
		publicKeys[group] = f.keys[group].PublicKey()
	}
	f.context = Context{LedgerID: [32]byte{1}, Round: 7, Key: must.Get(NewJointKey(publicKeys))}
	return f
}

func (f *fixture) generateBytes(size int) []byte {
	data := make([]byte, size)
	must.Get(f.random.Read(data))
	return data
}

func (f *fixture) generateOneTimeKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(f.generateBytes(ed25519.SeedSize))
}

// encryptEntries returns count entries. The first two have the extreme payload sizes.
func (f *fixture) encryptEntries(count int) (ciphertexts [][]byte, plaintexts []Plaintext) {
	plaintexts = []Plaintext{}
	for index := range count {
		key, payload := f.generateOneTimeKey(), f.generateBytes(1+index*index*(MaxPayloadSize-1)%MaxPayloadSize)
		ciphertexts = append(ciphertexts, must.Get(Encrypt(f.context, key, payload, f.random)))
		plaintexts = append(plaintexts, Plaintext{PublicKey: [32]byte(key[ed25519.SeedSize:]), Payload: payload})
	}
	return ciphertexts, plaintexts
}

// flipBit returns a copy of data with one bit of data[offset] inverted.
func flipBit(data []byte, offset int) []byte {
	modified := bytes.Clone(data)
	modified[offset] ^= 1 << (offset % 8)
	return modified
}

func TestEncryptRejectsInvalidArguments(t *testing.T) {
	f := newFixture(0)
	key := f.generateOneTimeKey()
	_, err := Encrypt(f.context, key, nil, f.random)
	testutil.RequireErrorContains(t, err, "payload has 0 bytes")
	_, err = Encrypt(f.context, key, make([]byte, MaxPayloadSize+1), f.random)
	testutil.RequireErrorContains(t, err, "payload has 1025 bytes")
	_, err = Encrypt(f.context, key[:32], []byte{1}, f.random)
	testutil.RequireErrorContains(t, err, "oneTimeKey has 32 bytes")
	_, err = Encrypt(Context{}, key, []byte{1}, f.random)
	testutil.RequireErrorContains(t, err, "Context.Key is nil")
	if _, err = Encrypt(f.context, key, []byte{1}, iotest.ErrReader(io.ErrClosedPipe)); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("error is %v, expected that of the random source", err)
	}
}

func TestProofCoversEveryCiphertextByte(t *testing.T) {
	f := newFixture(0)
	ciphertexts, _ := f.encryptEntries(1)
	if err := VerifyCiphertext(f.context, ciphertexts[0]); err != nil {
		t.Fatal(err)
	}
	for offset := range CiphertextSize {
		if VerifyCiphertext(f.context, flipBit(ciphertexts[0], offset)) == nil {
			t.Errorf("a modification at offset %d was accepted", offset)
		}
	}
	testutil.RequireErrorContains(t, VerifyCiphertext(f.context, nil), "size is 0 bytes")
	testutil.RequireErrorContains(t, VerifyCiphertext(f.context, append(ciphertexts[0], 0)), "size is 1220 bytes")
}

func TestCiphertextIsBoundToContext(t *testing.T) {
	f := newFixture(0)
	ciphertexts, _ := f.encryptEntries(1)
	contexts := [...]Context{f.context, f.context, f.context}
	contexts[0].LedgerID[31]++
	contexts[1].Round++
	contexts[2].Key = newFixture(1).context.Key
	for _, other := range contexts {
		testutil.RequireErrorContains(t, VerifyCiphertext(other, ciphertexts[0]), "proof is invalid")
		_, err := NewBatch(other, ciphertexts)
		testutil.RequireErrorContains(t, err, "index 0: proof is invalid")
	}
}

func TestIdentityEphemeralKeyIsRejected(t *testing.T) {
	c := newFixture(0).context
	ciphertext := make([]byte, proofOffset)
	ciphertext[0] = formatVersion
	ciphertext = statement{transcript: c.computeTranscript("ciphertext", ciphertext)}.appendProof(ciphertext, edwards25519.NewScalar())
	testutil.RequireErrorContains(t, VerifyCiphertext(c, ciphertext), "identity element")
}

func TestAttemptsOfOneEntryShareNoField(t *testing.T) {
	f := newFixture(0)
	key, payload := f.generateOneTimeKey(), []byte("container")
	encrypt := func(round uint64, seed byte) []byte {
		f.context.Round = round
		return must.Get(Encrypt(f.context, key, payload, rand.NewChaCha8([32]byte{seed})))
	}
	first := encrypt(1, 1)
	for name, retry := range map[string][]byte{"fresh randomness": encrypt(1, 2), "repeated randomness": encrypt(2, 1)} {
		const windowSize = 4
		for offset := range CiphertextSize - windowSize + 1 {
			if bytes.Equal(first[offset:offset+windowSize], retry[offset:offset+windowSize]) {
				t.Fatalf("%s: the attempts are equal at offset %d", name, offset)
			}
		}
	}
}

func FuzzVerifyCiphertext(fuzz *testing.F) {
	f := newFixture(0)
	ciphertexts, _ := f.encryptEntries(1)
	fuzz.Add(ciphertexts[0])
	fuzz.Fuzz(func(t *testing.T, ciphertext []byte) {
		if err := VerifyCiphertext(f.context, ciphertext); (err == nil) != bytes.Equal(ciphertext, ciphertexts[0]) {
			t.Errorf("error is %v, expected nil for the original ciphertext only", err)
		}
	})
}

func FuzzDecodeBody(fuzz *testing.F) {
	f := newFixture(0)
	fuzz.Add(encodeBody(f.context, f.generateOneTimeKey(), []byte("container")))
	fuzz.Fuzz(func(t *testing.T, prefix []byte) {
		body := make([]byte, bodySize)
		copy(body, prefix)
		plaintext, isValid := decodeBody(f.context, body)
		if !isValid {
			return
		}
		canonical := encodeBody(f.context, f.generateOneTimeKey(), plaintext.Payload)
		if len(plaintext.Payload) == 0 || !bytes.Equal(body[lengthOffset:], canonical[lengthOffset:]) {
			t.Errorf("a non-canonical body was accepted: %x", body)
		}
	})
}

func BenchmarkEncrypt(b *testing.B) {
	f := newFixture(0)
	key, payload := f.generateOneTimeKey(), f.generateBytes(MaxPayloadSize)
	for b.Loop() {
		must.Get(Encrypt(f.context, key, payload, f.random))
	}
}
