package submission_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/testutil"
)

// TestWholeRound runs members, workers, aggregators and replicas with the tables of both loads.
func TestWholeRound(t *testing.T) {
	for _, c := range []struct{ attemptCount, writeCount, cellCount int }{{160, 8, 128}, {576, 32, 512}} {
		round := newRound(6, c.attemptCount)
		parameters := &round.Configuration.Parameters
		parameters.WriteCount, parameters.CellCount = c.writeCount, c.cellCount
		f, secret := newFixture(t, round), []byte("secret")
		var stores [dpf.GroupCount]*attempt.KeyStore
		var keys [dpf.GroupCount]attempt.SessionKey
		for group := range stores {
			stores[group] = must.Get(attempt.NewKeyStore(nil, f.random))
			keys[group] = stores[group].GetKey(secret, round.GetID())
		}
		context := must.Get(attempt.NewContext(round.GetID(), attempt.ListPublicKeys(keys)))

		payloads, encrypter := map[[32]byte][]byte{}, attempt.NewEncrypter(context)
		for member, usedCount := range []int{0, 1, c.writeCount, 0, c.writeCount - 1, 3} {
			attempts := generateAttempts(f.random)
			for index := range usedCount {
				key, payload := ed25519.NewKeyFromSeed(attempts[index][:32]), bytes.Clone(attempts[index][32:][:attempt.MaxPayloadSize])
				payloads[[32]byte(key[32:])], attempts[index] = payload, must.Get(encrypter.Encrypt(key, payload, f.random))
			}
			prepared := must.Get(submission.Prepare(round, uint32(member), c.writeCount, testEntropy, f.random))
			late := must.Get(prepared.Finish(context.GetDigest(), attempts, usedCount))
			for group, collection := range f.collections {
				must.Succeed(errors.Join(collection.AddEarly(uint32(member), c.writeCount, prepared.GetEarlyParts()[group], nil), collection.AddLate(uint32(member), late[group], nil)))
			}
		}

		plan := must.Get(combine.NewPlan(submission.GetCellGeometry(*parameters), c.attemptCount, 6*c.writeCount))
		var sessions [dpf.GroupCount]*combine.Session
		for group, collection := range f.collections {
			items, _ := collection.Close(context.GetDigest())
			accepted := combine.Accepted{
				Sum: must.Get(collection.SumCounts(slices.Repeat([]bool{true}, len(items)))), Keys: keys, ListDigests: slices.Repeat([]attempt.Digest{context.GetDigest()}, dpf.GroupCount),
			}
			sessions[group] = must.Get(combine.NewSession(combine.Options{Plan: plan, Round: round.GetID(), Group: uint8(group), Random: f.random}))
			must.Succeed(errors.Join(sessions[group].SetAccepted(accepted, stores[group]), sessions[group].SetTable(must.Get(collection.TakeTable()))))
		}
		for index := range 20 * dpf.GroupCount {
			for _, outgoing := range sessions[index%dpf.GroupCount].TakeMessages() {
				must.Succeed(sessions[outgoing.Group].Handle(uint8(index%dpf.GroupCount), outgoing.Message))
			}
		}

		result, _ := sessions[0].GetResult()
		testutil.RequireEqual(t, "attempt count", len(result.Attempts), c.attemptCount)
		batch := attempt.NewBatch(context, result.Attempts)
		for group, key := range keys {
			must.Succeed(batch.AddShares(group, must.Get(attempt.NewBatch(context, result.Attempts).CreateShares(group, secret, key.Nonce))))
		}
		for _, plaintext := range batch.Decrypt() {
			if bytes.Equal(payloads[plaintext.PublicKey], plaintext.Payload) {
				delete(payloads, plaintext.PublicKey)
			}
		}
		testutil.RequireEqual(t, "number of entries that are not in the block", len(payloads), 0)
	}
}

// A decoy's slot is uniform in all 64 bits, and every aggregator sees the slots.
func TestEveryBitOfASlotIsUniform(t *testing.T) {
	var setCounts [64]int
	valueCount, f := 0, newFixture(t, newRound(10, 4))
	for range 50 {
		f.startRound(f.round)
		written := slices.Concat(f.submitWrites(0, testAllowance), f.submitWrites(1, testAllowance))
		f.auditRound(listMembers(2), len(written))
		for value := range slices.Chunk(f.combineTables()[:128*cell.Size], cell.Size) {
			if slices.Contains(written, attempt.Attempt(value)) {
				valueCount++
				for bit := range setCounts {
					setCounts[bit] += int(cell.GetSlot((*cell.Cell)(value)) >> bit & 1)
				}
			}
		}
	}
	// The standard deviation of each count is below 10.
	if valueCount < 350 || slices.Min(setCounts[:]) < valueCount/2-45 || slices.Max(setCounts[:]) > valueCount/2+45 {
		t.Errorf("the bits of %d slots are set %v times", valueCount, setCounts)
	}
}

// TestVectors pins the late part's trailer and the item. The inputs are those of newInputs.
func TestVectors(t *testing.T) {
	parts, collection := buildEditedParts(t, func(*inputs) {}), submission.NewCollector(0).NewCollection(newInputs().round)
	must.Succeed(errors.Join(collection.AddEarly(0, 8, parts.Early[0], nil), collection.AddLate(0, parts.Late[0], nil)))
	items, _ := collection.Close(testKeys)
	writeSize := newInputs().round.GetGeometry().GetLateSize()
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", fmt.Appendf(nil, "round %x\nmember 0\ngroup 0\nsha256_of_early_part %x\nsha256_of_late_write %x\nlate_trailer %x\nitem_digest %x\nitem_tag %x\n",
		newInputs().round.GetID().Encode(), sha256.Sum256(parts.Early[0]), sha256.Sum256(parts.Late[0][:writeSize]), parts.Late[0][writeSize:], items[0].Digest, items[0].Tag))
}
