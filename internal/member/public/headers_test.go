package public

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// headerFixture is a follower whose member has the first block of chain.
type headerFixture struct {
	headerFollower
	chain *ledgertest.Chain
	state *chainState
}

func newHeaderFixture() *headerFixture {
	f := &headerFixture{chain: ledgertest.New(ledgertest.Options{}).NewChain(), state: new(chainState)}
	f.receiveBlock(f.chain.AppendBlock())
	return f
}

func (f *headerFixture) receiveBlock(block *ledger.Block) {
	f.state = &chainState{tip: f.chain.Tips[block.Header.Height-1], headers: f.state.headers.appendHeader(&block.Header)}
}

func (f *headerFixture) receiveHeader(block *ledger.Block) {
	f.addHeader(ledger.GroupCount-1, block.Summarize())
	f.advance(f.state)
}

func (f *headerFixture) appendEditedBlock(editHeader func(*ledger.Header)) *ledger.Block {
	block := ledgertest.BuildBlock(f.chain.Tip, f.chain.Tip.Round+1, nil, nil)
	editHeader(&block.Header)
	return f.chain.CommitBlock(block)
}

func (f *headerFixture) getHeaderRound() uint64 { return f.getHeaders(f.state).latest[0].round }

func TestHeadersLeadBlocksByAtMostMaxTipLag(t *testing.T) {
	f := newHeaderFixture()
	for range maxTipLag + 2 {
		f.receiveHeader(f.chain.AppendBlock())
	}
	testutil.RequireEqual(t, "header round", f.getHeaderRound(), 1+maxTipLag)
	f.receiveBlock(f.chain.Blocks[1])
	f.advance(f.state)
	testutil.RequireEqual(t, "header round after block 2", f.getHeaderRound(), 2+maxTipLag)
}

func TestHeadersStopBeforeARoundThatTheWriterMustSee(t *testing.T) {
	for name, appendBlock := range map[string]func(*headerFixture) *ledger.Block{
		"void round": func(f *headerFixture) *ledger.Block { return f.appendEditedBlock(func(h *ledger.Header) { h.Round++ }) },
		"overflow": func(f *headerFixture) *ledger.Block {
			return f.appendEditedBlock(func(h *ledger.Header) { h.Table = ledger.TableOverflowed })
		},
		"change": func(f *headerFixture) *ledger.Block {
			parameters := f.chain.Tip.Configuration.Parameters
			parameters.CellCount++
			return f.chain.AppendChange(&ledger.Change{Parameters: &parameters})
		},
	} {
		f := newHeaderFixture()
		f.receiveHeader(f.chain.AppendBlock())
		f.receiveHeader(appendBlock(f))
		f.receiveHeader(f.chain.AppendBlock())
		testutil.RequireEqual(t, name+": header round", f.getHeaderRound(), 2)
	}
}

// Otherwise a stream of invalid headers would keep Tick from sending and from raising alarms.
func TestAdvanceVerifiesOneHeaderPerGroupAndHeight(t *testing.T) {
	f := newHeaderFixture()
	block := f.chain.AppendBlock()
	invalid := block.Summarize()
	invalid.Header.NamedRounds = 1 << 20
	f.addHeader(0, invalid)
	f.addHeader(0, block.Summarize())
	testutil.RequireEqual(t, "advance after an invalid header of the same group", f.advance(f.state), false)
	f.addHeader(0, invalid)
	f.receiveHeader(block)
	testutil.RequireEqual(t, "header round with another group's header", f.getHeaderRound(), 2)
	testutil.RequireEqual(t, "round 9 is used", f.getHeaders(f.state).schedule.IsUsed(9), true)
}

func TestHeadersOfAnAbandonedBranchAreDiscarded(t *testing.T) {
	f := newHeaderFixture()
	for range 3 {
		f.receiveHeader(f.appendEditedBlock(func(h *ledger.Header) { h.NamedRounds = 1<<30 | 1 }))
	}
	f.chain = f.chain.NewChain()
	f.chain.AppendBlock()
	f.receiveBlock(f.appendEditedBlock(func(h *ledger.Header) { h.Round = 20 }))
	testutil.RequireEqual(t, "round 21 is used", f.getHeaders(f.state).schedule.IsUsed(21), true)
	f.receiveHeader(f.chain.AppendBlock())
	testutil.RequireEqual(t, "header round", f.getHeaderRound(), 21)
}

func TestHeadersOfTwoBranchesAreNotJoined(t *testing.T) {
	f := newHeaderFixture()
	f.receiveHeader(f.chain.AppendBlock(ledgertest.NewEntry("abandoned")))
	f.chain = f.chain.NewChain()
	for range 3 {
		f.receiveHeader(f.chain.AppendBlock())
	}
	testutil.RequireEqual(t, "header round", f.getHeaderRound(), 2)
}
