package client_test

// These examples post to the node that MERIDIAN_URL and MERIDIAN_TOKEN_FILE select, which
// must be member-0 of a development cluster.

import (
	"context"
	"fmt"
	"log"
	"os"

	"meridian.example/meridian/client"
)

func connectToNode() *client.Client {
	token, err := os.ReadFile(os.Getenv("MERIDIAN_TOKEN_FILE"))
	if err != nil {
		log.Fatal(err)
	}
	node, err := client.New(os.Getenv("MERIDIAN_URL"), string(token))
	if err != nil {
		log.Fatal(err)
	}
	return node
}

// Seal a record to another member, and wait until it is saved.
func Example() {
	ctx, node := context.Background(), connectToNode()
	status, err := node.Submit(ctx, client.Submission{
		Payload:        []byte("TSTU0000001 gate in"),
		Recipients:     []string{"member-1"},
		IdempotencyKey: "gate-event-1", // A repetition after any failure is saved once.
		OrderingKey:    "TSTU0000001",
	})
	if err != nil {
		log.Fatal(err)
	}
	status, err = node.WaitUntilSaved(ctx, status.ID)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(status.State)
	// Output: saved
}

// Submit a batch to the node's own member, and receive the records of one container.
func Example_followInbox() {
	ctx, node := context.Background(), connectToNode()
	var batch []client.Submission
	for _, event := range []string{"TSTU0000002 discharged", "TSTU0000003 discharged", "TSTU0000002 gate out"} {
		batch = append(batch, client.Submission{Payload: []byte(event), Recipients: []string{"member-0"}, IdempotencyKey: event})
	}
	statuses, err := node.SubmitBatch(ctx, batch)
	if err != nil {
		log.Fatal(err)
	}
	// To resume after a restart, store each record's Cursor and pass the last one as After.
	for record, err := range node.FollowInbox(ctx, client.InboxQuery{Filter: client.RecordFilter{Text: "tstu0000002"}}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s: %s\n", record.Author, record.Body)
		if record.ID == statuses[2].ID {
			break
		}
	}
	// Output:
	// member-0: TSTU0000002 discharged
	// member-0: TSTU0000002 gate out
}
