package writer

import (
	"crypto/ecdh"
	"math"
	"slices"
	"sync/atomic"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// roster reads the history of the members' keys from the stored configurations.
type roster struct {
	genesis  *ledger.Genesis
	ledgerID ledger.Hash
	store    *store.Store
	keyring  *config.Keyring
	trace    atomic.Pointer[rosterTrace]
}

// rosterTrace is what the stored configurations tell about this member.
type rosterTrace struct {
	// sequence is that of the store's configuration.
	sequence uint64
	// isFound means that one of them has a key of the key file.
	isFound bool
	index   uint32
	// admissionHeight is the block that admitted the member, or 0 for the genesis.
	admissionHeight uint64
	// Up to the block at lostKeyHeight and lostKeyRound the member may have used another key
	// file, whose entry secret this one lacks. Both are 0 if it never did.
	lostKeyHeight, lostKeyRound uint64
}

func (r *roster) listTransitions() []*ledger.Block { return r.store.GetTransitions(math.MaxUint64) }

func (r *roster) getTimeline() ledger.Timeline {
	return ledger.NewTimeline(r.genesis, r.listTransitions())
}

// visitMemberKeys calls visit, in order, for each admission and rotation that the store
// knows. header is zero for the genesis.
func (r *roster) visitMemberKeys(visit func(member *ledger.Member, header *ledger.Header, isAdmission bool)) {
	visitAll := func(members []ledger.Member, header *ledger.Header, isAdmission bool) {
		for index := range members {
			visit(&members[index], header, isAdmission)
		}
	}
	visitAll(r.genesis.Configuration.Members, &ledger.Header{}, true)
	for _, block := range r.listTransitions() {
		visitAll(block.Change.Admit, &block.Header, true)
		visitAll(block.Change.Rotate, &block.Header, false)
	}
}

// hasKeyOf reports whether the key file has the signing key or the seal key of member.
func (r *roster) hasKeyOf(member *ledger.Member) bool {
	keyring := r.keyring
	return keyring.FindSigningKey(member.PublicKey) != nil ||
		slices.ContainsFunc(keyring.SealKeys, func(key *ecdh.PrivateKey) bool { return ledger.PublicKey(key.PublicKey().Bytes()) == member.SealKey })
}

func (r *roster) getTrace() *rosterTrace {
	trace := &rosterTrace{sequence: r.store.Tip().Configuration.Sequence}
	if cached := r.trace.Load(); cached != nil && cached.sequence == trace.sequence {
		return cached
	}
	name := ""
	r.visitMemberKeys(func(member *ledger.Member, _ *ledger.Header, _ bool) {
		if r.hasKeyOf(member) {
			name, trace.isFound = member.Name, true
		}
	})
	// A rotation keeps every seal key, so a missing one shows that the key file was replaced.
	memberCount, isKeyLost := uint32(0), false
	r.visitMemberKeys(func(member *ledger.Member, header *ledger.Header, isAdmission bool) {
		if isAdmission {
			memberCount++
		}
		if member.Name != name {
			return
		}
		if isAdmission {
			trace.index, trace.admissionHeight = memberCount-1, header.Height
		}
		if isKeyLost {
			trace.lostKeyHeight, trace.lostKeyRound = header.Height, header.Round
		}
		isKeyLost = !r.hasKeyOf(member)
	})
	r.trace.Store(trace)
	return trace
}

// listSealKeyOwners returns the name for every seal key of latest and of the stored configurations.
func (r *roster) listSealKeyOwners(latest *ledger.Configuration) map[ledger.PublicKey]string {
	names := map[ledger.PublicKey]string{}
	r.visitMemberKeys(func(member *ledger.Member, _ *ledger.Header, _ bool) { names[member.SealKey] = member.Name })
	for _, member := range latest.Members {
		names[member.SealKey] = member.Name
	}
	return names
}
