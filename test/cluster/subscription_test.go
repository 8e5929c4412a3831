package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/testutil"
)

func TestWebhookSkipsNoRecordAcrossKills(t *testing.T) {
	t.Parallel()
	c := startProcesses(t, newShape(3, 0))
	author, recipient := c.Members[0], c.Members[1]
	var mutex sync.Mutex
	var firstDeliveries, expected []string
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var page client.RecordPage
		if json.NewDecoder(r.Body).Decode(&page) != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, record := range page.Records {
			if !slices.Contains(firstDeliveries, string(record.Body)) {
				firstDeliveries = append(firstDeliveries, string(record.Body))
			}
		}
	}))
	defer receiver.Close()
	must.Get(recipient.Client.Subscribe(c.ctx, "erp", client.SubscriptionSettings{
		Webhook: &client.Webhook{URL: receiver.URL, Secret: "whsec_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"},
	}))
	waitForDeliveries := func(count int) {
		c.waitUntil(func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			return len(firstDeliveries) >= count
		})
	}
	for pass := range 3 {
		for range 3 {
			expected = append(expected, fmt.Sprint("record ", len(expected)))
			must.Get(author.Client.Submit(c.ctx, client.Submission{Payload: []byte(expected[len(expected)-1]), Recipients: []string{recipient.Name}}))
		}
		waitForDeliveries(3*pass + 1)
		c.requireSuccess(recipient.Kill())
		c.requireSuccess(c.Start())
	}
	waitForDeliveries(len(expected))
	c.requireSuccess(recipient.KillWithChildren())
	receiver.Close() // It waits for a delivery in progress.
	testutil.RequireEqual(t, "first deliveries", fmt.Sprint(firstDeliveries), fmt.Sprint(expected))

	backup := filepath.Join(t.TempDir(), "backup")
	if output, err := exec.Command(executablePath, "store", "backup", "--genesis", c.GetGenesisPath(), recipient.DataDirectory, backup).CombinedOutput(); err != nil {
		t.Fatalf("store backup: %v\n%s", err, output)
	}
	testutil.RequireEqual(t, "backup of the subscriptions", testutil.ReadFile(t, filepath.Join(backup, datadir.SubscriptionsName)),
		testutil.ReadFile(t, filepath.Join(recipient.DataDirectory, datadir.SubscriptionsName)))
}
