package workload

import (
	"slices"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/test/faults/history"
)

func TestResumedRunRepeatsOnlyUnacknowledgedRequests(t *testing.T) {
	d := &driver{name: "member-0"}
	d.PreviousEvents = []history.Event{
		{Kind: history.KindRequest, Node: d.name, Key: "acknowledged", Request: &history.Request{}},
		{Kind: history.KindResponse, Node: d.name, Key: "acknowledged", Status: &client.EntryStatus{State: client.StateQueued}},
		{Kind: history.KindResponse, Node: d.name, Key: "acknowledged", Error: "timeout"},
		{Kind: history.KindRequest, Node: d.name, Key: "failed", Request: &history.Request{}},
		{Kind: history.KindResponse, Node: d.name, Key: "failed", Error: "timeout"},
		{Kind: history.KindRequest, Node: d.name, Key: "unrepeated", Stream: 1, Request: &history.Request{}},
		{Kind: history.KindRequest, Node: "member-1", Key: "foreign", Request: &history.Request{}},
	}
	d.restoreRequests()
	pending := d.selectRequests(func(r *request) bool { return !r.isAcknowledged() })
	if len(d.requests) != 2 || len(pending) != 1 || pending[0].key != "failed" {
		t.Fatalf("%d of %d requests are pending, expected only the failed one of 2", len(pending), len(d.requests))
	}
}

func TestRecordedTrafficHasNoGap(t *testing.T) {
	var traffic []client.RoundTraffic
	for round := uint64(1); round <= 46; round++ {
		traffic = append(traffic, client.RoundTraffic{Round: round})
	}
	for recordedRound, expectedFirstRound := range map[uint64]int{0: 1, 41: 38, 46: 43, 99: 43} {
		if selected := selectUnrecordedTraffic(traffic, recordedRound); !slices.Equal(selected, traffic[expectedFirstRound-1:]) {
			t.Errorf("recordedRound = %d selects %v, expected rounds %d to 46", recordedRound, selected, expectedFirstRound)
		}
	}
}
