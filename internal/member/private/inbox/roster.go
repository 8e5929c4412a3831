package inbox

import (
	"crypto/ecdh"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/ledger"
)

// roster is the history of the members' keys up to some height. An old seal key never
// expires, because the first release kept a sealed record queued for any time.
type roster struct {
	*ledger.History

	keyring []*ecdh.PrivateKey
	// retiredSealKeys holds the former seal keys of each member index.
	retiredSealKeys map[int][]ledger.PublicKey
	// ownKeys holds the keys of the keyring that some configuration has named, newest
	// first. If there is one, ownIndex is the index of its member.
	ownKeys  []*ecdh.PrivateKey
	ownIndex int
}

// loadRoster returns the roster in force for the block after height.
func loadRoster(options Options, height uint64) (*roster, error) {
	r := &roster{History: ledger.NewHistory(options.Genesis), keyring: options.Keyring.SealKeys, retiredSealKeys: map[int][]ledger.PublicKey{}}
	r.updateOwnKeys()
	for _, block := range gate.All(options.Ledger.GetTransitions(height)) {
		if err := r.applyBlock(block); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *roster) applyBlock(block *ledger.Block) error {
	if block.Change == nil {
		return nil
	}
	previous := r.GetConfiguration()
	if err := r.ApplyTransitions(block.StripEntries()); err != nil {
		return fmt.Errorf("apply the change of block %d: %w", block.Header.Height, err)
	}
	for index, member := range previous.Members {
		if member.SealKey != r.GetConfiguration().Members[index].SealKey {
			r.retiredSealKeys[index] = append(r.retiredSealKeys[index], member.SealKey)
		}
	}
	r.updateOwnKeys()
	return nil
}

// findSealKey returns the index of the member that has key, or -1.
func findSealKey(configuration *ledger.Configuration, key *ecdh.PrivateKey) int {
	publicKey := ledger.PublicKey(key.PublicKey().Bytes())
	return slices.IndexFunc(configuration.Members, func(member ledger.Member) bool { return member.SealKey == publicKey })
}

func (r *roster) updateOwnKeys() {
	for _, key := range r.keyring {
		if index := findSealKey(r.GetConfiguration(), key); index >= 0 && r.lacksKey(r.GetConfiguration().Members[index].SealKey) {
			r.ownKeys, r.ownIndex = slices.Insert(r.ownKeys, 0, key), index
		}
	}
}

func (r *roster) lacksKey(publicKey ledger.PublicKey) bool {
	return !slices.ContainsFunc(r.ownKeys, func(key *ecdh.PrivateKey) bool { return ledger.PublicKey(key.PublicKey().Bytes()) == publicKey })
}

// listSealKeys returns every seal key that member index has had.
func (r *roster) listSealKeys(index int) []ledger.PublicKey {
	return append([]ledger.PublicKey{r.GetConfiguration().Members[index].SealKey}, r.retiredSealKeys[index]...)
}

// hasEveryOwnKey reports whether the keyring has every seal key that its member has had.
func (r *roster) hasEveryOwnKey() bool {
	return len(r.ownKeys) > 0 && !slices.ContainsFunc(r.listSealKeys(r.ownIndex), r.lacksKey)
}

// checkSealKey fails if the next block can hold records for a key that is still in
// force in latest and that the keyring lacks. Scanning on would silently lose them.
func (r *roster) checkSealKey(latest *ledger.Configuration) error {
	if len(r.ownKeys) == 0 || r.ownIndex >= len(latest.Members) {
		return nil
	}
	own := latest.Members[r.ownIndex]
	if own.Revoked || own.SealKey != r.GetConfiguration().Members[r.ownIndex].SealKey || !r.lacksKey(own.SealKey) {
		return nil
	}
	return fmt.Errorf("key_file lacks seal key %s of member %s: restart the node with the rotated key file", own.SealKey, own.Name)
}
