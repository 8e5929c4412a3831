package ceremony

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// recoverFromEmptyDisk replaces the storage of self by the one that start-up recovery leaves on an empty disk.
func (f *successionFixture) recoverFromEmptyDisk(self ledger.ServerID) {
	c, height := f.chain.Tip.Configuration, f.chain.Tip.Height+1
	recovery := consensus.NewRecovery([16]byte{})
	for _, id := range c.ListReplicas() {
		server, _ := c.GetServer(id)
		recovery.AddReply(server.PublicKey, &consensus.RecoveryReply{IsInitialized: id != self, Height: height})
	}
	state, isFinished := recovery.Finish(consensus.Options{Configuration: c, Height: height, Self: self}, consensus.State{})
	testutil.RequireEqual(f, "recovery is finished", isFinished, true)

	disk := memfs.New(1)
	file, _, err := store.OpenStateFile(disk, "consensus")
	testutil.RequireSuccess(f, err)
	testutil.RequireSuccess(f, errors.Join(file.Save(codec.Marshal(map[int]any{0: 4, 1: state})), file.Close()))
	f.storages[self] = must.Get(replica.OpenStorage(disk, f.chain.Genesis))
	testutil.RequireSuccess(f, f.storages[self].Blocks.Append(f.chain.Blocks[0], f.chain.Tip))
}

// Majorities of both surviving groups have signed block 2, so the lost group can have certified it.
func TestRecoveredReplicaCertifiesNoSuccession(t *testing.T) {
	recovered := ledger.ServerID{Group: 1, Index: 1}
	f := newSuccessionFixture(t, ledger.ServerID{}, ledger.ServerID{Index: 1}, ledger.ServerID{Group: 1}, recovered)
	f.recoverFromEmptyDisk(recovered)
	replacing := f.propose(recovered)
	testutil.RequireSuccess(t, f.certify(replacing, 1, 2))
	testutil.RequireErrorContains(t, f.certify(replacing, 1, 1), "cannot know what it has signed")
	testutil.RequireErrorContains(t, f.certify(replacing, 0, 0), "a member may hold")
	testutil.RequireEqual(t, "hash count", len(must.Get(replacing.Review()).Hashes), 0)
}
