package api_test

import (
	"net/http"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/api/apitest"
)

func TestInboxPagesBackwards(t *testing.T) {
	cluster := apitest.NewCluster()
	defer cluster.Close()
	node := cluster.StartNode(0).Client
	readBackwards := func() (bodies string) {
		for query := (client.InboxQuery{Before: client.InboxEnd, Limit: 2}); ; bodies += "|" {
			page, err := node.ReadInbox(t.Context(), query)
			if err != nil {
				t.Fatal(err)
			} else if len(page.Records) == 0 {
				return bodies
			}
			for _, record := range page.Records {
				bodies += string(record.Body)
			}
			query.Before = page.Cursor
		}
	}
	if bodies := readBackwards(); bodies != "" {
		t.Errorf("pages of an empty inbox are %q", bodies)
	}
	for _, body := range []byte("abcde") {
		if _, err := node.Submit(t.Context(), client.Submission{Payload: []byte{body}, Recipients: []string{"member-0"}}); err != nil {
			t.Fatal(err)
		}
		cluster.SaveQueuedEntries()
	}
	if bodies, expected := readBackwards(), "ed|cb|a|"; bodies != expected {
		t.Errorf("pages are %q, expected %q", bodies, expected)
	}
	for _, query := range []client.InboxQuery{{Before: "latest"}, {Before: client.InboxEnd, After: "1-0"}} {
		if _, err := node.ReadInbox(t.Context(), query); client.GetStatusCode(err) != http.StatusBadRequest {
			t.Errorf("%+v: error is %v, expected status 400", query, err)
		}
	}
}
