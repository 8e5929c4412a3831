package history

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/inbox/inboxtest"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const packLabel = "TSTU0000001"

func (s *scenario) deliverBlock(block *ledger.Block) {
	s.addEvent(Event{Kind: KindBlock, Node: author, Block: convertBlock(block)})
	s.addEvent(Event{Kind: KindCheckpoint, Node: author, Checkpoint: s.chain.GetCheckpoint(block.Header.Height)})
}

func (s *scenario) saveChange(change *ledger.Change) {
	s.deliverBlock(s.chain.AppendChange(change, s.addDecoys()...))
}

func (s *scenario) saveTable(state ledger.TableState, missingCount int) {
	block := ledgertest.BuildBlock(s.chain.Tip(), s.chain.Tip().Round+1, s.addDecoys()[missingCount:], nil)
	block.Header.Table = state
	s.deliverBlock(s.chain.CommitBlock(block))
}

func (s *scenario) saveWithoutTable(change *ledger.Change) {
	tip := s.chain.Tip()
	block := ledgertest.BuildBlock(tip, tip.Round+1, nil, s.chain.SignChange(tip.Configuration, change))
	block.Header.Table, block.Header.ParticipantCount = ledger.TableAbsent, 0
	s.deliverBlock(s.chain.CommitBlock(block))
}

func saveClosingBlocks(blockCount int, participantCount uint32) func(*scenario) {
	return func(s *scenario) {
		for range blockCount {
			block := ledgertest.BuildBlock(s.chain.Tip(), s.chain.Tip().Round+1, nil, nil)
			block.Header.Table, block.Header.ParticipantCount = ledger.TableAbsent, participantCount
			s.deliverBlock(s.chain.CommitBlock(block))
		}
	}
}

func saveShortTables(blockCount, missingCount int) func(*scenario) {
	return func(s *scenario) {
		for range blockCount {
			s.saveTable(ledger.TableDecoded, missingCount)
		}
	}
}

// addRequest acknowledges a request with one entry, and reports each of states for it.
func (s *scenario) addRequest(key string, request Request, states ...client.State) {
	request.OrderingKey, request.BodyHash = key, HashBody([]byte(key))
	s.addEvent(Event{Kind: KindRequest, Node: author, Key: key, Request: &request})
	for _, state := range states {
		s.addEvent(Event{Kind: KindStatus, Node: author, Key: key, Status: &client.EntryStatus{ID: getID(key), EntryIDs: []ledger.Hash{getID(key)}, State: state}})
	}
}

// savePack adds the packed records p and q, a search that finds them, and the disclosure of q.
func (s *scenario) savePack(t *testing.T) {
	s.chain.Keyrings = inboxtest.NewLedger().Keyrings
	pack := s.chain.SealMessage(0, 1, []byte("p"), []byte("q"))
	var records []ListedRecord
	for index, body := range pack.Bodies {
		request := &Request{OrderingKey: "pack", Recipients: []string{recipient}, BodyHash: HashBody(body), Label: packLabel}
		s.addEvent(Event{Kind: KindRequest, Node: author, Key: string(body), Request: request})
		s.addEvent(Event{Kind: KindResponse, Node: author, Key: string(body), Status: &client.EntryStatus{
			ID: pack.IDs[index], EntryIDs: []ledger.Hash{pack.Entries[0].ID()}, State: client.StateQueued,
		}})
		records = append(records, ListedRecord{ID: pack.IDs[index], Author: author, BodyHash: request.BodyHash, State: client.StateSaved, Height: 4, Time: getRoundStart(4)})
	}
	s.deliverBlock(s.chain.AppendBlock(s.addDecoys(pack.Entries...)...))
	s.addEvent(Event{Kind: KindInbox, Node: recipient, Records: records})
	s.addEvent(Event{Kind: KindListing, Node: author, Query: &Query{List: ListSent, Text: "tstu0000001"}, Records: slices.Clone(records)})
	var file bytes.Buffer
	testutil.RequireSuccess(t, s.chain.ScanReceived(t, 1, memfs.New(1)).DiscloseRecord(&file, pack.IDs[1]))
	s.addEvent(Event{Kind: KindDisclosure, Node: recipient, Records: []ListedRecord{records[1]}, Disclosure: file.Bytes()})
}

func TestCheckRecordsAndPadding(t *testing.T) {
	toRevoked := Request{Recipients: []string{"member-3"}}
	revoke := func(s *scenario) { s.saveChange(&ledger.Change{Revoke: toRevoked.Recipients}) }
	saveEntry := func(s *scenario, payload string) {
		s.deliverBlock(s.chain.AppendBlock(s.addDecoys(newEntry(payload))...))
	}
	getListing := func(s *scenario) *Event { return s.findEvent(KindListing, 0) }
	// The list lacks the public entry b at height 2.
	listAfterLoss := func(omissions ...client.Omission) func(*scenario) {
		return func(s *scenario) {
			event := Event{Kind: KindListing, Node: author, Query: &Query{List: ListOutbox}, Omissions: omissions}
			for _, key := range []string{"a", "r", "s", "p", "q"} {
				event.Records = append(event.Records, ListedRecord{Author: author, BodyHash: HashBody([]byte(key))})
			}
			s.addEvent(Event{Kind: KindOutboxLoss, Node: author})
			s.addEvent(event)
		}
	}
	listAfterFault := func(targets string) func(*scenario) {
		return func(s *scenario) {
			s.addEvent(Event{Kind: KindFault, Node: targets})
			s.addEvent(Event{Kind: KindListing, Node: author, Query: &Query{List: ListOutbox}, Omissions: []client.Omission{{Kind: client.OmissionMissingBodies}}})
		}
	}
	omitUpTo := func(height uint64) client.Omission {
		return client.Omission{Kind: client.OmissionLostOutbox, FirstHeight: 1, LastHeight: height}
	}
	for name, test := range map[string]struct {
		expected Rule
		mutate   func(*scenario)
	}{
		"collision":              {"", func(s *scenario) { s.saveTable(ledger.TableDecoded, 2) }},
		"overflow":               {"", func(s *scenario) { s.saveTable(ledger.TableOverflowed, 32) }},
		"change without a table": {"", func(s *scenario) { s.saveWithoutTable(&ledger.Change{Revoke: toRevoked.Recipients}) }},
		"closed rounds":          {"", saveClosingBlocks(2, 0)},
		"a whole window closed":  {RuleParticipants, saveClosingBlocks(3, 0)},
		"members without table":  {RuleParticipants, saveClosingBlocks(1, 3)},
		"one missing decoy":      {RulePadding, func(s *scenario) { s.saveTable(ledger.TableDecoded, 1) }},
		"no padding":             {RulePadding, saveShortTables(10, 30)},
		"short table":            {RulePadding, func(s *scenario) { s.saveTable(ledger.TableShort, 6) }},
		"opened overflow":        {RulePadding, func(s *scenario) { s.saveTable(ledger.TableOverflowed, 0) }},
		"surplus decoy":          {RulePadding, func(s *scenario) { s.deliverBlock(s.chain.AppendBlock(append(s.addDecoys(), s.addDecoys()[0])...)) }},
		"persistent shortfall":   {RulePadding, saveShortTables(25, 2)},
		"reversed pack":          {RuleInbox, func(s *scenario) { slices.Reverse(s.findEvent(KindInbox, 2).Records) }},
		"record packed twice": {RuleDuplicated, func(s *scenario) {
			saveEntry(s, "s2")
			status := &client.EntryStatus{ID: getListing(s).Records[0].ID, EntryIDs: []ledger.Hash{getID("s2")}, State: client.StateQueued}
			s.addEvent(Event{Kind: KindStatus, Node: author, Key: "p", Status: status})
		}},
		"other block time":     {RuleTime, func(s *scenario) { s.findBlock(0).Time = getRoundStart(2) }},
		"other inbox height":   {RuleTime, func(s *scenario) { s.findEvent(KindInbox, 0).Records[0].Height-- }},
		"other listed time":    {RuleTime, func(s *scenario) { getListing(s).Records[0].Time = getRoundStart(3) }},
		"missing match":        {RuleListing, func(s *scenario) { getListing(s).Records = nil }},
		"repeated match":       {RuleListing, func(s *scenario) { getListing(s).Records = slices.Repeat(getListing(s).Records, 2) }},
		"false match":          {RuleListing, func(s *scenario) { getListing(s).Query.Text = "other" }},
		"match before since":   {RuleListing, func(s *scenario) { getListing(s).Query.Since = getRoundStart(5) }},
		"other recipients":     {RuleListing, func(s *scenario) { getListing(s).Records[0].Recipients = toRevoked.Recipients }},
		"incomplete outbox":    {RuleListing, func(s *scenario) { getListing(s).Query = &Query{List: ListOutbox} }},
		"declared omission":    {"", listAfterLoss(omitUpTo(2))},
		"cut off after a loss": {"", listAfterLoss(client.Omission{Kind: client.OmissionBehind})},
		"silent omission":      {RuleListing, listAfterLoss()},
		"understated omission": {RuleListing, listAfterLoss(omitUpTo(1))},
		"omitted sealed record": {RuleListing, func(s *scenario) {
			listAfterLoss(omitUpTo(4))(s)
			s.findEvent(KindListing, 1).Records = nil
		}},
		"closed archive after its node's fault": {"", listAfterFault(recipient + "," + author)},
		"closed archive after another's fault":  {RuleOmission, listAfterFault(recipient)},
		"omission without a loss":               {RuleOmission, func(s *scenario) { getListing(s).Omissions = []client.Omission{omitUpTo(1)} }},
		"reversed records without a key": {RuleInbox, func(s *scenario) {
			s.findEvent(KindRequest, 4).Request.IsKeyless = true
			slices.Reverse(s.findEvent(KindInbox, 2).Records)
		}},
		"409 for a saved record": {RuleBehind, func(s *scenario) { s.addEvent(Event{Kind: KindUnsavedReceipt, Node: author, Key: "p"}) }},
		"saved record refused after a revocation": {RuleIdempotency, func(s *scenario) {
			s.addRequest("r3", toRevoked, client.StateQueued)
			saveEntry(s, "r3")
			revoke(s)
			s.addEvent(Event{Kind: KindResponse, Node: author, Key: "r3", StatusCode: http.StatusBadRequest})
		}},
		"altered disclosure": {RuleDisclosure, func(s *scenario) {
			event := s.findEvent(KindDisclosure, 0)
			event.Disclosure = bytes.ReplaceAll(event.Disclosure, []byte(author), []byte(recipient))
		}},
		"disclosure of another record": {RuleDisclosure, func(s *scenario) { s.findEvent(KindDisclosure, 0).Records[0] = getListing(s).Records[0] }},
		"cancelled":                    {"", func(s *scenario) { s.addRequest("c", Request{}, client.StateCancelled) }},
		"cancelled and saved":          {RuleCancelled, func(s *scenario) { s.addRequest("c", Request{}, client.StateCancelled); saveEntry(s, "c") }},
		"cancelled and queued":         {RuleCancelled, func(s *scenario) { s.addRequest("c", Request{}, client.StateCancelled, client.StateQueued) }},
		"accepted without audience": {RulePublished, func(s *scenario) {
			event := s.findEvent(KindRequest, 0)
			event.Stream, event.Request.HasNoAudience = 1, true
		}},
		"failed by a revocation":       {"", func(s *scenario) { revoke(s); s.addRequest("r3", toRevoked, client.StateFailed) }},
		"failed without a revocation":  {RuleMisreported, func(s *scenario) { s.addRequest("r3", toRevoked, client.StateFailed) }},
		"refused without a revocation": {RuleFailure, func(s *scenario) { s.addEvent(Event{Kind: KindResponse, Key: "p", StatusCode: http.StatusBadRequest}) }},
		"saved after a revocation":     {RuleRevoked, func(s *scenario) { s.addRequest("r3", toRevoked, client.StateQueued); revoke(s); saveEntry(s, "r3") }},
		"retired author key":           {RuleRotated, func(s *scenario) { s.findEvent(KindInbox, 0).Records[0].IsAuthorKeyRetired = true }},
		"404 above the tip":            {"", func(s *scenario) { s.addEvent(Event{Kind: KindAbsentBlock, Node: author, FromHeight: 5}) }},
		"404 for a saved block":        {RuleBehind, func(s *scenario) { s.addEvent(Event{Kind: KindAbsentBlock, Node: author, FromHeight: 4}) }},
		"old checkpoint":               {RuleBehind, func(s *scenario) { s.addEvent(*s.findEvent(KindCheckpoint, 0)) }},
		"inbox behind another member": {RuleBehind, func(s *scenario) {
			s.events = append(s.events, Event{Kind: KindInbox, Node: recipient, ScannedHeight: 3, StartTime: int64(time.Minute), EndTime: int64(time.Minute)})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(validBlocks)
			s.savePack(t)
			test.mutate(s)
			s.addEvent(Event{Kind: KindFinal, Node: author})
			s.requireVerdict(t, test.expected)
		})
	}
}
