package writer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// TestRandomFaultsKeepOrderAndUniqueness certifies rounds late, voids them, drops
// entries and restarts the member. The fake servers do not remove duplicates.
func TestRandomFaultsKeepOrderAndUniqueness(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		generator, disk := rand.New(rand.NewPCG(seed, 0)), memfs.New(seed)
		h := newHarnessOn(t, disk, nil)
		var submitted, saved [3][]string
		var undecided [][]ledger.Entry
		for step := 0; step < 60 || h.writer.GetQueuedCount() > 0 && step < 1000; step++ {
			if key := generator.IntN(4); step < 60 && key < len(submitted) {
				submitted[key] = append(submitted[key], fmt.Sprint(key, "/", step))
				h.submitEntry(fmt.Sprint(key, "/", step), fmt.Sprint(key))
			}
			h.isStorePaused = generator.IntN(2) == 0
			undecided = append(undecided, h.sendRound())
			for lag := generator.IntN(3); len(undecided) > lag; undecided = undecided[1:] {
				if generator.IntN(5) > 0 {
					entries := slices.DeleteFunc(undecided[0], func(ledger.Entry) bool { return generator.IntN(5) == 0 })
					h.appendBlock(h.view.NextRound-uint64(len(undecided)), entries...)
					h.view.AcceptedRounds = append(h.view.AcceptedRounds, h.chain.Tip.Round)
				}
			}
			if generator.IntN(8) == 0 {
				disk.LosePower()
				if generator.IntN(2) == 0 {
					h.replaceStore(nil)
				}
				h.view.BarrierRound = h.view.NextRound - 1
				h.requireSuccess(h.openWriter())
			}
			h.advanceWriter()
		}
		for _, block := range h.chain.Blocks {
			for _, certified := range block.Entries {
				key := certified.Payload[0] - '0'
				saved[key] = append(saved[key], string(certified.Payload))
			}
		}
		if !slices.EqualFunc(saved[:], submitted[:], slices.Equal) {
			t.Fatalf("seed %d: the chain holds %v, expected %v", seed, saved, submitted)
		}
	}
}

func TestDamagedBlockSuspendsAttemptsUntilRepair(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.submitEntry("first payload", "a")
	h.submitEntry("second payload", "b")
	h.appendBlock(2, h.expectRound("first payload", "second payload")[0])
	h.requireSuccess(h.store.Append(h.chain.Blocks[1], h.chain.Tip))
	for _, path := range h.storeDisk.ListPaths() {
		if data, _ := vfs.ReadFile(h.storeDisk, path); bytes.Contains(data, []byte("first payload")) {
			h.requireSuccess(h.storeDisk.FlipBit(path, 8*int64(bytes.Index(data, []byte("first payload")))))
		}
	}
	h.advanceWriter()
	h.expectRound()
	h.requireSuccess(h.store.Repair(h.chain.Blocks[1]))
	h.advanceWriter()
	h.expectRound("second payload")
	h.expectStatus(id, StateSaved, 1, 0)
}

func TestConcurrentTakeSendsEachEntryOnce(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	const submitterCount, entryCount = 4, 200
	var submitters sync.WaitGroup
	for submitter := range submitterCount {
		submitters.Go(func() {
			for index := submitter; index < entryCount; index += submitterCount {
				h.submitEntry(fmt.Sprint(index), fmt.Sprint(index))
			}
		})
	}
	sent := map[string]bool{}
	for len(sent) < entryCount && !t.Failed() {
		entries := h.sendRound()
		for _, next := range entries {
			if sent[string(next.Payload)] {
				t.Errorf("entry %s was sent twice", next.Payload)
			}
			sent[string(next.Payload)] = true
		}
		h.certifyRound(entries...)
	}
	submitters.Wait()
	h.expectRound()
}

func TestBlockedFsyncDoesNotBlockRounds(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.submitEntry("a", "")
	isBlocked, release := make(chan struct{}), make(chan struct{})
	reportBlocked := sync.OnceFunc(func() { close(isBlocked) })
	h.disk.(*memfs.FS).SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationSync {
			reportBlocked()
			<-release
		}
		return memfs.FaultNone
	})
	var submitter sync.WaitGroup
	submitter.Go(func() { h.submitEntry("b", "key") })
	<-isBlocked
	h.expectRound("a")
	h.certifyRound()
	h.certifyRound(h.expectRound("a")...)
	h.expectStatus(id, StateSaved, 2, 1)
	close(release)
	submitter.Wait()
	h.expectRound("b")
}

func TestTakeYieldsZerosUnlessOfferMatches(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.submitEntry("a", "a")
	id := h.submitEntry("b", "b")
	for _, test := range []struct {
		name                     string
		offeredRound, takenRound uint64
		hasOtherKeys, isSent     bool
	}{
		{"earlier round", 3, 2, false, false},
		{"later round", 3, 4, false, false},
		{"other keys", 5, 5, true, false},
		{"closed round", 5, 5, false, false},
		{"fewer cells than offered", 6, 6, false, true},
	} {
		// The chain follows, so that every offered round is within the attempt window.
		for h.chain.Tip.Round+2 < test.offeredRound {
			h.chain.AppendBlock()
			h.view.AcceptedRounds = append(h.view.AcceptedRounds, h.chain.Tip.Round)
		}
		h.view.NextRound = test.offeredRound
		h.advanceWriter()
		keys := h.view.ComputeKeysDigest()
		if test.hasOtherKeys {
			keys[0]++
		}
		count := h.writer.mailbox.Take(test.takenRound, keys, 1, new(mailbox.Ciphertexts))
		if isSent := count > 0; isSent != test.isSent {
			t.Errorf("%s: isSent = %t", test.name, isSent)
		}
	}
	h.view.NextRound++
	h.advanceWriter()
	h.expectStatus(id, StateQueued, 0, 0)
	h.expectRound("b")
}

func TestSavedIsNotRetractedBeforeFirstAdvance(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.submitEntry("a", "")
	diskWithoutProgress := h.disk.(*memfs.FS).Clone()
	h.certifyRound(h.expectRound("a")...)
	h.expectStatus(id, StateSaved, 1, 0)

	h.disk = diskWithoutProgress
	h.requireSuccess(h.openWriter())
	h.expectStatus(id, StateSaved, 0, 0)
}
