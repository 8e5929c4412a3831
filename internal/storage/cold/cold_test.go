package cold

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const retainedCount, chainLength = 40, 200

// newChain returns a chain with a change. Chains with different labels have the same keys.
func newChain(label string) *ledgertest.Chain {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	for chain.Tip.Height < chainLength {
		if parameters := chain.Tip.Configuration.Parameters; chain.Tip.Height == 70 {
			parameters.RoundCapacity++
			chain.AppendChange(&ledger.Change{Parameters: &parameters})
		}
		chain.AppendBlock(ledgertest.NewEntries(fmt.Sprint(label, chain.Tip.Height), 2, 50)...)
	}
	return chain
}

// newKeeper returns a replica that has stored chain from checkpoint on, and whose peers have all of it.
func newKeeper(t *testing.T, chain *ledgertest.Chain, checkpoint *ledger.Checkpoint, bucket Bucket) *Keeper {
	k := &Keeper{Fetch: func(_ context.Context, height uint64) ([][]byte, error) {
		return [][]byte{must.Get(chain.Blocks[height-1].MarshalBinary())}, nil
	}}
	k.Archive = Archive{bucket, must.Get(store.Open(memfs.New(1), store.Options{
		Genesis: chain.Genesis, Checkpoint: checkpoint, RetainBlocks: retainedCount, GetPruneLimit: k.GetPruneLimit,
	}))}
	for index := k.Window.Tip().Height; index < chainLength; index++ {
		testutil.RequireSuccess(t, k.Window.Append(chain.Blocks[index], chain.Tips[index]))
		_, _ = k.ArchiveNext(t.Context())
	}
	return k
}

func repairArchive(t *testing.T, k *Keeper) {
	for must.Get(k.RepairNext(t.Context())) {
		continue
	}
	report := must.Get(k.Verify(t.Context()))
	if len(report.Damage) > 0 || k.CountMissingObjects() > 0 || report.BlockCount < k.Window.FirstHeight()-1 {
		t.Fatalf("report is %+v with %d missing objects, expected all blocks below %d", report, k.CountMissingObjects(), k.Window.FirstHeight())
	}
}

func TestEveryPrunedBlockIsServedFromTheArchive(t *testing.T) {
	chain := newChain("a")
	k := newKeeper(t, chain, nil, DirectoryBucket(t.TempDir()))
	testutil.RequireEqual(t, "first height of the window", k.Window.FirstHeight(), 161)
	reader := NewReader(t.Context(), k)
	for height := uint64(1); height < k.Window.FirstHeight(); {
		for _, encoded := range must.Get(reader.ReadEncoded(height, 5000)) {
			testutil.RequireEqual(t, "block", string(encoded), string(must.Get(chain.Blocks[height-1].MarshalBinary())))
			height++
		}
	}
}

// faultyBucket confirms every Put, and stores what alter makes of the data.
type faultyBucket struct {
	Bucket
	alter func([]byte) []byte
}

func (b faultyBucket) Put(ctx context.Context, key string, data []byte) error {
	if data = b.alter(data); data == nil {
		return nil
	}
	return b.Bucket.Put(ctx, key, data)
}

func TestNothingIsPrunedWithoutAVerifiedCopy(t *testing.T) {
	chain, otherBranch := newChain("a"), DirectoryBucket(t.TempDir())
	otherKey := newKeeper(t, newChain("b"), nil, otherBranch).getKey(0)
	newFaultyBucket := func(alter func([]byte) []byte) Bucket { return faultyBucket{DirectoryBucket(t.TempDir()), alter} }
	for name, bucket := range map[string]Bucket{
		"missing directory":       DirectoryBucket(filepath.Join(t.TempDir(), "unmounted")),
		"dropped object":          newFaultyBucket(func([]byte) []byte { return nil }),
		"truncated object":        newFaultyBucket(func(data []byte) []byte { return data[:len(data)-1] }),
		"flipped bit":             newFaultyBucket(func(data []byte) []byte { data[len(data)/2] ^= 1; return data }),
		"replaced by a fork":      newFaultyBucket(func([]byte) []byte { return must.Get(os.ReadFile(filepath.Join(string(otherBranch), otherKey))) }),
		"existing object of fork": otherBranch,
	} {
		k := newKeeper(t, chain, nil, bucket)
		if _, err := k.ArchiveNext(t.Context()); err == nil || k.Window.FirstHeight() != 1 {
			t.Errorf("%s: error is %v and the window starts at %d, expected an error and 1", name, err, k.Window.FirstHeight())
		}
	}
}

func TestForgedBlockIsNotServedAndIsReplaced(t *testing.T) {
	chain := newChain("a")
	k := newKeeper(t, chain, nil, DirectoryBucket(t.TempDir()))
	var forged []byte
	for _, block := range chain.Blocks[ObjectSpan : 2*ObjectSpan] {
		copied := *block
		if block.Header.Height == 50 {
			copied.Entries = ledgertest.NewEntries("forged", 2, 50)
		}
		forged = store.BlockFormat.Append(forged, block.Header.Height, must.Get(copied.MarshalBinary()))
	}
	testutil.RequireSuccess(t, k.Bucket.Put(t.Context(), k.getKey(1), forged))
	if _, err := NewReader(t.Context(), k).ReadEncoded(40, 0); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error is %v, expected ErrDamaged", err)
	}
	testutil.RequireEqual(t, "damaged heights", must.Get(k.Verify(t.Context())).Damage[0].FirstHeight, 33)
	repairArchive(t, k)
}

func TestReplicaFromACheckpointFillsItsArchive(t *testing.T) {
	chain, directory := newChain("a"), t.TempDir()
	k := newKeeper(t, chain, chain.GetCheckpoint(105), DirectoryBucket(directory))
	testutil.RequireEqual(t, "is incomplete", k.CountMissingObjects() > 0, true)
	repairArchive(t, k)

	testutil.RequireSuccess(t, os.RemoveAll(filepath.Join(directory, k.getDirectoryName(0))))
	if err := k.ScrubSample(t.Context()); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error is %v, expected ErrDamaged", err)
	}
	repairArchive(t, k)
}

// OpenBucket opens no connection.
func TestMalformedURLIsRefused(t *testing.T) {
	for _, location := range []string{"s3://bucket/prefix", "http://127.0.0.1", "http://user:secret@127.0.0.1/bucket", "http://127.0.0.1/bucket?region=x"} {
		_, err := OpenBucket(location, "")
		testutil.RequireErrorContains(t, err, "https://HOST/BUCKET")
	}
}
