package admin

import (
	"errors"
	"net/http"

	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// Presence is the response of GET /v1/presence. A member sends in every round whether or
// not it writes, so this shows nothing about its entries.
type Presence struct {
	Round                 uint64 `json:"round"`
	ConfigurationSequence uint64 `json:"configuration_sequence"`
	// Absent names the active members that did not take part in Round.
	Absent []string `json:"absent"`
	// BrieflyAbsent names those of Absent that have missed only a few rounds.
	BrieflyAbsent []string `json:"briefly_absent"`
	// IsProvisional means that the server has audited too few rounds to tell whether the others
	// of Absent are only briefly so.
	IsProvisional bool `json:"provisional,omitempty"`
	// ConnectedPending names the pending members that are connected.
	ConnectedPending []string `json:"connected_pending"`
}

func (e *endpoint) getPresence(*httpserver.Request) (int, any) {
	status := e.server.GetStatus()
	if !status.IsAggregator {
		return http.StatusConflict, errors.New("this server is not its group's aggregator: ask the replica whose /v1/status has aggregator set to true")
	}
	presence, configuration := e.server.GetPresence()
	now := e.options.Host.WallTime().Add(status.ClockOffset)
	if presence.Round == 0 || presence.Round+ledger.MaxGap.GetMaxDistance()/2 <= protocol.GetExpiredRound(configuration, now) {
		return http.StatusServiceUnavailable, errors.New("this server has audited no recent round under the current configuration")
	}
	return http.StatusOK, Presence{
		Round: presence.Round, ConfigurationSequence: configuration.Sequence,
		Absent: listNames(configuration, presence.AbsentMembers), ConnectedPending: listNames(configuration, presence.ConnectedPendingMembers),
		BrieflyAbsent: listNames(configuration, presence.BrieflyAbsentMembers), IsProvisional: presence.IsProvisional,
	}
}

func listNames(configuration *ledger.Configuration, members []uint32) []string {
	names := make([]string, len(members))
	for index, member := range members {
		names[index] = configuration.Members[member].Name
	}
	return names
}
