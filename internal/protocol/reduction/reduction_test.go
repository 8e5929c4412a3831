package reduction_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/subtle"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/reduction"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const (
	roundNumber     = 7
	aggregatorIndex = 0
	tickInterval    = 10 * time.Millisecond
	// lostDelay is longer than any run.
	lostDelay = time.Hour
)

type packet struct {
	sender, recipient uint8
	arrivalTime       time.Time
	message           protocol.Message
}

// group runs one round of group 0. Its contributors are the last servers.
type group struct {
	t         *testing.T
	random    *rand.Rand
	now       time.Time
	nodes     []*reduction.Node
	collector *reduction.Collector
	// getDelay takes a message without its arrivalTime.
	getDelay      func(packet) time.Duration
	pending, sent []packet
	tables        map[uint8][]byte
	expected      []byte
}

func newGroup(t *testing.T, seed uint64, contributorCount int, slowIndices ...uint8) *group {
	fixture := ledgertest.New(ledgertest.Options{ReplicaCount: 3, WorkerCount: 27})
	tip, source := fixture.Genesis.Tip(), rand.NewChaCha8([32]byte{byte(seed)})
	tip.Configuration = tip.Configuration.Clone()
	tip.Configuration.Parameters.CellCount = 8
	g := &group{
		t: t, random: rand.New(source), now: tip.Configuration.RoundStart(roundNumber), tables: map[uint8][]byte{},
		getDelay: func(packet) time.Duration { return 0 }, expected: make([]byte, submission.GetCellGeometry(tip.Configuration.Parameters).GetTableSize()),
	}
	options := reduction.CollectorOptions{
		Round: roundNumber, Random: source, Send: g.newSendFunc(aggregatorIndex),
		CanReduce: func(id ledger.ServerID) bool { return !slices.Contains(slowIndices, id.Index) },
	}
	servers := tip.Configuration.ListServers(0)
	for _, id := range servers {
		identity := protocol.FindIdentity(tip, []ed25519.PrivateKey{fixture.GetServerKey(id)})
		g.nodes = append(g.nodes, reduction.NewNode(identity, g.newSendFunc(id.Index)))
		if id.Index == aggregatorIndex {
			options.Identity = identity
		}
		if int(id.Index) >= len(servers)-contributorCount {
			table := make([]byte, len(g.expected))
			must.Get(source.Read(table))
			subtle.XORBytes(g.expected, g.expected, table)
			options.Contributors, g.tables[id.Index] = append(options.Contributors, id.Index), table
		}
	}
	g.collector = reduction.NewCollector(options)
	return g
}

func (g *group) newSendFunc(sender uint8) protocol.SendFunc {
	return func(message *protocol.Message, recipients ...ledger.ServerID) {
		for _, recipient := range recipients {
			p := packet{sender: sender, recipient: recipient.Index, message: *message}
			p.arrivalTime = g.now.Add(g.getDelay(p))
			g.sent = append(g.sent, p)
			p.message = protocol.Message{}
			must.Succeed(codec.Unmarshal(codec.Marshal(message), &p.message))
			g.pending = append(g.pending, p)
		}
	}
}

// runRound returns the aggregator's table, or nil if it is incomplete after ten seconds.
func (g *group) runRound() []byte {
	for index := range uint8(len(g.nodes)) {
		if g.tables[index] != nil {
			verdict := &protocol.Verdict{Round: roundNumber, Route: g.collector.GetRoute(index)}
			g.newSendFunc(aggregatorIndex)(&protocol.Message{Verdict: verdict}, ledger.ServerID{Index: index})
		}
	}
	g.collector.PrepareTable()
	for end := g.now.Add(10 * time.Second); g.now.Before(end); g.now = g.now.Add(tickInterval) {
		if table := g.deliverDuePackets(); table != nil {
			return table
		}
		for _, node := range g.nodes {
			node.Tick(g.now, func(uint64) bool { return true })
		}
		g.collector.RequestMissingParts(g.now)
	}
	return nil
}

func (g *group) deliverDuePackets() (table []byte) {
	for table == nil {
		g.random.Shuffle(len(g.pending), func(a, b int) { g.pending[a], g.pending[b] = g.pending[b], g.pending[a] })
		index := slices.IndexFunc(g.pending, func(p packet) bool { return !p.arrivalTime.After(g.now) })
		if index < 0 {
			return nil
		}
		p := g.pending[index]
		g.pending = slices.Delete(g.pending, index, index+1)
		var err error
		switch m, node, sender := p.message, g.nodes[p.recipient], (ledger.ServerID{Index: p.sender}); {
		case m.Verdict != nil:
			node.SendTable(p.sender, m.Verdict, bytes.Clone(g.tables[p.recipient]))
		case m.TableRequest != nil:
			node.HandleRequest(sender, m.TableRequest)
		case p.recipient == aggregatorIndex:
			table, err = g.collector.Add(sender, m.WorkerTable, g.now)
		default:
			err = node.HandlePart(sender, m.WorkerTable, g.now)
		}
		testutil.RequireSuccess(g.t, err)
	}
	return table
}

func (g *group) requireSum() {
	g.t.Helper()
	if table := g.runRound(); !bytes.Equal(table, g.expected) {
		g.t.Fatalf("the aggregator's table of %d bytes is not the sum of the workers' tables", len(table))
	}
}

// requireLinkLoad bounds the cells that any server sends or receives, in tables.
func (g *group) requireLinkLoad(maxTableCount float64) {
	g.t.Helper()
	sentSizes, receivedSizes := make([]int, len(g.nodes)), make([]int, len(g.nodes))
	for _, p := range g.sent {
		if part := p.message.WorkerTable; part != nil && p.sender != p.recipient {
			sentSizes[p.sender] += len(part.Cells)
			receivedSizes[p.recipient] += len(part.Cells)
		}
	}
	if tableCount := float64(max(slices.Max(sentSizes), slices.Max(receivedSizes))) / float64(len(g.expected)); tableCount > maxTableCount {
		g.t.Errorf("a link carries %.2f tables, expected at most %g", tableCount, maxTableCount)
	}
}

func TestLinkLoadDoesNotGrowWithTheWorkers(t *testing.T) {
	// The two other replicas reduce the tables of up to 18 workers.
	for contributorCount, maxTableCount := range map[int]float64{1: 1, 3: 3, 4: 2, 18: 9, 19: 1.01, 27: 1.01, 30: 2} {
		g := newGroup(t, 0, contributorCount)
		g.requireSum()
		g.requireLinkLoad(maxTableCount)
	}
}

func TestReducersGetOnlyMaskedCells(t *testing.T) {
	g := newGroup(t, 0, 4)
	g.requireSum()
	for _, p := range g.sent {
		if part := p.message.WorkerTable; part != nil && p.recipient != aggregatorIndex && bytes.Contains(g.tables[p.sender], part.Cells[len(part.Cells)-16:]) {
			t.Errorf("worker %d sent worker %d cells of its table", p.sender, p.recipient)
		}
	}
}

func TestSlowServerReducesNoSlice(t *testing.T) {
	g := newGroup(t, 0, 10, 1, 25)
	g.requireSum()
	if slices.ContainsFunc(g.sent, func(p packet) bool { return (p.recipient == 1 || p.recipient == 25) && p.message.WorkerTable != nil }) {
		t.Error("a slow server received a part")
	}
}

func TestFaultsCostFewCopies(t *testing.T) {
	isPart := func(p packet) bool { return p.message.WorkerTable != nil }
	for name, test := range map[string]struct {
		isDelayed     func(packet) bool
		delay         time.Duration
		maxTableCount float64
	}{
		"partition of two workers": {func(p packet) bool { return p.sender == 20 && p.recipient == 21 }, lostDelay, 1.1},
		"reducer that stops":       {func(p packet) bool { return isPart(p) && p.recipient == 21 }, lostDelay, 2},
		"late worker":              {func(p packet) bool { return isPart(p) && p.sender == 21 }, 600 * time.Millisecond, 4},
		"slow network":             {isPart, 900 * time.Millisecond, 7},
		"no link between workers":  {func(p packet) bool { return isPart(p) && p.recipient != aggregatorIndex && p.sender != p.recipient }, lostDelay, 27},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 0, 27)
			g.getDelay = func(p packet) time.Duration {
				if test.isDelayed(p) && p.sender != p.recipient {
					return test.delay
				}
				return 0
			}
			g.requireSum()
			g.requireLinkLoad(test.maxTableCount)
		})
	}
}

func TestLostReplicaVoidsNoRound(t *testing.T) {
	g := newGroup(t, 0, 12)
	g.getDelay = func(p packet) time.Duration {
		if p.recipient == 1 {
			return lostDelay
		}
		return 0
	}
	g.requireSum()
}

func TestLostWorkerIsNamed(t *testing.T) {
	g := newGroup(t, 0, 27)
	g.getDelay = func(p packet) time.Duration {
		if p.recipient == 21 {
			return lostDelay
		}
		return 0
	}
	if g.runRound() != nil {
		t.Fatal("the table is complete without worker 21")
	}
	if workers := g.collector.ListMissingWorkers(); !slices.Equal(workers, []ledger.ServerID{{Index: 21}}) {
		t.Errorf("the missing workers are %v, expected only worker 21", workers)
	}
}

func TestRandomDelaysNeverChangeTheSum(t *testing.T) {
	for seed := range uint64(40) {
		g := newGroup(t, seed, 4+int(seed%8), uint8(seed%2))
		g.getDelay = func(p packet) time.Duration {
			if p.message.WorkerTable != nil && p.recipient != aggregatorIndex && g.random.IntN(20) == 0 {
				return lostDelay
			}
			return time.Duration(g.random.IntN(1+400*g.random.IntN(2))) * time.Millisecond
		}
		g.requireSum()
	}
}

func TestInvalidPartsAreRefused(t *testing.T) {
	g := newGroup(t, 0, 4, 1)
	g.collector.PrepareTable()
	sender := ledger.ServerID{Index: 26}
	for expected, part := range map[string]*protocol.WorkerTable{
		"SliceIndex 4":      {SliceIndex: 4, Contributors: []uint8{26}},
		"Contributors [27]": {SliceIndex: 1, Contributors: []uint8{27}},
		"has 1 bytes":       {Contributors: []uint8{26}, Cells: []byte{1}},
	} {
		_, err := g.collector.Add(sender, part, g.now)
		testutil.RequireErrorContains(t, err, expected)
	}
	testutil.RequireSuccess(t, g.nodes[27].HandlePart(sender, &protocol.WorkerTable{ConfigurationSequence: 1, Contributors: []uint8{sender.Index + 1}}, time.Time{}))
	testutil.RequireErrorContains(t, g.nodes[27].HandlePart(sender, &protocol.WorkerTable{Contributors: []uint8{28}}, g.now), "Contributors [28]")
	testutil.RequireErrorContains(t, g.nodes[27].HandlePart(sender, &protocol.WorkerTable{Contributors: []uint8{26}, Aggregator: 3}, g.now), "Aggregator 3")
}
