package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/faults/history"
)

var adminClient = &http.Client{Timeout: time.Second, Transport: &http.Transport{}}

// FetchReadyStatus returns the status of the server at adminAddress, and an error
// unless it is ready.
func FetchReadyStatus(adminAddress string) (status admin.Status, err error) {
	response, err := adminClient.Get("http://" + adminAddress + "/v1/status")
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	if err = json.NewDecoder(response.Body).Decode(&status); err == nil && !status.IsReady {
		err = fmt.Errorf("the server at %s is not ready: %+v", adminAddress, status)
	}
	return status, err
}

// watchReplica records the replica's tip whenever it is ready, until it has been
// ready after loadEnd.
func (o Options) watchReplica(ctx context.Context, id ledger.ServerID, loadEnd <-chan struct{}) error {
	name := o.Layout.GetServerName(id)
	recordTip := func() (uint64, error) {
		startTime := history.GetTime()
		status, err := FetchReadyStatus(o.Layout.Addresses.Servers[id.Group][id.Index].Admin)
		if err == nil {
			tip := &client.Status{Height: status.Height, Round: status.Round, Hash: status.Hash}
			o.History.Append(history.Event{Kind: history.KindReplicaTip, Node: name, StartTime: startTime, Tip: tip})
		}
		return status.Height, err
	}
	for {
		select {
		case <-ctx.Done():
			return o.recordFinal(name, ctx.Err())
		case <-loadEnd:
			return o.recordFinal(name, RetryUntilDone(ctx, o.ProgressTimeout, recordTip))
		case <-time.After(retryInterval):
			_, _ = recordTip() // Failures are expected during faults.
		}
	}
}
