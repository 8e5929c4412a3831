package writer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/pacing"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

var historyCount = flag.Uint64("history-count", 60, "number of random histories in TestRestartPreservesPacing")

// roundKind is the outcome of one round for the member under test.
type roundKind int

const (
	roundNormal      roundKind = iota
	roundMissed                // The block lacks the member, which receives it later.
	roundVoid                  // There is no block.
	roundSpoiled               // The member's share is accepted, and the block is empty.
	roundUnconfirmed           // The block holds the attempts, and the member receives it later.
)

// restartFault describes the end of a process. The zero value is a kill.
type restartFault struct {
	losesOutboxWrites, losesBlocks bool
	// interruptsCatchUp stores the missed blocks without a call of Advance.
	interruptsCatchUp bool
}

// historyStep is one round, preceded by a restart unless that is nil.
type historyStep struct {
	kind                     roundKind
	arrivalCount, otherCount int
	restart                  *restartFault
}

// generateHistory returns the steps and the index of the last restart.
func generateHistory(seed uint64) (steps []historyStep, restartIndex int) {
	generator := rand.New(rand.NewPCG(seed, 0))
	drawBool := func() bool { return generator.IntN(2) == 0 }
	otherCount := 36 * generator.IntN(2)
	appendPhase := func(kind roundKind, roundCount, burstCount int) {
		phase := slices.Repeat([]historyStep{{kind: kind, otherCount: otherCount}}, roundCount)
		phase[generator.IntN(roundCount)].arrivalCount = burstCount
		steps = append(steps, phase...)
	}
	appendPhase(roundNormal, 5+generator.IntN(40), 0)
	for range 1 + generator.IntN(2) {
		for range 1 + generator.IntN(2) {
			kind := roundKind(generator.IntN(4))
			appendPhase(kind, 1+generator.IntN(80), generator.IntN(80))
			if kind == roundVoid && otherCount > 0 {
				otherCount = 70 // The other members release their backlogs.
			}
			if generator.IntN(4) > 0 {
				appendPhase(roundNormal, 1+generator.IntN(1<<generator.IntN(7)), 0)
			}
		}
		if generator.IntN(4) == 0 {
			appendPhase(roundUnconfirmed, 1, 0)
		}
		if drawBool() {
			appendPhase(roundMissed, 1+generator.IntN(1<<generator.IntN(7)), 0)
		}
		restartIndex = len(steps)
		appendPhase(roundNormal, 3, generator.IntN(2)*generator.IntN(60))
		steps[restartIndex].restart = &restartFault{drawBool(), drawBool(), drawBool()}
		if drawBool() {
			appendPhase(roundMissed, 1+generator.IntN(10), 0)
		}
	}
	appendPhase(roundNormal, 40, 0)
	return steps, restartIndex
}

// historyRunner executes steps. It omits certificates and decryption, which dominate the cost of a round.
type historyRunner struct {
	*harness
	seed         uint64
	otherEntries []ledger.Entry
	entries      map[ledger.Hash]ledger.Entry
	savedCount   int
	// acceptedHeight is the latest block with the member's share, and syncedHeight
	// is its value at the latest fsync of the outbox.
	acceptedHeight, syncedHeight uint64
}

func newHistoryRunner(t *testing.T, fixture *ledgertest.Fixture, otherEntries []ledger.Entry, seed uint64) *historyRunner {
	h := &harness{t: t, chain: fixture.NewChain(), disk: memfs.New(seed), storeDisk: memfs.New(seed), random: rand.NewChaCha8([32]byte{})}
	h.view = View{NextRound: 1, BarrierRound: 1, Admission: ledger.Admission{Allowance: 8, Probability: ledger.ProbabilityOne}}
	r := &historyRunner{harness: h, seed: seed, otherEntries: otherEntries, entries: map[ledger.Hash]ledger.Entry{}}
	r.startProcess()
	return r
}

// Uint64 implements rand.Source with one value per round, so that two runs differ
// only in their limits and not in their random draws.
func (r *historyRunner) Uint64() uint64 { return rand.NewPCG(r.seed, r.view.NextRound).Uint64() }

func (r *historyRunner) startProcess() {
	r.store = must.Get(store.Open(r.storeDisk, store.Options{Genesis: r.chain.Genesis, IndexEntries: true}))
	for height := range r.store.Tip().Height {
		if _, err := r.store.ReadBlock(height + 1); err != nil {
			// Repair requires a certificate, so the store keeps only the blocks before a gap.
			r.replaceStore(nil)
			r.storeBlocks(height)
			break
		}
	}
	r.requireSuccess(r.openWriter())
	*r.writer.generator, r.writer.decoys = *rand.New(r), nil
	r.view.AcceptedRounds = nil
	r.showStoredBlocks()
}

func (r *historyRunner) restartProcess(fault restartFault) {
	if fault.interruptsCatchUp {
		r.storeBlocks(r.chain.Tip.Height)
	}
	if fault.losesOutboxWrites {
		r.disk.(*memfs.FS).LosePower()
	}
	if fault.losesBlocks {
		r.storeDisk.LosePower()
	}
	r.startProcess()
}

func (r *historyRunner) storeBlocks(maxHeight uint64) {
	for index := r.store.Tip().Height; index < min(maxHeight, r.chain.Tip.Height); index++ {
		r.requireSuccess(r.store.Append(r.chain.Blocks[index], r.chain.Tips[index]))
	}
}

func (r *historyRunner) showStoredBlocks() {
	r.view.Tip = r.store.Tip()
	r.requireSuccess(r.writer.Advance(r.view))
}

func (r *historyRunner) fetchBlocks() {
	const responseBlockCount = 16
	for r.store.Tip().Height < r.chain.Tip.Height {
		r.storeBlocks(r.store.Tip().Height + responseBlockCount)
		r.showStoredBlocks()
	}
}

func (r *historyRunner) submitBurst(count int) {
	requests := make([]Request, count)
	for index := range requests {
		name := strconv.Itoa(len(r.entries))
		entry := ledgertest.NewEntry(name)
		r.entries[entry.ID()] = entry
		requests[index] = Request{OrderingKey: name, Drafts: []Draft{{KeySeed: [32]byte(ledgertest.DeriveEntryKey(name).Seed()), Payload: entry.Payload}}}
	}
	r.submitRequests(requests...)
	r.syncedHeight = r.acceptedHeight
}

func (r *historyRunner) runStep(step historyStep, skipsRestart bool) {
	round := r.view.NextRound
	if step.restart != nil {
		r.view.BarrierRound = 0
		if !skipsRestart {
			r.restartProcess(*step.restart)
		}
		r.fetchBlocks()
		r.view.BarrierRound = round + 2
	}
	if step.kind != roundMissed {
		r.fetchBlocks()
	}
	if step.arrivalCount > 0 {
		r.submitBurst(step.arrivalCount)
	}
	r.showStoredBlocks()
	entries := slices.Clone(r.otherEntries[:step.otherCount])
	for _, offered := range r.writer.plan.prepared {
		entries = append(entries, r.entries[offered.entry.id])
	}
	r.writer.mailbox.Take(round, r.chain.Tip.Configuration.Hash(), 8, new(mailbox.Ciphertexts))
	r.view.NextRound++
	switch step.kind {
	case roundVoid:
	case roundMissed:
		r.appendUncertifiedBlock(round, entries[:step.otherCount])
	case roundSpoiled:
		r.appendUncertifiedBlock(round, nil)
	case roundNormal, roundUnconfirmed:
		// The member's entries replace others, so that both runs see the same drain.
		ownCount := len(entries) - step.otherCount
		r.appendUncertifiedBlock(round, entries[min(ownCount, step.otherCount):])
		r.savedCount += ownCount
	}
	if step.kind == roundNormal || step.kind == roundSpoiled {
		r.view.AcceptedRounds, r.acceptedHeight = []uint64{round}, r.chain.Tip.Height
		r.fetchBlocks()
	}
}

func (r *historyRunner) appendUncertifiedBlock(round uint64, entries []ledger.Entry) {
	c := r.chain
	block := ledgertest.BuildBlock(c.Tip, round, entries, nil)
	c.Tip.Height, c.Tip.Round, c.Tip.Hash = block.Header.Height, round, block.Header.Hash()
	c.Blocks, c.Tips = append(c.Blocks, block), append(c.Tips, c.Tip)
}

// TestRestartPreservesPacing runs each history twice. The reference run misses the same
// blocks, but its process survives the last restart.
func TestRestartPreservesPacing(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{MemberCount: decoyRosterSize})
	otherEntries := ledgertest.NewEntries("other", 70, 16)
	// This seed merges a stall with an earlier recovery during one large catch-up response.
	seeds := []uint64{2781}
	for seed := range *historyCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			compareRuns(t, newHistoryRunner(t, fixture, otherEntries, seed), newHistoryRunner(t, fixture, otherEntries, seed))
		})
	}
}

func compareRuns(t *testing.T, restarted, reference *historyRunner) {
	// One round at full speed exceeds maxExcessCount.
	const maxExcessCount = 7
	steps, restartIndex := generateHistory(restarted.seed)
	hasKind := func(kind roundKind) bool {
		return slices.ContainsFunc(steps, func(step historyStep) bool { return step.kind == kind })
	}
	// Unconfirmed blocks count as missed, and after a power loss so do those since the last fsync.
	fault := *steps[restartIndex].restart
	isExact := !fault.losesOutboxWrites && !hasKind(roundUnconfirmed)
	mayPaceLonger := hasKind(roundVoid) || hasKind(roundSpoiled)
	for index, step := range steps {
		if index == restartIndex {
			// The barrier and a cut after it can extend the stall by maxExtensionRounds.
			const maxExtensionRounds = 14
			mayPaceLonger = mayPaceLonger || restarted.chain.Tip.Height+maxExtensionRounds >= restarted.syncedHeight+pacing.MinOutageBlocks
		}
		restarted.runStep(step, false)
		reference.runStep(step, index == restartIndex)
		if restarted.savedCount > reference.savedCount+maxExcessCount {
			t.Fatalf("%d entries are saved %d rounds after the restart %+v, expected at most %d more than %d",
				restarted.savedCount, index-restartIndex, fault, maxExcessCount, reference.savedCount)
		}
	}
	actual, expected := restarted.writer.pacer.GetState().Recovery, reference.writer.pacer.GetState().Recovery
	if actual != expected && isExact || actual.EndRound > expected.EndRound && !mayPaceLonger {
		t.Errorf("the recovery after the restart %+v in round %d is %+v, expected %+v", fault, restartIndex+1, actual, expected)
	}
	if isExact && restarted.savedCount != reference.savedCount {
		t.Errorf("%d entries are saved after the restart %+v, expected %d", restarted.savedCount, fault, reference.savedCount)
	}
}
