package history

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/ledger"
)

const author, recipient = "member-0", "member-1"

// scenario is a history in which author submits the entries a and b with one
// ordering key, and seals the records r (entries r and r2) and s to recipient.
type scenario struct {
	chain  *inboxtest.Ledger
	events []Event
}

var validBlocks = [][]string{{"a", "r"}, {"b", "r2"}, {"s"}}

// newEntry pads the entries of sealed records to the full size.
func newEntry(payload string) ledger.Entry {
	if payload[0] == 'r' || payload[0] == 's' {
		payload += strings.Repeat(" ", ledger.MaxPayloadSize-len(payload))
	}
	return ledgertest.NewEntry(payload)
}

var fixture = ledgertest.New(ledgertest.Options{Parameters: ledger.DefaultParameters().WithRosterSize(12)})

func getRoundStart(round uint64) time.Time { return fixture.Genesis.Configuration.RoundStart(round) }

// addDecoys fills the next block to the attempt count.
func (s *scenario) addDecoys(entries ...ledger.Entry) []ledger.Entry {
	for len(entries) < s.chain.Tip().Configuration.Parameters.GetAttemptCount() {
		entries = append(entries, ledger.Entry{PublicKey: ledger.PublicKey(s.chain.GenerateBytes(32)), Payload: s.chain.GenerateBytes(ledger.MaxPayloadSize)})
	}
	return entries
}

func getID(payload string) ledger.Hash { return newEntry(payload).ID() }

func (s *scenario) addEvent(event Event) {
	event.StartTime = int64(10 * len(s.events))
	event.EndTime = event.StartTime + 1
	s.events = append(s.events, event)
}

func (s *scenario) addStatus(state client.State, height uint64) {
	s.addEvent(Event{Kind: KindStatus, Node: author, Key: "a", Status: &client.EntryStatus{ID: getID("a"), State: state, Height: height, Round: height, Time: getRoundStart(height)}})
}

func (s *scenario) findEvent(kind Kind, ordinal int) *Event {
	return &s.events[slices.IndexFunc(s.events, func(event Event) bool {
		if event.Kind == kind {
			ordinal--
		}
		return ordinal < 0
	})]
}

func (s *scenario) findBlock(ordinal int) *client.Block { return s.findEvent(KindBlock, ordinal).Block }

func convertBlock(block *ledger.Block) *client.Block {
	header := block.Header
	result := &client.Block{Height: header.Height, Round: header.Round, Hash: header.Hash(), PreviousHash: header.PreviousHash, ParticipantCount: int(header.ParticipantCount)}
	result.Time, result.Table = getRoundStart(header.Round), header.Table.String()
	for _, entry := range block.Entries {
		result.Entries = append(result.Entries, client.Entry{ID: entry.ID(), PublicKey: entry.PublicKey, Payload: entry.Payload})
	}
	for _, s := range block.Certificate {
		result.Certificate = append(result.Certificate, client.ReplicaSignature{Group: int(s.Replica.Group), Replica: int(s.Replica.Index), Signature: s.Signature})
	}
	return result
}

func newScenario(blocks [][]string) *scenario {
	s := &scenario{chain: &inboxtest.Ledger{Chain: fixture.NewChain(), Random: rand.NewChaCha8([32]byte{})}}
	var records []ListedRecord
	for _, payloads := range [][]string{{"a"}, {"b"}, {"r", "r2"}, {"s"}} {
		key := payloads[0]
		request := &Request{BodyHash: HashBody([]byte(key))}
		status := &client.EntryStatus{ID: getID(key), State: client.StateQueued}
		for _, payload := range payloads {
			status.EntryIDs = append(status.EntryIDs, getID(payload))
		}
		if key >= "r" {
			request.OrderingKey, request.Recipients = key, []string{recipient}
			height := uint64(2 + len(records))
			records = append(records, ListedRecord{Height: height, Time: getRoundStart(height), ID: status.ID, EntryIDs: status.EntryIDs, Author: author, BodyHash: request.BodyHash})
		}
		s.addEvent(Event{Kind: KindRequest, Node: author, Key: key, Request: request})
		s.addEvent(Event{Kind: KindResponse, Node: author, Key: key, Status: status})
	}
	for _, payloads := range blocks {
		var entries []ledger.Entry
		for _, payload := range payloads {
			entries = append(entries, newEntry(payload))
		}
		s.chain.AppendBlock(s.addDecoys(entries...)...)
	}
	for _, node := range []string{author, recipient} {
		for _, block := range s.chain.Blocks {
			s.addEvent(Event{Kind: KindBlock, Node: node, FromHeight: 1, Block: convertBlock(block)})
		}
	}
	s.addEvent(Event{Kind: KindTip, Node: author, Tip: &client.Status{Height: s.chain.Tip().Height, Hash: s.chain.Tip().Hash}})
	s.addEvent(Event{Kind: KindReceipt, Node: author, Key: blocks[0][0], Receipt: s.chain.GetReceipt(1, 0)})
	s.addEvent(Event{Kind: KindCheckpoint, Node: author, Checkpoint: s.chain.GetCheckpoint(s.chain.Tip().Height)})
	s.addEvent(Event{Kind: KindInbox, Node: recipient, Records: records})
	s.addEvent(Event{Kind: KindInbox, Node: recipient, ScannedHeight: s.chain.Tip().Height})
	s.addEvent(Event{Kind: KindFinal, Node: author})
	return s
}

// requireVerdict requires a violation of expected or, if that is empty, none.
func (s *scenario) requireVerdict(t *testing.T, expected Rule) {
	t.Helper()
	report := Check(s.chain.Genesis, s.events)
	if err := report.GetError(); (expected == "") != (err == nil) || err != nil && report.ViolationCounts[expected] == 0 {
		t.Fatalf("violations are %v, expected rule %q", err, expected)
	}
}

func TestCheckLedgerContents(t *testing.T) {
	for name, test := range map[string]struct {
		expected Rule
		blocks   [][]string
	}{
		"valid":             {"", validBlocks},
		"missing entry":     {RuleLost, [][]string{{"a", "r"}, {"r2"}, {"s"}}},
		"partial record":    {RuleLost, [][]string{{"a", "r"}, {"b"}, {"s"}}},
		"repeated entry":    {RuleDuplicated, [][]string{{"a", "r"}, {"b", "r2"}, {"s", "a"}}},
		"reversed entries":  {RuleMisordered, [][]string{{"b", "r"}, {"a", "r2"}, {"s"}}},
		"same block":        {RuleMisordered, [][]string{{"a", "b", "r"}, {"r2"}, {"s"}}},
		"unsubmitted entry": {RuleForeign, [][]string{{"a", "r"}, {"b", "r2"}, {"s", "x"}}},
	} {
		t.Run(name, func(t *testing.T) { newScenario(test.blocks).requireVerdict(t, test.expected) })
	}
}

func TestFinalPollSeparatesQueuedFromLostRequests(t *testing.T) {
	for name, test := range map[string]struct {
		state       client.State
		isFinalPoll bool
		expected    Rule
	}{
		"queued at the end":  {client.StateQueued, true, RuleQueued},
		"queued earlier":     {client.StateQueued, false, RuleLost},
		"unknown at the end": {client.StateUnknown, true, RuleLost},
	} {
		s := newScenario([][]string{{"a", "r"}, {"r2"}, {"s"}})
		s.addEvent(Event{Kind: KindStatus, Node: author, Key: "b", Status: &client.EntryStatus{ID: getID("b"), State: test.state}, IsFinalPoll: test.isFinalPoll})
		if counts := Check(s.chain.Genesis, s.events).ViolationCounts; len(counts) != 1 || counts[test.expected] == 0 {
			t.Errorf("%s: violations are %v, expected only rule %q", name, counts, test.expected)
		}
	}
}

func TestCheckResponses(t *testing.T) {
	regress := func(between Kind, state client.State) func(*scenario) {
		return func(s *scenario) {
			s.addStatus(client.StateSaved, 1)
			s.addEvent(Event{Kind: between, Node: author})
			s.addStatus(state, 0)
		}
	}
	for name, test := range map[string]struct {
		expected Rule
		mutate   func(*scenario)
	}{
		"altered payload":      {RuleAltered, func(s *scenario) { s.findBlock(2).Entries[0].Payload = []byte("x") }},
		"other body under ID":  {RuleAltered, func(s *scenario) { s.findEvent(KindRequest, 0).Request.BodyHash[0]++ }},
		"unsigned entry order": {RuleAltered, func(s *scenario) { slices.Reverse(s.findBlock(0).Entries) }},
		"fork across members":  {RuleFork, func(s *scenario) { s.findBlock(4).Entries = nil }},
		"broken link":          {RuleFork, func(s *scenario) { s.findBlock(2).PreviousHash[0]++; s.findBlock(5).PreviousHash[0]++ }},
		"forked tip":           {RuleFork, func(s *scenario) { s.findEvent(KindTip, 0).Tip.Hash[0]++ }},
		"forked checkpoint": {RuleFork, func(s *scenario) {
			s.findEvent(KindCheckpoint, 0).Checkpoint = newScenario([][]string{{"a"}, {"b"}}).chain.GetCheckpoint(1)
		}},
		"false checkpoint":            {RuleCertificate, func(s *scenario) { s.findEvent(KindCheckpoint, 0).Checkpoint.Certificate = nil }},
		"false signature":             {RuleCertificate, func(s *scenario) { s.findBlock(4).Certificate[0].Signature[0]++ }},
		"repeated signer":             {RuleCertificate, func(s *scenario) { s.findBlock(1).Certificate[1] = s.findBlock(1).Certificate[0] }},
		"minority of a group":         {RuleCertificate, func(s *scenario) { s.findBlock(1).Certificate = s.findBlock(1).Certificate[1:] }},
		"half of the roster":          {RuleParticipants, func(s *scenario) { s.findBlock(2).ParticipantCount = 2 }},
		"lower height":                {RuleRetracted, func(s *scenario) { s.addEvent(Event{Kind: KindTip, Node: author, Tip: &client.Status{}}) }},
		"retracted after kill":        {RuleRetracted, regress(KindFault, client.StateSubmitted)},
		"retracted after ledger loss": {"", regress(KindLedgerLoss, client.StateSubmitted)},
		"unknown after ledger loss":   {RuleLost, regress(KindLedgerLoss, client.StateUnknown)},
		"unknown after outbox loss":   {"", regress(KindOutboxLoss, client.StateUnknown)},
		"saved at other height":       {RuleMisreported, func(s *scenario) { s.addStatus(client.StateSaved, 2) }},
		"changed ID":                  {RuleIdempotency, func(s *scenario) { s.addStatus(client.StateQueued, 0); s.findEvent(KindStatus, 0).Status.ID[0]++ }},
		"false conflict":              {RuleIdempotency, func(s *scenario) { s.addEvent(Event{Kind: KindResponse, Key: "a", StatusCode: http.StatusConflict}) }},
		"stream gap":                  {RuleStream, func(s *scenario) { s.findEvent(KindBlock, 4).Kind = KindFault }},
		"stream repetition":           {RuleStream, func(s *scenario) { s.addEvent(*s.findEvent(KindBlock, 5)) }},
		"false receipt":               {RuleReceipt, func(s *scenario) { s.findEvent(KindReceipt, 0).Receipt.Proof[0][0]++ }},
		"receipt of other entry":      {RuleReceipt, func(s *scenario) { s.findEvent(KindReceipt, 0).Key = "b" }},
		"altered record":              {RuleAltered, func(s *scenario) { s.findEvent(KindInbox, 0).Records[0].BodyHash[0]++ }},
		"false author":                {RuleAltered, func(s *scenario) { s.findEvent(KindInbox, 0).Records[0].Author = recipient }},
		"reversed inbox":              {RuleInbox, func(s *scenario) { slices.Reverse(s.findEvent(KindInbox, 0).Records) }},
		"repeated record":             {RuleInbox, func(s *scenario) { s.addEvent(*s.findEvent(KindInbox, 0)) }},
		"missing record":              {RuleInbox, func(s *scenario) { page := s.findEvent(KindInbox, 0); page.Records = page.Records[:1] }},
		"record in other inbox":       {RuleDisclosed, func(s *scenario) { s.findEvent(KindInbox, 0).Node = "member-2" }},
		"panic":                       {RuleFailure, func(s *scenario) { s.addEvent(Event{Kind: KindFailure}) }},
		"no recovery":                 {RuleProgress, func(s *scenario) { s.findEvent(KindFinal, 0).Error = "timeout" }},
		"no final event":              {RuleIncomplete, func(s *scenario) { s.findEvent(KindFinal, 0).Kind = KindFault }},
		"empty history":               {RuleIncomplete, func(s *scenario) { s.events = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(validBlocks)
			test.mutate(s)
			s.requireVerdict(t, test.expected)
		})
	}
}

func TestWriterResumesAfterTornLine(t *testing.T) {
	s, path := newScenario(validBlocks), filepath.Join(t.TempDir(), "history.jsonl")
	if err := os.WriteFile(path, []byte(`{"version":1,"kind":"fault"}`+"\n"+`{"version":1,"ki`), 0o600); err != nil {
		t.Fatal(err)
	}
	writer, existing, err := OpenWriter(path)
	if err != nil || len(existing) != 1 {
		t.Fatalf("OpenWriter returned %d events and %v, expected 1 event", len(existing), err)
	}
	for _, event := range s.events {
		event.StartTime = 0
		writer.Append(event)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	expected := s.findBlock(4)
	if s.events, err = ReadFiles(path); err != nil {
		t.Fatal(err)
	}
	if actual := s.findBlock(4); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the second copy of a block is %+v, expected %+v", actual, expected)
	}
	s.requireVerdict(t, "")
}
