package attempt

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

var testRound = Round{LedgerID: [32]byte{1}, ConfigurationHash: [32]byte{2}, Number: 3}

// fixture is a round with the secrets of all groups.
type fixture struct {
	*Encrypter
	random  *rand.ChaCha8
	secrets [GroupCount][]byte
	keys    [GroupCount]SessionKey
}

func newFixture(round Round) *fixture {
	f := &fixture{random: rand.NewChaCha8([32]byte{})}
	for group := range f.keys {
		f.secrets[group] = bytes.Repeat([]byte{byte(group + 1)}, 32)
		f.keys[group] = DeriveSessionKey(f.secrets[group], round, Nonce{byte(group)})
	}
	f.Encrypter = NewEncrypter(must.Get(NewContext(round, ListPublicKeys(f.keys))))
	return f
}

func (f *fixture) generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = f.random.Read(data)
	return data
}

func (f *fixture) generateKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(f.generateBytes(ed25519.SeedSize))
}

func (f *fixture) generateAttempts(count int) (attempts []Attempt) {
	for range count {
		attempts = append(attempts, Attempt(f.generateBytes(Size)))
	}
	return attempts
}

func (f *fixture) createShares(attempts []Attempt, group int) []byte {
	return must.Get(NewBatch(f.context, attempts).CreateShares(group, f.secrets[group], f.keys[group].Nonce))
}

func (f *fixture) decryptAttempts(attempts ...Attempt) []Plaintext {
	batch := NewBatch(f.context, attempts)
	for group := range GroupCount {
		must.Succeed(batch.AddShares(group, f.createShares(attempts, group)))
	}
	return batch.Decrypt()
}

// openBody returns what every replica knows of a decided attempt.
func (f *fixture) openBody(a Attempt) (ephemeral representative, plaintext body) {
	f.decryptAttempts(a)[0].CipherKey.applyKeystream(plaintext[:], a.getBody()[:], 0)
	return f.context.maskHead((*representative)(a[:]), a.getBody()), plaintext
}

// encryptPlaintext is a member that chooses every byte of its body.
func (f *fixture) encryptPlaintext(plaintext body) (a Attempt) {
	*a.getBody() = plaintext
	f.encryptBody(&a, newKeystream([64]byte(f.generateBytes(64))))
	return a
}

func TestEntriesKeepTheirKeyAndPayload(t *testing.T) {
	f := newFixture(testRound)
	var attempts []Attempt
	var expected []Plaintext
	for _, size := range slices.Repeat([]int{1, 2, 255, 256, 1023, MaxPayloadSize}, 20) {
		key, payload := f.generateKey(), f.generateBytes(size)
		attempts = append(attempts, must.Get(f.Encrypt(key, payload, f.random)))
		expected = append(expected, Plaintext{PublicKey: [32]byte(key[ed25519.SeedSize:]), Payload: payload})
	}
	for index, actual := range f.decryptAttempts(attempts...) {
		testutil.RequireEqual(t, "public key", actual.PublicKey, expected[index].PublicKey)
		testutil.RequireEqual(t, "payload", string(actual.Payload), string(expected[index].Payload))
		delivered := attempts[index].GetEncryptedPayload().Decrypt(&actual.CipherKey, new(EncryptedPayload))
		testutil.RequireEqual(t, "payload that a member decrypts", string(delivered), string(actual.Payload))
	}
	testutil.RequireEqual(t, "plaintext count of an empty batch", len(f.decryptAttempts()), 0)
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	f := newFixture(testRound)
	_, err := f.Encrypt(f.generateKey(), nil, f.random)
	testutil.RequireErrorContains(t, err, "payload has 0 bytes")
	_, err = f.Encrypt(f.generateKey(), make([]byte, MaxPayloadSize+1), f.random)
	testutil.RequireErrorContains(t, err, "payload has 1025 bytes")
	_, err = f.Encrypt(f.generateKey()[:32], []byte{1}, f.random)
	testutil.RequireErrorContains(t, err, "oneTimeKey has 32 bytes")
	_, err = f.Encrypt(f.generateKey(), []byte{1}, iotest.ErrReader(errors.New("no entropy")))
	testutil.RequireErrorContains(t, err, "no entropy")
	_, err = NewKeyStore(nil, iotest.ErrReader(errors.New("no entropy")))
	testutil.RequireErrorContains(t, err, "no entropy")
	_, err = NewContext(testRound, [GroupCount]PublicKey{f.keys[0].PublicKey, {2}, f.keys[2].PublicKey})
	testutil.RequireErrorContains(t, err, "of group 1 for round 3 is not a curve point")
	testutil.RequireErrorContains(t, NewBatch(f.context, nil).AddShares(GroupCount, nil), "group is 3")
}

// listEdgeRepresentatives has 0, 1, p-1, p, p+1 and 2^255-1, with both signs.
func listEdgeRepresentatives() (edges []representative) {
	for _, lowByte := range []byte{0, 1, 0xec, 0xed, 0xee, 0xff} {
		r := representative{lowByte}
		if lowByte > 1 {
			copy(r[1:], append(bytes.Repeat([]byte{0xff}, 30), 0x7f))
		}
		edges = append(edges, r)
		r[31] |= 0x80
		edges = append(edges, r)
	}
	return edges
}

func hasPrimeOrder(p *point) bool {
	inverse := new(scalar).Invert(cofactor)
	return new(point).ScalarMult(inverse, new(point).MultByCofactor(p)).Equal(p) == 1
}

// An error after the decision would stop the ledger, and a key outside the subgroup would mark a decoy.
func TestEveryStringDecrypts(t *testing.T) {
	f := newFixture(testRound)
	attempts := append(f.generateAttempts(64), Attempt{}, Attempt(bytes.Repeat([]byte{0xff}, Size)))
	for _, edge := range listEdgeRepresentatives() {
		chosen := f.generateAttempts(1)[0]
		head := f.context.maskHead(&edge, chosen.getBody())
		copy(chosen[:], head[:])
		attempts = append(attempts, chosen)
		for _, filler := range []byte{0, 0xff} {
			plaintext := body(bytes.Repeat([]byte{filler}, bodySize))
			copy(plaintext[:], edge[:])
			attempts = append(attempts, f.encryptPlaintext(plaintext))
		}
	}
	identityCount := 0
	for index, plaintext := range f.decryptAttempts(attempts...) {
		key, err := new(point).SetBytes(plaintext.PublicKey[:])
		if err != nil || !hasPrimeOrder(key) || [32]byte(key.Bytes()) != plaintext.PublicKey || len(plaintext.Payload) != MaxPayloadSize {
			t.Fatalf("attempt %d has the key %x and %d bytes", index, plaintext.PublicKey, len(plaintext.Payload))
		}
		identityCount += key.Equal(edwards25519.NewIdentityPoint())
	}
	testutil.RequireEqual(t, "number of identity keys", identityCount, 4)
}

// A virtual machine that is restored twice repeats its generator.
func TestRepeatedRandomnessRepeatsNoNonce(t *testing.T) {
	f := newFixture(testRound)
	key, payload, otherKeys := f.generateKey(), f.generateBytes(MaxPayloadSize), newFixture(testRound)
	otherKeys.keys[1] = DeriveSessionKey(f.secrets[1], testRound, Nonce{9})
	otherKeys.Encrypter = NewEncrypter(must.Get(NewContext(testRound, ListPublicKeys(otherKeys.keys))))
	names := map[representative]string{}
	for _, c := range []struct {
		name    string
		f       *fixture
		key     ed25519.PrivateKey
		payload []byte
		random  byte
	}{
		{"first", f, key, payload, 0},
		{"next round", newFixture(Round{testRound.LedgerID, testRound.ConfigurationHash, 4}), key, payload, 0},
		{"other session", otherKeys, key, payload, 0},
		{"other key", f, f.generateKey(), payload, 0},
		{"shorter payload", f, key, payload[:1023], 0},
		{"fresh randomness", f, key, payload, 1},
	} {
		ephemeral, plaintext := c.f.openBody(must.Get(c.f.Encrypt(c.key, c.payload, rand.NewChaCha8([32]byte{c.random}))))
		for _, nonce := range []representative{ephemeral, representative(plaintext[:])} {
			if earlier, isRepeated := names[nonce]; isRepeated {
				t.Errorf("%q repeats a nonce of %q", c.name, earlier)
			}
			names[nonce] = c.name
		}
	}
}

// Every replica knows the signature of a saved entry.
func TestSavedEntryCannotBeSavedAgain(t *testing.T) {
	f := newFixture(testRound)
	original := must.Get(f.Encrypt(f.generateKey(), f.generateBytes(MaxPayloadSize), f.random))
	saved := f.decryptAttempts(original)[0]
	_, plaintext := f.openBody(original)
	testutil.RequireEqual(t, "key in the same context", f.decryptAttempts(f.encryptPlaintext(plaintext))[0].PublicKey, saved.PublicKey)
	for _, round := range listOtherRounds() {
		later := newFixture(round)
		for _, replayed := range later.decryptAttempts(original, later.encryptPlaintext(plaintext)) {
			if replayed.PublicKey == saved.PublicKey {
				t.Errorf("a replay in %+v has the saved entry's key", round)
			}
		}
	}
	for _, offset := range []int{0, lengthOffset, dataOffset, bodySize - 1} {
		changed := plaintext
		changed[offset] ^= 1
		if f.decryptAttempts(f.encryptPlaintext(changed))[0].PublicKey == saved.PublicKey {
			t.Errorf("a change of byte %d keeps the saved entry's key", offset)
		}
	}
}

// With the response alone, anybody could otherwise choose t after c and sign for any key.
func TestChallengeCoversTheCommitment(t *testing.T) {
	f := newFixture(testRound)
	var first, second body
	second[0] = 1
	if f.context.computeChallenge(&first).Equal(f.context.computeChallenge(&second)) == 1 {
		t.Error("two commitments have the same challenge")
	}
}

func listOtherRounds() []Round {
	return []Round{
		{[32]byte{9}, testRound.ConfigurationHash, testRound.Number},
		{testRound.LedgerID, [32]byte{9}, testRound.Number},
		{testRound.LedgerID, testRound.ConfigurationHash, testRound.Number + 1},
	}
}

func TestBlindChangeDestroysThePayload(t *testing.T) {
	f := newFixture(testRound)
	payload := f.generateBytes(MaxPayloadSize)
	original := must.Get(f.Encrypt(f.generateKey(), payload, f.random))
	var attempts []Attempt
	for offset := 0; offset < Size; offset += 7 {
		attempts = append(attempts, original)
		attempts[len(attempts)-1][offset] ^= 1 << (offset % 8)
	}
	for index, plaintext := range f.decryptAttempts(attempts...) {
		if bytes.Equal(plaintext.Payload[:16], payload[:16]) || bytes.Equal(plaintext.Payload[512:528], payload[512:528]) {
			t.Fatalf("a change of byte %d leaves a part of the payload readable", 7*index)
		}
	}
}

// The other two groups give out keys whose logarithms they know, or that cancel the third.
func TestTwoGroupsCannotDecrypt(t *testing.T) {
	for honest := range GroupCount {
		f := newFixture(testRound)
		payload := f.generateBytes(MaxPayloadSize)
		attempts := []Attempt{must.Get(f.Encrypt(f.generateKey(), payload, f.random))}
		batch := NewBatch(f.context, attempts)
		for group := range GroupCount {
			must.Succeed(batch.AddShares(group, f.createShares(attempts, group)))
		}
		batch.shares[honest][0].Set(&batch.ephemerals[0])
		if bytes.Equal(batch.Decrypt()[0].Payload, payload) {
			t.Errorf("the payload is readable without the share of group %d", honest)
		}
	}
}

// forgeShares returns the shares of group 0 after change, with the proof that its key gives for them.
func (f *fixture) forgeShares(attempts []Attempt, change func(shares []point)) []byte {
	batch := NewBatch(f.context, attempts)
	must.Get(batch.CreateShares(0, f.secrets[0], f.keys[0].Nonce))
	change(batch.shares[0])
	return batch.appendProof(curve.AppendAffine(nil, listPointers(batch.shares[0])...), 0, deriveSecretKey(f.secrets[0], testRound, f.keys[0].Nonce))
}

// Otherwise a group could destroy an attempt that it alone can read, and recognize its retry.
func TestTorsionInSharesChangesNoEntry(t *testing.T) {
	f := newFixture(testRound)
	attempts := f.generateAttempts(len(torsionPoints))
	batch := NewBatch(f.context, attempts)
	testutil.RequireSuccess(t, batch.AddShares(0, f.forgeShares(attempts, func(shares []point) {
		for index := range shares {
			shares[index].Add(&shares[index], &torsionPoints[index])
		}
	})))
	must.Succeed(errors.Join(batch.AddShares(1, f.createShares(attempts, 1)), batch.AddShares(2, f.createShares(attempts, 2))))
	for index, expected := range f.decryptAttempts(attempts...) {
		testutil.RequireEqual(t, "cipher key", batch.Decrypt()[index].CipherKey, expected.CipherKey)
	}
}

func TestIncorrectSharesAreRefused(t *testing.T) {
	f, generator := newFixture(testRound), edwards25519.NewGeneratorPoint()
	attempts := f.generateAttempts(70)
	valid, batch := f.createShares(attempts, 0), NewBatch(f.context, attempts)
	weights := make([]byte, 2*weightSize)
	readKeystream(newKeystream(batch.computeTranscript(0, valid[:len(valid)-proofSize])), weights)
	cases := map[string][]byte{
		"empty": nil, "truncated": valid[1:], "other group": f.createShares(attempts, 1), "other batch": f.createShares(f.generateAttempts(70), 0),
		"last is wrong": f.forgeShares(attempts, func(shares []point) { shares[69].Add(&shares[69], generator) }),
		"swapped":       f.forgeShares(attempts, func(shares []point) { shares[0], shares[1] = shares[1], shares[0] }),
		"errors cancel under the weights of the correct shares": f.forgeShares(attempts, func(shares []point) {
			shares[0].Add(&shares[0], new(point).ScalarBaseMult(curve.ReduceScalar(weights[weightSize:])))
			shares[1].Subtract(&shares[1], new(point).ScalarBaseMult(curve.ReduceScalar(weights[:weightSize])))
		}),
	}
	for _, offset := range []int{0, 31, 63, len(valid) - 64, len(valid) - 33, len(valid) - 32, len(valid) - 1} {
		changed := bytes.Clone(valid)
		changed[offset] ^= 0x80
		cases[fmt.Sprint("byte ", offset)] = changed
	}
	for name, encoded := range cases {
		if batch.AddShares(0, encoded) == nil || batch.HasShares(0) {
			t.Fatalf("%s: the shares are accepted", name)
		}
	}
	testutil.RequireSuccess(t, errors.Join(batch.AddShares(0, valid), batch.AddShares(0, valid)))
	_, err := batch.CreateShares(1, f.secrets[1], Nonce{9})
	testutil.RequireErrorContains(t, err, "does not give the key of group 1")
}

// A longer round duration reopens round numbers under another configuration.
func TestSessionKeyCoversAllItsInputs(t *testing.T) {
	secret := []byte("secret")
	keys := []SessionKey{DeriveSessionKey([]byte("rotated"), testRound, Nonce{}), DeriveSessionKey(secret, testRound, Nonce{1})}
	for _, round := range listOtherRounds() {
		keys = append(keys, DeriveSessionKey(secret, round, Nonce{}))
	}
	for index, key := range keys {
		if key.PublicKey == DeriveSessionKey(secret, testRound, Nonce{}).PublicKey {
			t.Errorf("variation %d has the same public key", index)
		}
	}
}

func TestKeyStoreRetiresEachKeyOnce(t *testing.T) {
	secret, store := []byte("secret"), must.Get(NewKeyStore([]byte("replica 0"), rand.NewChaCha8([32]byte{})))
	first := store.GetKey(secret, testRound)
	testutil.RequireEqual(t, "repeated key", store.GetKey(secret, testRound), first)
	testutil.RequireEqual(t, "key that another replica derives", DeriveSessionKey(secret, testRound, first.Nonce), first)
	testutil.RequireSuccess(t, store.RetireKey(testRound, first))
	second := store.GetKey(secret, testRound)
	store.RemoveKeys(func(round Round) bool { return round.Number <= testRound.Number })
	third := store.GetKey(secret, testRound)
	for index, key := range []SessionKey{first, second, {Nonce: third.Nonce}} {
		if err := store.RetireKey(testRound, key); !errors.Is(err, ErrKeyRetired) {
			t.Errorf("error for key %d is %v, expected %v", index, err, ErrKeyRetired)
		}
	}
	for name, other := range map[string]*KeyStore{
		"clone with the same generator": must.Get(NewKeyStore([]byte("replica 1"), rand.NewChaCha8([32]byte{}))),
		"restart with the same clock":   must.Get(NewKeyStore([]byte("replica 0"), rand.NewChaCha8([32]byte{1}))),
	} {
		if other.GetKey(secret, testRound) == first {
			t.Errorf("a %s has the same key", name)
		}
	}
}

// TestVectors pins every format. The last attempt is a decoy: it is not a result of Encrypt.
func TestVectors(t *testing.T) {
	f := newFixture(testRound)
	text := fmt.Appendf(nil, "ledger_id %x\nconfiguration_hash %x\nround %d\n", testRound.LedgerID, testRound.ConfigurationHash, testRound.Number)
	for group, key := range f.keys {
		text = fmt.Appendf(text, "group_secret %x\nnonce %x\nsession_key %x\n", f.secrets[group], key.Nonce, key.PublicKey)
	}
	text = fmt.Appendf(text, "context %x\n", f.context.GetDigest())
	var attempts []Attempt
	for _, size := range []int{5, MaxPayloadSize} {
		key, random := f.generateKey(), f.generateBytes(32)
		attempts = append(attempts, must.Get(f.Encrypt(key, f.generateBytes(size), bytes.NewReader(random))))
		text = fmt.Appendf(text, "one_time_seed %x\nrandom %x\n", key.Seed(), random)
	}
	attempts = append(attempts, f.generateAttempts(1)...)
	for group := range GroupCount {
		text = fmt.Appendf(text, "shares %x\n", f.createShares(attempts, group))
	}
	for index, plaintext := range f.decryptAttempts(attempts...) {
		text = fmt.Appendf(text, "attempt %x\ncipher_key %x\nentry_key %x\npayload %x\n", attempts[index], plaintext.CipherKey, plaintext.PublicKey, plaintext.Payload)
	}
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", text)
}

func BenchmarkMember(b *testing.B) {
	f := newFixture(testRound)
	key, payload := f.generateKey(), f.generateBytes(MaxPayloadSize)
	b.Run("NewEncrypter", func(b *testing.B) {
		for b.Loop() {
			NewEncrypter(f.context)
		}
	})
	b.Run("Encrypt", func(b *testing.B) {
		for b.Loop() {
			must.Get(f.Encrypt(key, payload, f.random))
		}
	})
}

func BenchmarkReplica(b *testing.B) {
	for _, attemptCount := range []int{160, 640} {
		f := newFixture(testRound)
		attempts := f.generateAttempts(attemptCount)
		batch, shares := NewBatch(f.context, attempts), [][]byte{1: f.createShares(attempts, 1), 2: f.createShares(attempts, 2)}
		must.Get(batch.CreateShares(0, f.secrets[0], f.keys[0].Nonce))
		must.Succeed(errors.Join(batch.AddShares(1, shares[1]), batch.AddShares(2, shares[2])))
		runStep := func(name string, step func()) {
			b.Run(fmt.Sprintf("K=%d/%s", attemptCount, name), func(b *testing.B) {
				for b.Loop() {
					step()
				}
			})
		}
		runStep("NewBatch", func() { NewBatch(f.context, attempts) })
		runStep("CreateShares", func() { must.Get(batch.CreateShares(0, f.secrets[0], f.keys[0].Nonce)) })
		runStep("AddShares", func() { must.Get(batch.decodeVerifiedShares(1, shares[1])) })
		runStep("Decrypt", func() { batch.Decrypt() })
	}
}
