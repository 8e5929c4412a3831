package ceremony

import (
	"crypto/ed25519"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// successionFixture has lost group 2 after block 1. Some replicas have signed nextBlock.
type successionFixture struct {
	*testing.T
	chain     *ledgertest.Chain
	nextBlock *ledger.Block
	storages  map[ledger.ServerID]*replica.Storage
}

func newSuccessionFixture(t *testing.T, signers ...ledger.ServerID) *successionFixture {
	f := &successionFixture{T: t, chain: ledgertest.New(ledgertest.Options{MemberCount: 3, Parameters: ledger.DefaultParameters()}).NewChain(), storages: map[ledger.ServerID]*replica.Storage{}}
	first := f.chain.AppendBlock()
	f.nextBlock = ledgertest.BuildBlock(f.chain.Tip, f.chain.Tip.Round+1, []ledger.Entry{ledgertest.NewEntry("kept")}, nil)
	for _, id := range f.chain.Tip.Configuration.ListReplicas() {
		directory, state := must.Get(vfs.OpenDirectory(t.TempDir())), map[int]any{0: 4}
		for _, signer := range signers {
			if signer == id {
				state[2] = f.nextBlock
			}
		}
		file, _, err := store.OpenStateFile(directory, "consensus")
		testutil.RequireSuccess(t, err)
		testutil.RequireSuccess(t, file.Save(codec.Marshal(state)))
		testutil.RequireSuccess(t, file.Close())
		storage := must.Get(replica.OpenStorage(directory, f.chain.Genesis))
		t.Cleanup(func() { _, _ = storage.Close(), directory.Close() })
		testutil.RequireSuccess(t, storage.Blocks.Append(first, f.chain.Tip))
		f.storages[id] = storage
	}
	return f
}

// propose returns a succession from the chain of proposer, which all operators have signed.
func (f *successionFixture) propose(proposer ledger.ServerID) *OpenSuccession {
	c, operatorKey := f.chain.Tip.Configuration, f.chain.DeriveSigningKey("successor")
	successor := &ledger.Group{Name: "successor", OperatorKey: ledger.GetPublicKey(operatorKey), EncryptionKey: f.chain.DeriveGroupKey("successor").PublicKey()}
	for _, name := range []string{"successor-1", "successor-2", "successor-3"} {
		server, _ := f.chain.NewServer(name)
		successor.Replicas = append(successor.Replicas, server)
	}
	s, err := ProposeSuccession(f.chain.Genesis, f.storages[proposer], c.Groups[2].Name, listGroupIdentities(successor), c.RoundStart(10))
	testutil.RequireSuccess(f, err)
	for group := range uint8(ledger.GroupCount) {
		s.Change.Signatures[group] = ledger.Sign(f.chain.GetSigningKey(c.GetSigner(s.Change, group)), s.Change.SigningDigest())
	}
	return must.Get(s.Open(f.chain.Genesis))
}

func (f *successionFixture) certify(o *OpenSuccession, group, index uint8) error {
	id := ledger.ServerID{Group: group, Index: index}
	accepting := *o
	for _, block := range o.blocks {
		accepting.genesis = accepting.genesis.WithSuccessions(block.Header.Hash())
	}
	return accepting.Certify(f.storages[id], []ed25519.PrivateKey{f.chain.GetServerKey(id)})
}

func (f *successionFixture) certifyMajority(o *OpenSuccession, group uint8) {
	f.Helper()
	testutil.RequireSuccess(f, f.certify(o, group, 0))
	testutil.RequireSuccess(f, f.certify(o, group, 1))
}

func TestBlockThatBothGroupsSignedIsKept(t *testing.T) {
	f := newSuccessionFixture(t, ledger.ServerID{}, ledger.ServerID{Index: 1}, ledger.ServerID{Group: 1}, ledger.ServerID{Group: 1, Index: 1})
	replacing, keeping := f.propose(ledger.ServerID{Index: 2}), f.propose(ledger.ServerID{})
	for group := range uint8(2) {
		testutil.RequireSuccess(t, f.certify(replacing, group, 2))
		testutil.RequireErrorContains(t, f.certify(replacing, group, 0), "a member may hold")
		f.certifyMajority(keeping, group)
		testutil.RequireErrorContains(t, f.certify(keeping, group, 2), "in place of block 2")
	}
	testutil.RequireErrorContains(t, f.certify(keeping, 2, 0), "surviving groups")
	testutil.RequireEqual(t, "hash counts", [2]int{len(must.Get(replacing.Review()).Hashes), len(must.Get(keeping.Review()).Hashes)}, [2]int{0, 2})
}

func TestBlockThatOneGroupSignedIsGivenUpOnlyAfterTheOther(t *testing.T) {
	f := newSuccessionFixture(t, ledger.ServerID{})
	replacing, keeping := f.propose(ledger.ServerID{Group: 1}), f.propose(ledger.ServerID{})
	f.certifyMajority(keeping, 0)
	testutil.RequireErrorContains(t, f.certify(keeping, 1, 0), "has not built")
	// Replica 1 of group 0 has signed the block only as part of the other succession.
	testutil.RequireErrorContains(t, f.certify(replacing, 0, 1), "a member may hold")
	f.certifyMajority(replacing, 1)
	f.certifyMajority(replacing, 0)
	testutil.RequireEqual(t, "hash count", len(must.Get(replacing.Review()).Hashes), 1)
}

func TestSuccessionNeedsTheVerifiersSetting(t *testing.T) {
	f := newSuccessionFixture(t)
	o := f.propose(ledger.ServerID{})
	f.certifyMajority(o, 0)
	f.certifyMajority(o, 1)
	blocks, _ := o.listCertifiedBlocks()
	block, base := blocks[0], f.chain.Tip.Configuration
	extend := func(block *ledger.Block, accepted ...ledger.Hash) error {
		_, err := must.Get(o.Checkpoint.Verify(f.chain.Genesis.WithSuccessions(accepted...))).Extend(block)
		return err
	}
	testutil.RequireSuccess(t, extend(block, block.Header.Hash()))
	testutil.RequireErrorContains(t, extend(block), ledger.ErrUnacceptedSuccession.Error())
	testutil.RequireErrorContains(t, extend(block, f.nextBlock.Header.Hash()), ledger.ErrUnacceptedSuccession.Error())

	// Neither the replicas of all three groups nor those of one can stand in for the setting or a group.
	other := *block
	other.Certificate = f.chain.CertifyDigest(base, block.Header.Hash())
	testutil.RequireErrorContains(t, extend(&other), ledger.ErrUnacceptedSuccession.Error())
	for _, certificate := range []ledger.Certificate{block.Certificate[:2], block.Certificate[2:], block.Certificate[:3], nil} {
		other.Certificate = certificate
		testutil.RequireErrorContains(t, extend(&other, block.Header.Hash()), "signatures of group")
	}
	testutil.RequireErrorContains(t, base.CheckNewChange(block.Change), "replicas do not order")

	for _, mutate := range []func(*ledger.Change){
		func(c *ledger.Change) { c.Revoke = []string{"member-0"} },
		func(c *ledger.Change) { c.Groups[0] = &base.Groups[0] },
		func(c *ledger.Change) { c.Groups[2] = nil },
	} {
		change := *block.Change
		mutate(&change)
		_, err := base.PreviewChange(&change, block.Header.Round)
		testutil.RequireErrorContains(t, err, "exactly one group")
	}
}

func TestSettingFencesAReplicaWithAnEmptyDisk(t *testing.T) {
	self := ledger.ServerID{}
	f := newSuccessionFixture(t, self, ledger.ServerID{Group: 1})
	o := f.propose(self)
	testutil.RequireErrorContains(t, o.Certify(f.storages[self], []ed25519.PrivateKey{f.chain.GetServerKey(self)}), "first add")
	testutil.RequireEqual(t, "a refused certification fences", f.storages[self].IsFenced(), false)
	f.certifyMajority(o, 0)
	f.certifyMajority(o, 1)
	testutil.RequireEqual(t, "the file fences without the setting", f.storages[self].IsFenced(), true)

	genesis := f.chain.Genesis.WithSuccessions(must.Get(o.Review()).Hashes...)
	emptied := must.Get(replica.OpenStorage(memfs.New(1), genesis))
	testutil.RequireSuccess(t, emptied.Blocks.Append(f.chain.Blocks[0], must.Get(genesis.Tip().Extend(f.chain.Blocks[0]))))
	testutil.RequireEqual(t, "pending hashes", len(emptied.ListPendingSuccessions()), 2)
	testutil.RequireEqual(t, "the setting fences without the file", emptied.IsFenced(), true)
	testutil.RequireSuccess(t, o.Save(emptied))
	testutil.RequireEqual(t, "the replica is fenced after the succession", emptied.IsFenced(), false)
}
