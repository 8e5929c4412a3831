package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

type fixture struct {
	*testing.T
	chain *ledgertest.Chain
	path  string
}

func newFixture(t *testing.T) fixture {
	return fixture{t, ledgertest.New(ledgertest.Options{}).NewChain(), t.TempDir()}
}

func (f fixture) newOwner(role Role, keys ...ledger.PublicKey) Owner {
	return Owner{Genesis: f.chain.Genesis, Role: role, Keys: keys}
}

func (f fixture) getMember(index int) Owner {
	return f.newOwner(RoleMember, f.chain.Genesis.Configuration.Members[index].PublicKey)
}

func (f fixture) getReplica(index int) Owner {
	return f.newOwner(RoleReplica, f.chain.Genesis.Configuration.Groups[0].Replicas[index].PublicKey)
}

// expectStart opens the directory as a node does, stores the chain in it, and compares the
// errors of the public and the private part.
func (f fixture) expectStart(owner Owner, expectedPublicErr, expectedPrivateErr error) {
	f.Helper()
	root, err := Open(f.path, owner)
	var directory vfs.FS
	if err == nil {
		defer root.Close()
		directory, err = root.Sub(LedgerName)
	}
	if !errors.Is(err, expectedPublicErr) {
		f.Fatalf("opening the ledger copy returned %v, expected %v", err, expectedPublicErr)
	}
	if err != nil {
		return
	}
	if owner.Role == RoleMember {
		if _, err := root.Sub(OutboxName); !errors.Is(err, expectedPrivateErr) {
			f.Fatalf("opening the outbox returned %v, expected %v", err, expectedPrivateErr)
		}
	}
	blocks := must.Get(store.Open(directory, store.Options{Genesis: owner.Genesis}))
	for height := blocks.Tip().Height; height < f.chain.Tip.Height; height++ {
		testutil.RequireSuccess(f, blocks.Append(f.chain.Blocks[height], f.chain.Tips[height]))
	}
	testutil.RequireSuccess(f, blocks.Close())
}

func (f fixture) createFile(name string) {
	path := filepath.Join(f.path, name)
	testutil.RequireSuccess(f, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
}

func TestOtherOwnersAreRefused(t *testing.T) {
	f := newFixture(t)
	otherLedger := f.getMember(0)
	otherLedger.Genesis = ledgertest.New(ledgertest.Options{Seed: 1}).Genesis
	owners := []Owner{f.getMember(0), f.getMember(1), f.getReplica(0), f.getReplica(1), otherLedger}
	for index, owner := range owners {
		f.path = t.TempDir()
		f.expectStart(owner, nil, nil)
		for otherIndex, other := range owners {
			if otherIndex != index {
				f.expectStart(other, ErrWrongOwner, nil)
			}
		}
		f.expectStart(owner, nil, nil)
	}
}

func TestSubdirectoryOfAnotherMemberIsRefused(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	f.expectStart(f.getMember(0), nil, nil)
	other.expectStart(f.getMember(1), nil, nil)
	replaceSubdirectory := func(name string) {
		path := filepath.Join(f.path, name)
		testutil.RequireSuccess(t, errors.Join(os.RemoveAll(path), os.Rename(filepath.Join(other.path, name), path)))
	}
	replaceSubdirectory(OutboxName)
	f.expectStart(f.getMember(0), nil, ErrWrongOwner)
	replaceSubdirectory(LedgerName)
	f.expectStart(f.getMember(0), ErrWrongOwner, nil)
}

func TestReplacedKeyIsDecidedAfterCatchUp(t *testing.T) {
	f, misused := newFixture(t), newFixture(t)
	misused.chain = f.chain
	f.expectStart(f.getMember(0), nil, nil)
	misused.expectStart(f.getMember(0), nil, nil)
	rotated, _ := f.chain.NewMember(f.chain.Genesis.Configuration.Members[0].Name, 1)
	admitted, _ := f.chain.NewMember("admitted", 0)
	f.chain.AppendChange(&ledger.Change{Admit: []ledger.Member{admitted}, Rotate: []ledger.Member{rotated}})

	f.expectStart(f.newOwner(RoleMember, rotated.PublicKey), nil, ErrUnknownOwner)
	f.expectStart(f.newOwner(RoleMember, rotated.PublicKey), nil, nil)
	misused.expectStart(f.newOwner(RoleMember, admitted.PublicKey), nil, ErrUnknownOwner)
	misused.expectStart(f.newOwner(RoleMember, admitted.PublicKey), ErrWrongOwner, nil)
	misused.expectStart(f.newOwner(RoleMember, rotated.PublicKey), nil, nil)
}

func TestReplicaKeyRotation(t *testing.T) {
	f, backup := newFixture(t), newFixture(t)
	server, _ := f.chain.NewServer("rotated")
	before, after := f.getReplica(0), f.newOwner(RoleReplica, server.PublicKey)
	backup.expectStart(before, nil, nil)
	backup.expectStart(after, nil, nil)

	f.expectStart(before, nil, nil)
	f.createFile(ConsensusName)
	f.expectStart(after, ErrUnknownOwner, nil)
	f.expectStart(f.newOwner(RoleReplica, before.Keys[0], server.PublicKey), nil, nil)
	f.expectStart(after, nil, nil)
}

func TestDirectoryWithoutMarkers(t *testing.T) {
	f := newFixture(t)
	f.createFile("inbox/state")
	f.expectStart(f.getReplica(0), ErrWrongOwner, nil)
	other := f.getMember(1)
	other.CheckContents = func(string, vfs.FS, *store.Store) error { return ErrWrongOwner }
	f.expectStart(other, nil, ErrWrongOwner)
	f.expectStart(f.getMember(0), nil, nil)

	f = newFixture(t)
	f.createFile(ConsensusName)
	f.expectStart(f.getMember(0), ErrWrongOwner, nil)
	f.expectStart(f.getReplica(0), nil, nil)
}
