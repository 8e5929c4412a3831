package member

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// processPair runs the members of both processes on one goroutine.
type processPair struct {
	*testing.T
	servers         *membertest.Servers
	options         Options
	exchange        *Exchange
	public, private *Member
}

func newProcessPair(t *testing.T) *processPair {
	p := &processPair{T: t, servers: membertest.NewServers(t), exchange: new(Exchange)}
	p.options = newOptions(p.servers, memfs.New(1))
	p.options.RetainBlocks = 16
	p.public = must.Get(OpenPublicProcess(p.options, p.exchange))
	p.options.Random = rand.NewChaCha8([32]byte{1})
	p.replacePrivateProcess()
	return p
}

// replacePrivateProcess abandons the previous one, as SIGKILL does.
func (p *processPair) replacePrivateProcess() {
	p.private = must.Get(OpenPrivateProcess(p.options, p.exchange))
	testutil.RequireSuccess(p, p.private.OpenPrivateHalf())
}

// runPublicProcess calls afterTick after each Tick of roundCount rounds.
func (p *processPair) runPublicProcess(roundCount int, afterTick func()) {
	host := p.servers.Host
	for end := host.Elapsed + time.Duration(roundCount)*p.servers.Ledger.Tip.Configuration.Parameters.RoundDuration; host.Elapsed < end; afterTick() {
		p.servers.RunTick(p.public.Tick)
		testutil.RequireSuccess(p, p.public.ProcessLedger())
		must.Get(p.public.publishSnapshot())
	}
}

func (p *processPair) runPrivateProcess() {
	p.private.HandleWakeUp()
	p.private.processWriter()
	p.private.publishPruneLimit()
}

func listAnswers(m *Member, barrier public.ReadBarrier) map[string]string {
	tip, tipErr := m.GetCurrentTip()
	blocks, storeTip := m.Store(), m.Store().Tip()
	block, blockErr := blocks.ReadSummary(storeTip.Height)
	return map[string]string{
		"tip":      fmt.Sprint(tip.Height, tip.Round, tip.Hash, tip.Configuration.Hash(), tipErr),
		"health":   fmt.Sprintf("%+v", m.GetHealth()),
		"barriers": fmt.Sprint(m.CheckTipCurrent(barrier), m.CheckCaughtUp(barrier), m.CheckCaughtUp(m.NewReadBarrier())),
		"pause":    fmt.Sprint(m.GetPauseDuration(), m.GetSeed()),
		"store":    fmt.Sprint(storeTip.Hash, storeTip.Configuration.Hash(), blocks.FirstHeight(), blocks.GetRetainBlocks(), len(blocks.GetTransitions(tip.Height))),
		"block":    fmt.Sprint(block, blockErr),
	}
}

func TestPrivateProcessAnswersLikeThePublicOne(t *testing.T) {
	p := newProcessPair(t)
	chain, barriers := p.servers.Ledger, make([]public.ReadBarrier, 8)
	compareAnswers := func() {
		actual := listAnswers(p.private, barriers[0])
		for name, expected := range listAnswers(p.public, barriers[0]) {
			testutil.RequireEqual(t, name, actual[name], expected)
		}
		barriers = append(barriers[1:], p.public.NewReadBarrier())
		p.runPrivateProcess()
	}
	p.runPublicProcess(10, compareAnswers)
	p.servers.PausedGroups = 1
	p.runPublicProcess(10, compareAnswers)

	p.servers.PausedGroups, p.servers.Groups = 0, [ledger.GroupCount]membertest.Group{{IsSilent: true}, {IsSilent: true}, {IsSilent: true}}
	p.runPublicProcess(50, compareAnswers)
	chain.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})
	for range 40 {
		p.servers.CertifyRound(chain.Tip.Round + 1)
	}
	p.servers.WithholdsGap, p.servers.Groups = true, [ledger.GroupCount]membertest.Group{}
	p.runPublicProcess(40, compareAnswers)
	testutil.RequireEqual(t, "the view has a gap", new(p.private.mailbox.GetView()).HasGap(p.private.Store().Tip().Height), true)
	p.servers.WithholdsGap = false
	p.runPublicProcess(80, compareAnswers)
	p.replacePrivateProcess()
	p.runPublicProcess(2, compareAnswers)
	testutil.RequireSuccess(t, p.private.CheckCaughtUp(public.ReadBarrier{}))
	testutil.RequireEqual(t, "the store is pruned", p.private.Store().FirstHeight() > 1, true)
	last := chain.Blocks[chain.Tip.Height-1]
	location, _, err := p.private.Store().FindEntry(last.Entries[1].ID())
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "location", location, store.Location{Height: chain.Tip.Height, Round: chain.Tip.Round, Index: 1})

	other := *chain
	other.Blocks = slices.Clone(chain.Blocks)
	p.runPublicProcess(2, compareAnswers)
	other.CommitBlock(membertest.BuildBlock(other.Tip, other.Tip.Round+100, nil))
	evidence := witness.NewFrame(witness.KindFork, &witness.Fork{
		First: witness.NewCertifiedHeader(chain.Blocks[other.Tip.Height-1]), Second: witness.NewCertifiedHeader(other.Blocks[other.Tip.Height-1]),
	})
	for _, connection := range p.servers.Host.Dialed {
		if connection.Endpoint.IsPeriodic && !connection.IsClosed {
			testutil.RequireSuccess(t, connection.DeliverFrame(evidence.Kind, evidence.Body))
		}
	}
	p.runPublicProcess(2, compareAnswers)
	testutil.RequireEqual(t, "the fork is known", slices.ContainsFunc(p.private.GetHealth().Alarms, func(a public.Alarm) bool { return a.Kind == public.AlarmFork }), true)
}

func TestSnapshotOfFrozenPublicProcessExpires(t *testing.T) {
	p := newProcessPair(t)
	p.runPublicProcess(10, p.runPrivateProcess)
	must.Get(p.private.GetCurrentTip())
	p.servers.Host.Elapsed += time.Second
	_, tipErr := p.private.GetCurrentTip()
	if readErr := p.private.CheckCaughtUp(public.ReadBarrier{}); !errors.Is(tipErr, mailbox.ErrBehind) || !errors.Is(readErr, mailbox.ErrBehind) {
		t.Errorf("GetCurrentTip returns %v and CheckCaughtUp %v, expected ErrBehind", tipErr, readErr)
	}
}

func TestSlowPrivateProcessDoesNotTakePruningForDamage(t *testing.T) {
	p := newProcessPair(t)
	p.runPublicProcess(10, p.runPrivateProcess)
	p.exchange.pruneLimit.Store(100)
	runUntilHeight(p.public, p.servers, 50, func() { must.Succeed(p.public.ProcessLedger()) })
	if _, err := p.private.Store().ReadBlock(1); !errors.Is(err, store.ErrPruned) {
		t.Errorf("ReadBlock returns %v, expected ErrPruned", err)
	}
}

func TestReplacedPrivateProcessWaitsForEarlierAttempts(t *testing.T) {
	p := newProcessPair(t)
	p.runPublicProcess(10, p.runPrivateProcess)
	submitEntry(p.private)
	p.runPublicProcess(10, p.runPrivateProcess)
	// Without a block, the outcome of the first process's next attempt stays unknown.
	p.servers.PausedGroups = 1
	p.runPublicProcess(1, p.runPrivateProcess)
	p.replacePrivateProcess()
	hasOffered := false
	recordOffer := func() {
		p.runPrivateProcess()
		hasOffered = hasOffered || !p.private.mailbox.HasOffer(nil)
	}
	p.runPublicProcess(5, recordOffer)
	testutil.RequireEqual(t, "an offer precedes the next block", hasOffered, false)
	p.servers.PausedGroups = 0
	p.runPublicProcess(60, recordOffer)
	testutil.RequireEqual(t, "an offer follows it", hasOffered, true)
}

func TestPrivateProcessChangesNeitherTrafficNorSnapshots(t *testing.T) {
	recordWork := func(runPrivateWork func(*processPair)) []string {
		p := newProcessPair(t)
		p.runPublicProcess(15, func() {
			p.servers.Trace = append(p.servers.Trace, fmt.Sprint("snapshot size ", must.Get(p.public.publishSnapshot())))
			runPrivateWork(p)
		})
		return p.servers.Trace
	}
	expected := recordWork((*processPair).runPrivateProcess)
	for name, runPrivateWork := range map[string]func(*processPair){
		"stopped":   func(*processPair) {},
		"restarted": (*processPair).replacePrivateProcess,
		"busy":      func(p *processPair) { submitEntry(p.private); p.runPrivateProcess() },
	} {
		testutil.RequireEqual(t, "the work beside a "+name+" private process is unchanged", slices.Equal(recordWork(runPrivateWork), expected), true)
	}
}
