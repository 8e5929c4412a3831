package client_test

import (
	"context"
	"fmt"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
)

// Submit an entry, wait until it is saved, and verify its receipt offline.
func Example() {
	cluster := apitest.NewCluster() // In-process nodes; an application connects to its own.
	defer cluster.Close()
	ctx := context.Background()

	node, err := client.New(cluster.StartNode(0).Server.URL, apitest.Token)
	if err != nil {
		panic(err)
	}
	defer node.Close()
	status, err := node.Submit(ctx, client.Submission{
		Payload:        []byte("TSTU0000001 gate in"),
		IsPublic:       true,
		IdempotencyKey: "gate-event-1",
		OrderingKey:    "TSTU0000001",
	})
	if err != nil {
		panic(err)
	}
	cluster.SaveQueuedEntries() // The next round does this in a real ledger.
	if status, err = node.WaitUntilSaved(ctx, status.ID); err != nil {
		panic(err)
	}
	receipt, err := node.GetReceipt(ctx, status.ID)
	if err != nil {
		panic(err)
	}
	fmt.Println(status.State, "at height", status.Height)
	fmt.Println("receipt is valid:", receipt.Verify(cluster.Chain.Genesis) == nil)
	// Output:
	// saved at height 1
	// receipt is valid: true
}

// Seal a batch of records to one member, which reads them page by page.
func ExampleClient_ReadInbox() {
	cluster := apitest.NewCluster()
	defer cluster.Close()
	ctx, port, carrier := context.Background(), cluster.StartNode(0).Client, cluster.StartNode(1).Client

	_, err := port.SubmitBatch(ctx, []client.Submission{
		{Payload: []byte("discharged"), Recipients: []string{"member-1"}, OrderingKey: "TSTU0000001"},
		{Payload: []byte("gate out"), Recipients: []string{"member-1"}, OrderingKey: "TSTU0000001"},
	})
	if err != nil {
		panic(err)
	}
	cluster.SaveQueuedEntries()
	var cursor string // Store it with the processed records, to resume after a restart.
	for {
		page, err := carrier.ReadInbox(ctx, client.InboxQuery{After: cursor})
		if err != nil {
			panic(err)
		}
		if len(page.Records) == 0 {
			break
		}
		for _, record := range page.Records {
			fmt.Printf("%s: %s\n", record.Author, record.Body)
		}
		cursor = page.Cursor
	}
	// Output:
	// member-0: discharged
	// member-0: gate out
}

// Follow the ledger from its first block.
func ExampleClient_StreamBlocks() {
	cluster := apitest.NewCluster()
	defer cluster.Close()
	cluster.Chain.AppendBlock()
	cluster.Chain.AppendBlock()
	node := cluster.StartNode(0).Client

	for block, err := range node.StreamBlocks(context.Background(), 1) {
		if err != nil {
			panic(err)
		}
		fmt.Println("block", block.Height, "has", len(block.Certificate), "signatures")
		if block.Height == 2 {
			break
		}
	}
	// Output:
	// block 1 has 6 signatures
	// block 2 has 6 signatures
}
