package combine

import (
	"bytes"
	"crypto/ed25519"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/must"
)

const (
	testMaxTotal = 1 << 12
	// smallAttemptCount attempts almost never collide in smallPlan.
	smallAttemptCount = 5
)

var (
	smallPlan   = must.Get(NewPlan(cell.Geometry{ProjectionCount: 3, CellCount: 16}, smallAttemptCount, testMaxTotal))
	defaultPlan = must.Get(NewPlan(cell.Geometry{ProjectionCount: 3, CellCount: 136}, 160, testMaxTotal))
	worldPlan   = must.Get(NewPlan(cell.Geometry{ProjectionCount: 3, CellCount: 512}, 640, testMaxTotal))

	groupSecrets = [groupCount][]byte{[]byte("secret 0"), []byte("secret 1"), []byte("secret 2")}
)

// envelope is a message in transit.
type envelope struct {
	sender, recipient uint8
	Message
}

// entry is a member's entry and the attempt that carries it.
type entry struct {
	publicKey [32]byte
	payload   []byte
	attempt   attempt.Attempt
}

// round is the members, aggregators and replicas of one round. Plain XOR shares stand for the DPF.
type round struct {
	plan     *Plan
	id       attempt.Round
	source   *rand.ChaCha8
	stores   [groupCount]*attempt.KeyStore
	sessions [groupCount]*Session
	accepted [groupCount]Accepted
	tables   [groupCount][]byte
	context  *attempt.Context
	entries  []entry

	// intercept may change a message before its delivery, and drops it by returning false.
	intercept func(*envelope) bool
	// sent has every message as its sender's session made it, and queue the undelivered ones.
	sent, queue []envelope
	errs        [groupCount]error
}

func newRound(plan *Plan, seed int) *round {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	r := &round{plan: plan, id: attempt.Round{LedgerID: [32]byte{1}, ConfigurationHash: [32]byte{2}, Number: 3}, source: rand.NewChaCha8(key)}
	for group := range r.stores {
		r.stores[group] = must.Get(attempt.NewKeyStore(nil, r.source))
	}
	return r.startSessions(r.announceKeys())
}

func (r *round) announceKeys() (keys [groupCount]attempt.SessionKey) {
	for group, store := range r.stores {
		keys[group] = store.GetKey(groupSecrets[group], r.id)
	}
	return keys
}

// startSessions starts a round without submissions, whose audit lists name keys.
func (r *round) startSessions(keys [groupCount]attempt.SessionKey) *round {
	r.context = must.Get(attempt.NewContext(r.id, attempt.ListPublicKeys(keys)))
	for group := range r.sessions {
		r.sessions[group] = must.Get(NewSession(Options{Plan: r.plan, Round: r.id, Group: uint8(group), Random: r.source}))
		r.accepted[group] = Accepted{Hash: [32]byte{4}, Keys: keys, ListDigests: slices.Repeat([]attempt.Digest{r.context.GetDigest()}, groupCount)}
		r.tables[group] = r.generateBytes(r.plan.geometry.GetTableSize())
	}
	subtle.XORBytes(r.tables[2], r.tables[0], r.tables[1])
	return r
}

func (r *round) generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = r.source.Read(data)
	return data
}

func (r *round) getFormat() *cell.Format { return must.Get(cell.NewFormat(r.plan.geometry, r.id)) }

func (r *round) writeAttempt(a *attempt.Attempt) {
	format, slot := r.getFormat(), cell.Slot(r.source.Uint64())
	value := format.Encode(a, slot)
	for projection := range format.ProjectionCount {
		target := r.tables[0][(projection*format.CellCount+format.GetCellIndex(slot, projection))*cell.Size:]
		subtle.XORBytes(target, target, value[:])
	}
}

func (r *round) claimCount(total int) *round {
	for remaining := total; remaining >= 0; remaining -= 8 {
		proof, shares, err := count.Prove(nil, min(remaining, 8), 8, r.source)
		must.Succeed(err)
		for group := range shares {
			r.accepted[group].Sum.Add(must.Get(count.NewClaim(count.Statement{Allowance: 8, Group: uint8(group)}, &proof, &shares[group])))
		}
	}
	return r
}

// submitEntries writes and claims entryCount entries that look like sealed records.
func (r *round) submitEntries(entryCount int) *round {
	encrypter := attempt.NewEncrypter(r.context)
	for range entryCount {
		key := ed25519.NewKeyFromSeed(r.generateBytes(ed25519.SeedSize))
		e := entry{publicKey: [32]byte(key[ed25519.SeedSize:]), payload: r.generateBytes(attempt.MaxPayloadSize)}
		e.attempt = must.Get(encrypter.Encrypt(key, e.payload, r.source))
		r.writeAttempt(&e.attempt)
		r.entries = append(r.entries, e)
	}
	return r.claimCount(entryCount)
}

func (r *round) recordStep(group uint8, err error) {
	r.errs[group] = err
	for _, outgoing := range r.sessions[group].TakeMessages() {
		var received Message
		must.Succeed(codec.Unmarshal(codec.Marshal(outgoing.Message), &received))
		r.sent, r.queue = append(r.sent, envelope{group, outgoing.Group, *outgoing.Message}), append(r.queue, envelope{group, outgoing.Group, received})
	}
}

// deliverMessages delivers in random order until no message is left.
func (r *round) deliverMessages() *round {
	for group := range uint8(groupCount) {
		r.recordStep(group, r.errs[group])
	}
	for len(r.queue) > 0 {
		index := rand.New(r.source).IntN(len(r.queue))
		e := r.queue[index]
		if r.queue = slices.Delete(r.queue, index, index+1); r.intercept == nil || r.intercept(&e) {
			r.recordStep(e.recipient, r.sessions[e.recipient].Handle(e.sender, &e.Message))
		}
	}
	return r
}

// runSessions supplies the inputs, and delivers all messages.
func (r *round) runSessions() *round {
	for group, s := range r.sessions {
		r.recordStep(uint8(group), s.SetTable(bytes.Clone(r.tables[group])))
		r.recordStep(uint8(group), s.SetAccepted(r.accepted[group], r.stores[group]))
	}
	return r.deliverMessages()
}

func (r *round) getResult(group uint8) *Result {
	result, _ := r.sessions[group].GetResult()
	return result
}

func (r *round) hasSent(group uint8, step Step) bool {
	return slices.ContainsFunc(r.sent, func(e envelope) bool { return e.sender == group && e.Step == step })
}

// createShares is a replica of group after the decision of attempts.
func (r *round) createShares(group int, attempts []attempt.Attempt) []byte {
	return must.Get(attempt.NewBatch(r.context, attempts).CreateShares(group, groupSecrets[group], r.accepted[group].Keys[group].Nonce))
}

func (r *round) decryptAttempts(attempts []attempt.Attempt) []attempt.Plaintext {
	batch := attempt.NewBatch(r.context, attempts)
	must.Get(batch.CreateShares(0, groupSecrets[0], r.accepted[0].Keys[0].Nonce))
	must.Succeed(batch.AddShares(1, r.createShares(1, attempts)))
	must.Succeed(batch.AddShares(2, r.createShares(2, attempts)))
	return batch.Decrypt()
}
