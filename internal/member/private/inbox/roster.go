package inbox

import (
	"crypto/ecdh"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// roster is the history of the members' keys up to some height. An old key never
// expires, because an author's node can keep a sealed record queued for any time.
type roster struct {
	options       Options
	configuration *ledger.Configuration
	// retiredKeys holds the former signing keys of each member, oldest first.
	retiredKeys map[uint32][]ledger.PublicKey
	// sealKeys holds the keys of the keyring that some configuration has named, newest
	// first. If there is one, ownIndex is the index of its member.
	sealKeys []*ecdh.PrivateKey
	ownIndex int
}

// loadRoster returns the roster in force for the block after height.
func loadRoster(options Options, height uint64) (*roster, error) {
	r := &roster{options: options, retiredKeys: map[uint32][]ledger.PublicKey{}}
	r.setConfiguration(options.Genesis.Configuration)
	for _, block := range options.Ledger.GetTransitions(height) {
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
	r.options.Pause()
	next, err := r.configuration.Apply(block.Change, block.Header.Round)
	if err != nil {
		return fmt.Errorf("apply the change of block %d: %w", block.Header.Height, err)
	}
	for index, member := range r.configuration.Members {
		if member.PublicKey != next.Members[index].PublicKey {
			r.retiredKeys[uint32(index)] = append(r.retiredKeys[uint32(index)], member.PublicKey)
		}
	}
	r.setConfiguration(next)
	return nil
}

func (r *roster) setConfiguration(configuration *ledger.Configuration) {
	r.configuration = configuration
	for _, key := range r.options.Keyring.SealKeys {
		publicKey := ledger.PublicKey(key.PublicKey().Bytes())
		index := slices.IndexFunc(configuration.Members, func(member ledger.Member) bool { return member.SealKey == publicKey })
		if index >= 0 && !r.hasSealKey(publicKey) {
			r.sealKeys, r.ownIndex = slices.Insert(r.sealKeys, 0, key), index
		}
	}
}

func (r *roster) hasSealKey(publicKey ledger.PublicKey) bool {
	return slices.ContainsFunc(r.sealKeys, func(key *ecdh.PrivateKey) bool { return ledger.PublicKey(key.PublicKey().Bytes()) == publicKey })
}

// checkSealKey fails if the next block can hold records for a key that is still in
// force in latest and that the keyring lacks. Scanning on would silently lose them.
func (r *roster) checkSealKey(latest *ledger.Configuration) error {
	if len(r.sealKeys) == 0 || r.ownIndex >= len(latest.Members) {
		return nil
	}
	own := latest.Members[r.ownIndex]
	if own.Revoked || own.SealKey != r.configuration.Members[r.ownIndex].SealKey || r.hasSealKey(own.SealKey) {
		return nil
	}
	return fmt.Errorf("key_file lacks seal key %s of member %s: restart the node with the rotated key file", own.SealKey, own.Name)
}

// authenticateRecord reports whether a present or former key of the claimed author
// signed record.
func (r *roster) authenticateRecord(record *seal.AssembledRecord) (name string, isKeyRetired, ok bool) {
	if uint64(record.Author) >= uint64(len(r.configuration.Members)) {
		return "", false, false
	}
	isSignedBy := func(key ledger.PublicKey) bool {
		r.options.Pause()
		return record.IsSignedBy(key)
	}
	author := r.configuration.Members[record.Author]
	if isSignedBy(author.PublicKey) {
		return author.Name, author.Revoked, true
	}
	return author.Name, true, slices.ContainsFunc(r.retiredKeys[record.Author], isSignedBy)
}
