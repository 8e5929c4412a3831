package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/crypto/envelope"
)

// Limits of a [Configuration].
const (
	MinReplicaCount = 3       // per group
	MaxReplicaCount = 5       // per group
	MaxWorkerCount  = 250     // stand-alone workers per group
	MaxMemberCount  = 250_000 // including revoked members
	MaxNameSize     = 64      // bytes
	MaxAddressSize  = 255     // bytes
)

// Configuration is the parameters, servers and roster in force at some height.
// It is immutable once any method other than Clone has been called, and is then
// safe for concurrent use.
type Configuration struct {
	// Sequence is the number of changes applied since genesis.
	Sequence uint64
	// Salt is constant. It separates the configuration hashes, and so the headers
	// and changes, of ledgers that share their keys and start time.
	Salt Hash
	// Round StartRound begins at StartTime.
	StartTime  time.Time
	StartRound uint64
	Parameters Parameters
	Groups     [GroupCount]Group
	Members    []Member
	// Protocol is the version of the wire protocol that the latest change has named, or 0.
	Protocol uint32 `json:",omitzero"`

	// previousRoundDuration is the duration of round StartRound-1, or 0 in a genesis.
	previousRoundDuration time.Duration
	// trusted and successions are inherited from the genesis.
	trusted     trustedHeaders
	successions []Hash

	hash          lazy[Hash]
	jointKey      lazy[*envelope.JointKey]
	activeIndices lazy[[]uint32]
	replicaKeys   [GroupCount][MaxReplicaCount]lazy[*curve.VerifyingKey]
	// Sorted member indices take 4 bytes a member; a map takes over 40.
	keyOrder, nameOrder lazy[[]uint32]
	successor           successorCache
}

// lazy is a value that is computed on first use.
type lazy[T any] struct {
	once  sync.Once
	value T
}

func (l *lazy[T]) getValue(compute func() T) T {
	l.once.Do(func() { l.value = compute() })
	return l.value
}

// Clone returns a deep copy that the caller may modify before its first use.
func (c *Configuration) Clone() *Configuration {
	clone := &Configuration{
		Sequence: c.Sequence, Salt: c.Salt, StartTime: c.StartTime, StartRound: c.StartRound,
		Parameters: c.Parameters, Members: slices.Clone(c.Members), Protocol: c.Protocol, previousRoundDuration: c.previousRoundDuration, trusted: c.trusted, successions: c.successions,
	}
	for index := range c.Groups {
		clone.Groups[index] = *c.Groups[index].Clone()
	}
	return clone
}

// Hash returns the hash of all exported fields.
func (c *Configuration) Hash() Hash {
	return c.hash.getValue(func() Hash {
		buffer := append(binary.BigEndian.AppendUint64(nil, c.Sequence), c.Salt[:]...)
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(c.StartTime.UnixNano()))
		buffer = binary.BigEndian.AppendUint64(buffer, c.StartRound)
		buffer = appendParameters(buffer, c.Parameters)
		for index := range c.Groups {
			buffer = appendGroup(buffer, &c.Groups[index])
		}
		rosterSize := countSize
		for index := range c.Members {
			rosterSize += memberOverhead + len(c.Members[index].Name)
		}
		if buffer = appendList(slices.Grow(buffer, rosterSize), c.Members, appendMember); c.Protocol != 0 {
			buffer = binary.BigEndian.AppendUint32(buffer, c.Protocol)
		}
		return ComputeHash("configuration", buffer)
	})
}

// JointKey returns the sum of the groups' encryption keys. It panics on keys
// that Validate refuses.
func (c *Configuration) JointKey() *envelope.JointKey {
	return c.jointKey.getValue(func() *envelope.JointKey {
		key, err := c.computeJointKey()
		if err != nil {
			panic(fmt.Sprintf("ledger: configuration %d was not validated: %v", c.Sequence, err))
		}
		return key
	})
}

func (c *Configuration) computeJointKey() (*envelope.JointKey, error) {
	var keys [GroupCount]envelope.PublicKey
	for index := range keys {
		keys[index] = c.Groups[index].EncryptionKey
	}
	return envelope.NewJointKey(keys)
}
