// Command released calls every method that the first release's package client has. A test builds
// it within the source of each release. Its arguments are a node's URL, token, name and genesis file.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// reportResult prints a line for each call that fails.
func reportResult(call string, isExpected bool, err error) {
	if err != nil || !isExpected {
		fmt.Printf("%s has an unexpected result: %v\n", call, err)
	}
}

func main() {
	ctx, name, genesis := context.Background(), os.Args[3], new(ledger.Genesis)
	encoded, err := os.ReadFile(os.Args[4])
	reportResult("decoding the genesis", err == nil, json.Unmarshal(encoded, genesis))
	node, err := client.New(os.Args[1], os.Args[2])
	reportResult("New", true, err)
	body := []byte(time.Now().String())
	sealed, public := client.Submission{Payload: body, Recipients: []string{name}, OrderingKey: "sealed"}, client.Submission{Payload: body, IdempotencyKey: string(body), OrderingKey: "public"}
	reportResult("setting the later field IsPublic", true, json.Unmarshal([]byte(`{"public": true}`), &public))

	statuses, err := node.SubmitBatch(ctx, []client.Submission{sealed, sealed})
	reportResult("SubmitBatch", len(statuses) == 2, err)
	record, err := node.Submit(ctx, sealed)
	reportResult("Submit of a record", true, err)
	record, err = node.WaitUntilSaved(ctx, record.ID)
	reportResult("WaitUntilSaved of a record", len(record.EntryIDs) == 1, err)
	entry, err := node.Submit(ctx, public)
	reportResult("Submit of an entry", true, err)
	entry, err = node.WaitUntilSaved(ctx, entry.ID)
	reportResult("WaitUntilSaved", entry.Height > 0, err)
	statuses, err = node.GetEntries(ctx, []ledger.Hash{statuses[0].ID, record.ID, entry.ID}, time.Minute)
	reportResult("GetEntries", len(statuses) == 3 && statuses[1].State == client.StateSaved, err)

	page, err := node.ReadInbox(ctx, client.InboxQuery{Before: client.InboxEnd, Limit: 3})
	reportResult("ReadInbox", len(page.Records) == 3 && page.Records[0].ID == record.ID && string(page.Records[2].Body) == string(body), err)
	packed, err := node.GetEntry(ctx, statuses[0].ID, 0)
	reportResult("GetEntry", len(packed.EntryIDs) > 0, err)
	for index, kind := range []string{"batch record", "record", "entry"} {
		receipt, err := node.GetReceipt(ctx, statuses[index].ID)
		reportResult("GetReceipt of the "+kind, err == nil && receipt.Verify(genesis) == nil, err)
		receipt, err = node.ProveAuthorship(ctx, statuses[index].ID, "claim")
		reportResult("ProveAuthorship of the "+kind, err == nil && receipt.Verify(genesis) == nil, err)
	}
	receipts, err := node.GetRecordReceipts(ctx, record.ID)
	reportResult("GetRecordReceipts", len(receipts) == 1, err)
	readLedger(ctx, node, name, entry)
}

func readLedger(ctx context.Context, node *client.Client, name string, entry client.EntryStatus) {
	status, err := node.GetStatus(ctx)
	reportResult("GetStatus", status.Height >= entry.Height && status.QueuedCount == 0, err)
	health, err := node.GetHealth(ctx)
	reportResult("GetHealth", health.Name == name, err)
	members, err := node.ListMembers(ctx)
	reportResult("ListMembers", len(members) > 0 && members[0].Name == "member-0", err)
	block, err := node.GetBlock(ctx, entry.Height)
	reportResult("GetBlock", err == nil && block.Entries[entry.Index].ID == entry.ID, err)
	page, err := node.ListBlocks(ctx, entry.Height, 1)
	reportResult("ListBlocks", len(page.Blocks) == 1 && page.Blocks[0].Hash == block.Hash, err)
	for streamed, err := range node.StreamBlocks(ctx, entry.Height) {
		reportResult("StreamBlocks", streamed.Hash == block.Hash, err)
		break
	}
	_, err = node.GetCheckpoint(ctx)
	reportResult("GetCheckpoint", true, err)
}
