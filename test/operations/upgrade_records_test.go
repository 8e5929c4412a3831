package operations

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// storedRecipients are the recipients of the observer's records in an upgrade.
var storedRecipients = []string{"carrier", "forwarder"}

// storedRecord is a record that an earlier release has accepted.
type storedRecord struct {
	client.Submission
	status      client.EntryStatus
	isCancelled bool
}

// storedOutbox leaves saved, partly saved, queued, merged, packed and cancelled records in the
// observer's outbox, and checks what the next release makes of them.
type storedOutbox struct {
	*deployment
	records []*storedRecord
	// calls holds the records of each request to the API.
	calls [][]*storedRecord
	// partlySaved has a single record and a packed one of many entries each.
	partlySaved []*storedRecord
	// oldPages are the recipients' inboxes before the upgrade.
	oldPages map[string]client.InboxPage
	// isSaved has the IDs of the entries from the first submission up to scannedHeight.
	isSaved       map[ledger.Hash]bool
	scannedHeight uint64
	isPaused      bool
}

// submitRecords submits count records with randomSize incompressible bytes each, as a batch if there are several.
func (o *storedOutbox) submitRecords(count, randomSize int, orderingKey string, recipients ...string) (records []*storedRecord) {
	o.Helper()
	for range count {
		name, random := fmt.Sprint("stored-", len(o.records)), make([]byte, randomSize)
		rand.Read(random)
		r := &storedRecord{Submission: client.Submission{Payload: fmt.Appendf(nil, "%s %x", name, random), Recipients: recipients, IdempotencyKey: name, OrderingKey: orderingKey}}
		records, o.records = append(records, r), append(o.records, r)
	}
	o.calls = append(o.calls, records)
	for index, status := range o.sendCall(records) {
		records[index].status = status
	}
	return records
}

func (o *storedOutbox) sendCall(records []*storedRecord) []client.EntryStatus {
	o.Helper()
	author := o.nodes[observerName].client
	if len(records) == 1 {
		status, err := author.Submit(o.Context(), records[0].Submission)
		o.requireSuccess(err)
		return []client.EntryStatus{status}
	}
	var submissions []client.Submission
	for _, r := range records {
		submissions = append(submissions, r.Submission)
	}
	statuses, err := author.SubmitBatch(o.Context(), submissions)
	o.requireSuccess(err)
	return statuses
}

func (o *storedOutbox) getStatus(r *storedRecord) client.EntryStatus {
	o.Helper()
	var status client.EntryStatus
	o.waitUntil(func() (err error) {
		status, err = o.nodes[observerName].client.GetEntry(o.Context(), r.status.ID, 0)
		return err
	})
	return status
}

// cancelRecord cancels the result of submit. A round can take that record first, which then stays as an
// ordinary one, and submit is called again.
func (o *storedOutbox) cancelRecord(submit func() *storedRecord) {
	o.Helper()
	r := submit()
	o.waitUntil(func() error {
		_, err := o.nodes[observerName].client.CancelEntry(o.Context(), r.status.ID)
		if r.isCancelled = err == nil; !r.isCancelled && o.getStatus(r).State == client.StateSaved {
			r = submit()
		}
		return err
	})
}

// countSavedEntries returns the number of the entries of r that the ledger has, and of all.
func (o *storedOutbox) countSavedEntries(r *storedRecord) (savedCount, entryCount int) {
	entryIDs := o.getStatus(r).EntryIDs
	for height := o.getHeight(); o.scannedHeight < height; o.scannedHeight++ {
		for _, entry := range o.getBlock(o.scannedHeight + 1).Entries {
			o.isSaved[entry.ID] = true
		}
	}
	for _, id := range entryIDs {
		if o.isSaved[id] {
			savedCount++
		}
	}
	return savedCount, len(entryIDs)
}

// fillOutbox runs under the earlier release, which must stop saving blocks straight after it.
func (d *deployment) fillOutbox() *storedOutbox {
	o := &storedOutbox{deployment: d, oldPages: map[string]client.InboxPage{}, isSaved: map[ledger.Hash]bool{}, scannedHeight: d.getHeight()}
	o.submitRecords(1, 900, "", storedRecipients...)
	o.submitRecords(12, 40, "", storedRecipients...)
	d.waitForEmptyOutbox(observerName)
	for index, r := range o.records[:2] {
		d.runCommand("disclose %s --config %s/settings.toml -o old-disclosure-%d.json", r.status.ID, observerName, index)
		receipt, err := d.nodes[observerName].fetchText("/v1/entries/" + r.status.ID.String() + "/receipt")
		d.requireSuccess(err)
		d.writeFile(fmt.Sprintf("old-receipt-%d.json", index), receipt)
	}
	for _, name := range storedRecipients {
		o.oldPages[name] = o.waitForInbox(name)
	}

	pack := o.submitRecords(40, 1500, "", storedRecipients...)
	o.cancelRecord(func() *storedRecord {
		for index := range 9 {
			o.submitRecords(1, 40, "", storedRecipients[index/3%2:]...)
		}
		return o.records[len(o.records)-2]
	})
	o.cancelRecord(func() *storedRecord { return o.submitRecords(10, 40, "", storedRecipients[0])[4] })
	o.waitForFirstEntry(pack[0])
	o.partlySaved = append(o.submitRecords(1, 30_000, "document", storedRecipients...), pack[0])
	o.submitRecords(1, 40, "document", storedRecipients[1])
	o.submitRecords(3, 40, "document", storedRecipients...)
	o.waitForFirstEntry(o.partlySaved[0])
	return o
}

func (o *storedOutbox) waitForFirstEntry(r *storedRecord) {
	o.Helper()
	o.waitUntil(func() error {
		if savedCount, _ := o.countSavedEntries(r); savedCount == 0 {
			return fmt.Errorf("no entry of %s is saved", r.IdempotencyKey)
		}
		return nil
	})
}

// keepPartlySaved pauses the observer if half of a record of partlySaved is in the ledger. That happens only
// when the entry that stops the ledger is rounds late. The caller resumes the observer.
func (o *storedOutbox) keepPartlySaved() {
	for _, r := range o.partlySaved {
		if o.isPaused {
			return
		}
		if savedCount, entryCount := o.countSavedEntries(r); 2*savedCount > entryCount {
			o.isPaused = true
			o.requireSuccess(o.nodes[observerName].Pause())
		}
	}
}

// requirePartlySaved runs once the earlier release has stopped saving blocks.
func (o *storedOutbox) requirePartlySaved() {
	for _, r := range o.partlySaved {
		savedCount, entryCount := o.countSavedEntries(r)
		if o.Logf("the ledger has %d of the %d entries of %s", savedCount, entryCount, r.IdempotencyKey); savedCount == 0 || savedCount == entryCount {
			o.Fatal("expected some of the entries, but not all")
		}
	}
}

// waitForInbox returns the records of the observer in the inbox of name, once it has all that are not cancelled.
func (o *storedOutbox) waitForInbox(name string) (page client.InboxPage) {
	o.Helper()
	expectedCount := len(o.listAddressed(name))
	o.waitUntil(func() (err error) {
		page, err = o.nodes[name].client.ReadInbox(o.Context(), client.InboxQuery{Filter: client.RecordFilter{Counterparty: observerName}})
		if err == nil && (len(page.Records) != expectedCount || len(page.Omissions) > 0) {
			return fmt.Errorf("the inbox of %s has %d records and the omissions %+v, expected %d and none", name, len(page.Records), page.Omissions, expectedCount)
		}
		return err
	})
	return page
}

func (o *storedOutbox) listAddressed(name string) []*storedRecord {
	return slices.DeleteFunc(slices.Clone(o.records), func(r *storedRecord) bool { return r.isCancelled || !slices.Contains(r.Recipients, name) })
}

// checkUpgraded runs under the current program, once the observer's outbox is empty.
// ordersRecords means that the earlier release promised an order for records without an ordering key.
func (o *storedOutbox) checkUpgraded(ordersRecords bool) {
	for _, records := range o.calls {
		for index, status := range o.sendCall(records) {
			r, expected := records[index], client.StateSaved
			if r.isCancelled {
				expected = client.StateCancelled
			}
			if status.ID != r.status.ID || status.State != expected {
				o.Errorf("the repetition of %s is %s under ID %s, expected %s under %s", r.IdempotencyKey, status.State, status.ID, expected, r.status.ID)
			}
			r.status = status
		}
	}
	for _, name := range storedRecipients {
		o.checkInbox(name, ordersRecords)
	}
	// A rebuild reads the formats of both releases from the ledger.
	o.oldPages[storedRecipients[1]] = o.waitForInbox(storedRecipients[1])
	o.stopNodes(storedRecipients[1])
	o.requireSuccess(os.RemoveAll(o.getPath(storedRecipients[1] + "/data/inbox")))
	o.startNodes(storedRecipients[1])
	o.checkInbox(storedRecipients[1], ordersRecords)
	for index := range 2 {
		o.runCommand("verify --genesis genesis.json old-disclosure-%d.json", index)
		o.runCommand("verify --genesis genesis.json old-receipt-%d.json", index)
	}
	for _, r := range append(o.records[:2:2], o.partlySaved...) {
		proof, err := o.nodes[observerName].client.ProveAuthorship(o.Context(), r.status.ID, r.IdempotencyKey)
		o.requireSuccess(err)
		encoded, err := json.Marshal(proof)
		o.requireSuccess(err)
		o.writeFile("authorship.json", string(encoded))
		o.runCommand("verify --genesis genesis.json authorship.json")
		o.expectDisclosure(observerName, r.status.ID, observerName, string(r.Payload))
		o.expectDisclosure(storedRecipients[0], getRecordID(r.status), observerName, string(r.Payload))
	}
}

func getRecordID(status client.EntryStatus) ledger.Hash { return cmp.Or(status.RecordID, status.ID) }

func (o *storedOutbox) checkInbox(name string, ordersRecords bool) {
	received, addressed := o.waitForInbox(name).Records, o.listAddressed(name)
	for index, old := range o.oldPages[name].Records {
		if record := received[index]; record.ID != old.ID || record.Cursor != old.Cursor || !record.Time.Equal(old.Time) {
			o.Errorf("record %d of %s is %s at cursor %s and time %s, expected %s, %s and %s", index, name, record.ID, record.Cursor, record.Time, old.ID, old.Cursor, old.Time)
		}
	}
	previousIndexes := map[string]int{}
	for _, r := range addressed {
		index := slices.IndexFunc(received, func(record client.Record) bool { return string(record.Body) == string(r.Payload) })
		if index < 0 || received[index].ID != getRecordID(r.status) || received[index].FollowsGap {
			o.Fatalf("the inbox of %s lacks %s under ID %s and without a gap; its index is %d", name, r.IdempotencyKey, getRecordID(r.status), index)
		}
		if previous := previousIndexes[r.OrderingKey]; index < previous && (ordersRecords || r.OrderingKey != "") {
			o.Errorf("the inbox of %s has %s at index %d, and an earlier record at index %d", name, r.IdempotencyKey, index, previous)
		}
		previousIndexes[r.OrderingKey] = index
	}
}

// submitUntilLogged has customs seal independent records to the observer, several a round, until the log of name has text.
// stored may be nil.
func (d *deployment) submitUntilLogged(text, name string, stored *storedOutbox) (bodies []string) {
	defer d.controlNodes((*devnet.Process).Resume, observerName)
	for !strings.Contains(d.readFile(name+"/log"), text) && len(bodies) < timeoutRounds {
		body := fmt.Sprint("last record ", len(bodies))
		_, err := d.nodes["customs"].client.Submit(d.Context(), client.Submission{Payload: []byte(body), Recipients: []string{observerName}, OrderingKey: body})
		d.requireSuccess(err)
		if bodies = append(bodies, body); stored != nil {
			stored.keepPartlySaved()
		}
		time.Sleep(roundDuration / 2)
	}
	return bodies
}

// expectDecidedRecords requires each of bodies once in the observer's inbox. The block at decidedHeight has a header
// of the current program, and may have records that the earlier release has sealed.
func (d *deployment) expectDecidedRecords(bodies []string, decidedHeight uint64) {
	d.waitUntil(func() error {
		page, err := d.nodes[observerName].client.ReadInbox(d.Context(), client.InboxQuery{})
		var received []string
		decidedCount := 0
		for _, record := range page.Records {
			if received = append(received, string(record.Body)); record.Height == decidedHeight {
				decidedCount++
			}
		}
		if err == nil && !slices.Equal(slices.Sorted(slices.Values(received)), slices.Sorted(slices.Values(bodies))) {
			return fmt.Errorf("the inbox of %s has %q, expected %q in any order", observerName, received, bodies)
		} else if err == nil {
			d.Logf("the decided block has %d of the last %d records", decidedCount, len(bodies))
		}
		return err
	})
}
