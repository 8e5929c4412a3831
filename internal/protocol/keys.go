package protocol

import (
	"encoding/binary"
	"fmt"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

const (
	// MaxKeyCount bounds the rounds of one KeyAnnouncement.
	MaxKeyCount = 96
	// MemberKeyCount is the number of rounds in MemberKeys.
	MemberKeyCount = 32
	// NearRoundCount is the number of rounds, from the current one on, for which servers check at every
	// tick whether an aggregator has changed. Members have fixed no later round's keys.
	NearRoundCount = 3
	// MemberKeysSize is the size of an encoded MemberKeys.
	MemberKeysSize = 16 + MemberKeyCount*(len(attempt.PublicKey{})+len(KeysHint{}))
)

// GetMaxSendLead returns the most by which a member opens its send window before a round's start. It
// is below the three quarters of a round by which a worker takes a late part ahead.
func GetMaxSendLead(parameters ledger.Parameters) time.Duration {
	return parameters.RoundDuration * 70 / 100
}

// GetKeyMargin returns how long before the take a member fixes the round's keys. Otherwise a group could
// change its key too late for the writer. The member's share would then be accepted and empty, which
// mutes it unseen. With the earlier key, the member is told of a miss.
func GetKeyMargin(parameters ledger.Parameters) time.Duration { return parameters.RoundDuration / 8 }

// KeyAnnouncement has the session keys under which a replica would aggregate consecutive rounds. Every
// replica sends it to all replicas and to its own workers, so that a change of aggregator needs no new key.
type KeyAnnouncement struct {
	_                     struct{} `cbor:",toarray"`
	ConfigurationSequence uint64
	FirstRound            uint64
	Keys                  []attempt.SessionKey
	// Digests[i] covers Keys[i] and the keys of the other two groups' aggregators. It is zero if
	// the sender lacks one of those.
	Digests []attempt.Digest
}

// Validate checks the lengths of an untrusted announcement.
func (a *KeyAnnouncement) Validate() error {
	if len(a.Keys) > MaxKeyCount || len(a.Digests) != len(a.Keys) {
		return fmt.Errorf("key announcement has %d keys and %d digests, expected the same number, at most %d", len(a.Keys), len(a.Digests), MaxKeyCount)
	}
	return nil
}

// Find returns the key and the digest of round, or zeros. a may be nil.
func (a *KeyAnnouncement) Find(round uint64) (attempt.SessionKey, attempt.Digest) {
	if a == nil || round-a.FirstRound >= uint64(len(a.Keys)) {
		return attempt.SessionKey{}, attempt.Digest{}
	}
	return a.Keys[round-a.FirstRound], a.Digests[round-a.FirstRound]
}

// HasNewKeys reports whether a has a key that previous, which may be nil, lacks.
func (a *KeyAnnouncement) HasNewKeys(previous *KeyAnnouncement) bool {
	for offset, key := range a.Keys {
		if known, _ := previous.Find(a.FirstRound + uint64(offset)); known != key {
			return true
		}
	}
	return false
}

// maxKeyChangeCount allows the aggregators of all groups to change twice in a round.
const maxKeyChangeCount = 2 * ledger.GroupCount

// KeyChangeLimiter bounds how often a server passes on changed keys. One dishonest replica
// could otherwise make all workers send frames to all members without limit.
type KeyChangeLimiter struct {
	round       uint64
	changeCount int
}

// AllowChange counts a change in the current round, and reports whether it is within the limit.
func (l *KeyChangeLimiter) AllowChange(currentRound uint64) bool {
	if l.round != currentRound {
		*l = KeyChangeLimiter{round: currentRound}
	}
	l.changeCount++
	return l.changeCount <= maxKeyChangeCount
}

// KeysHint is the start of the digest of a round's three keys.
type KeysHint [8]byte

// MemberKey is one group's key for a round. Hint decides between two workers of a group that
// name different keys. It is zero if the aggregator lacks another group's key.
type MemberKey struct {
	PublicKey attempt.PublicKey
	Hint      KeysHint
}

// MemberKeys has the public session keys of one group's aggregators in consecutive rounds. A
// member takes each group's keys only from that group. A key that the worker lacks is zero.
type MemberKeys struct {
	ConfigurationSequence, FirstRound uint64
	Keys                              [MemberKeyCount]MemberKey
}

// Encode returns the fields of k in order, with big-endian integers.
func (k *MemberKeys) Encode() []byte {
	return must.Get(binary.Append(nil, binary.BigEndian, k))
}

// DecodeMemberKeys decodes an untrusted frame. The result shares no memory with it.
func DecodeMemberKeys(encoded []byte) (*MemberKeys, error) {
	if len(encoded) != MemberKeysSize {
		return nil, fmt.Errorf("frame of session keys has %d bytes, expected %d", len(encoded), MemberKeysSize)
	}
	// binary.Decode would reflect on each byte, three times a round in every member.
	k := &MemberKeys{ConfigurationSequence: binary.BigEndian.Uint64(encoded), FirstRound: binary.BigEndian.Uint64(encoded[8:])}
	encoded = encoded[16:]
	for index := range k.Keys {
		encoded = encoded[copy(k.Keys[index].PublicKey[:], encoded):]
		encoded = encoded[copy(k.Keys[index].Hint[:], encoded):]
	}
	return k, nil
}

// Find returns the key of round under the configuration with sequence, or zero. k may be nil.
func (k *MemberKeys) Find(sequence, round uint64) MemberKey {
	if k == nil || k.ConfigurationSequence != sequence || round-k.FirstRound >= MemberKeyCount {
		return MemberKey{}
	}
	return k.Keys[round-k.FirstRound]
}
