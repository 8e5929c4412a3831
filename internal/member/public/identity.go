package public

import (
	"crypto/ed25519"
	"slices"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/ledger"
)

// identity is the node's immutable status under one configuration.
type identity struct {
	configuration *ledger.Configuration
	membership    mailbox.Membership
	// keys are all of the node's keys, newest last.
	keys []ed25519.PrivateKey
	// key is the one that servers accept, or nil. index is valid unless it is nil.
	key         ed25519.PrivateKey
	index       uint32
	isNewestKey bool
	// namedKey is the newest of keys that any configuration so far has named, or nil.
	namedKey ed25519.PrivateKey
	// name is empty unless the configuration has one of keys, possibly revoked.
	name string
}

// loadIdentity returns the identity under configuration, which transitions lead to.
func loadIdentity(keys []ed25519.PrivateKey, genesis *ledger.Genesis, transitions []*ledger.Block, configuration *ledger.Configuration) *identity {
	earlier := &identity{keys: keys, membership: mailbox.MembershipUnknown}
	for _, key := range keys {
		only := []ed25519.PrivateKey{key}
		if findKey(only, genesis.Configuration.Members) >= 0 || slices.ContainsFunc(transitions, func(block *ledger.Block) bool {
			return findKey(only, block.Change.Admit) >= 0 || findKey(only, block.Change.Rotate) >= 0
		}) {
			earlier.membership, earlier.namedKey = mailbox.MembershipActive, key
		}
	}
	return earlier.applyConfiguration(configuration)
}

// findKey returns the index of the last of members that has one of keys, or -1.
func findKey(keys []ed25519.PrivateKey, members []ledger.Member) int {
	index := -1
	for _, key := range keys {
		publicKey := ledger.GetPublicKey(key)
		index = max(index, slices.IndexFunc(members, func(m ledger.Member) bool { return m.PublicKey == publicKey }))
	}
	return index
}

// applyConfiguration returns the identity under a configuration that is not older than i's.
func (i *identity) applyConfiguration(configuration *ledger.Configuration) *identity {
	if configuration == i.configuration {
		return i
	}
	next := &identity{configuration: configuration, keys: i.keys, namedKey: i.namedKey, membership: mailbox.MembershipUnknown}
	for keyIndex, key := range slices.Backward(i.keys) {
		if index, isFound := configuration.FindMember(ledger.GetPublicKey(key)); isFound {
			next.key, next.namedKey, next.index, next.isNewestKey = key, key, index, keyIndex == len(i.keys)-1
			next.name, next.membership = configuration.Members[index].Name, mailbox.MembershipActive
			if configuration.Members[index].Pending {
				next.membership = mailbox.MembershipPending
			}
			return next
		}
	}
	if index := findKey(i.keys, configuration.Members); index >= 0 {
		next.name, next.membership = configuration.Members[index].Name, mailbox.MembershipRevoked
	} else if i.membership != mailbox.MembershipUnknown {
		next.membership = mailbox.MembershipKeyReplaced
	}
	return next
}

// getFetchKey returns the key for catch-up. A retired one gets the blocks up to its retirement.
func (i *identity) getFetchKey() ed25519.PrivateKey {
	if i.namedKey != nil {
		return i.namedKey
	}
	return i.keys[len(i.keys)-1]
}
