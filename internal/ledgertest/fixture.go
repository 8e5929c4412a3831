// Package ledgertest builds deterministic ledgers for tests and simulations.
// All keys derive from public values. Its functions panic on invalid arguments.
//
//	fixture := ledgertest.New(ledgertest.Options{MemberCount: 12})
//	chain := fixture.NewChain()
//	block := chain.AppendBlock(ledgertest.NewEntry("payload"))
package ledgertest

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// Options selects a fixture. A zero field selects its default.
type Options struct {
	Seed         uint64            // fixtures with different seeds share no key
	ReplicaCount int               // per group; default 3
	WorkerCount  int               // stand-alone workers per group
	MemberCount  int               // default 4
	Parameters   ledger.Parameters // default GetVectorParameters()
	StartTime    time.Time         // default 2026-01-01T00:00:00Z
}

// GetVectorParameters returns the parameters that the stored test vectors were hashed with.
// A test that runs rounds is faster with ledger.DefaultParameters().WithRosterSize.
func GetVectorParameters() ledger.Parameters {
	return ledger.Parameters{
		RoundDuration: time.Second, SendWindow: 20 * time.Millisecond, SubmissionDeadline: 400 * time.Millisecond,
		ReleaseOffset: 250 * time.Millisecond, ReleaseInterval: 50 * time.Millisecond,
		ProjectionCount: 2, CellCount: 181, WriteCount: 8, RoundCapacity: 80, MinDecoyRosterSize: 1000,
	}
}

// MemberKeys are the secrets of one member.
type MemberKeys struct {
	SigningKey  ed25519.PrivateKey
	SealKey     *ecdh.PrivateKey
	EntrySecret [32]byte
}

// Fixture is a genesis with all of its private keys. Its methods are safe for
// concurrent use.
type Fixture struct {
	Genesis      *ledger.Genesis
	OperatorKeys [ledger.GroupCount]ed25519.PrivateKey
	GroupKeys    [ledger.GroupCount]*envelope.SecretKey
	// ServerKeys is indexed by the Group and Index of a ledger.ServerID.
	ServerKeys [ledger.GroupCount][]ed25519.PrivateKey
	// Members[i] belongs to the member named "member-i".
	Members []MemberKeys

	seed        uint64
	signingKeys sync.Map // ledger.PublicKey to ed25519.PrivateKey
	sessionKeys sync.Map // attempt.Round to the result of Chain.ListSessionKeys
}

// New returns the fixture for options. Equal options give equal fixtures.
func New(options Options) *Fixture {
	f := &Fixture{seed: options.Seed}
	c := &ledger.Configuration{
		StartTime:  cmp.Or(options.StartTime, time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)),
		StartRound: 1,
		Parameters: cmp.Or(options.Parameters, GetVectorParameters()),
	}
	for index := range c.Groups {
		c.Groups[index] = f.buildGroup(index, cmp.Or(options.ReplicaCount, ledger.MinReplicaCount), options.WorkerCount)
	}
	for index := range cmp.Or(options.MemberCount, 4) {
		member, keys := f.NewMember(fmt.Sprintf("member-%d", index), 0)
		c.Members, f.Members = append(c.Members, member), append(f.Members, keys)
	}
	genesis := &ledger.Genesis{Name: "test", Configuration: c}
	f.Genesis = must.Get(genesis, genesis.Validate())
	return f
}

func (f *Fixture) buildGroup(groupIndex, replicaCount, workerCount int) ledger.Group {
	name := fmt.Sprintf("group-%d", groupIndex)
	f.OperatorKeys[groupIndex] = f.DeriveSigningKey("operator/" + name)
	f.GroupKeys[groupIndex] = f.DeriveGroupKey(name)
	group := ledger.Group{
		Name:          name,
		OperatorKey:   ledger.GetPublicKey(f.OperatorKeys[groupIndex]),
		EncryptionKey: f.GroupKeys[groupIndex].PublicKey(),
	}
	for index := range replicaCount + workerCount {
		server, key := f.NewServer(fmt.Sprintf("server-%d-%d", groupIndex, index))
		f.ServerKeys[groupIndex] = append(f.ServerKeys[groupIndex], key)
		if index < replicaCount {
			group.Replicas = append(group.Replicas, server)
		} else {
			group.Workers = append(group.Workers, server)
		}
	}
	return group
}

func (f *Fixture) deriveSecret(label string) ledger.Hash {
	return ledger.ComputeHash("test-secret", fmt.Appendf(nil, "%d/%s", f.seed, label))
}

// DeriveSigningKey returns the key for label and registers it, so that the
// fixture can sign under any configuration that names it.
func (f *Fixture) DeriveSigningKey(label string) ed25519.PrivateKey {
	seed := f.deriveSecret("signing/" + label)
	key := ed25519.NewKeyFromSeed(seed[:])
	f.signingKeys.Store(ledger.GetPublicKey(key), key)
	return key
}

// DeriveGroupKey returns the group encryption key for label.
func (f *Fixture) DeriveGroupKey(label string) *envelope.SecretKey {
	return must.Get(envelope.GenerateKey(rand.NewChaCha8(f.deriveSecret("group/" + label))))
}

// GetSigningKey returns the private half of a key that this fixture derived.
func (f *Fixture) GetSigningKey(publicKey ledger.PublicKey) ed25519.PrivateKey {
	key, isFound := f.signingKeys.Load(publicKey)
	if !isFound {
		panic(fmt.Sprintf("ledgertest: key %s was not derived by this fixture", publicKey))
	}
	return key.(ed25519.PrivateKey)
}

// GetServerKey returns the key of a server of the genesis configuration.
func (f *Fixture) GetServerKey(id ledger.ServerID) ed25519.PrivateKey {
	return f.ServerKeys[id.Group][id.Index]
}

// NewServer derives a server whose address is "NAME.invalid:7400".
func (f *Fixture) NewServer(name string) (ledger.Server, ed25519.PrivateKey) {
	key := f.DeriveSigningKey("server/" + name)
	return ledger.Server{Name: name, Address: name + ".invalid:7400", PublicKey: ledger.GetPublicKey(key)}, key
}

// NewMember derives a member with the keys that it has after rotationCount rotations.
func (f *Fixture) NewMember(name string, rotationCount int) (ledger.Member, MemberKeys) {
	label := fmt.Sprintf("member/%s/%d", name, rotationCount)
	scalar := f.deriveSecret("seal/" + label)
	keys := MemberKeys{
		SigningKey:  f.DeriveSigningKey(label),
		SealKey:     must.Get(ecdh.X25519().NewPrivateKey(scalar[:])),
		EntrySecret: f.deriveSecret("entry/" + name),
	}
	sealKey := ledger.PublicKey(keys.SealKey.PublicKey().Bytes())
	return ledger.Member{Name: name, PublicKey: ledger.GetPublicKey(keys.SigningKey), SealKey: sealKey}, keys
}
