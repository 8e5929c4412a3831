package api

import (
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/version"
)

// convertSlice never returns nil, which JSON would encode as null.
func convertSlice[From, To any](elements []From, convert func(From) To) []To {
	converted := make([]To, len(elements))
	for index, element := range elements {
		converted[index] = convert(element)
	}
	return converted
}

func convertStatus(status writer.Status) client.EntryStatus {
	return client.EntryStatus{
		ID: status.ID, State: client.State(status.State), EntryIDs: status.EntryIDs,
		Attempts: status.Attempts, Collisions: status.Collisions,
		Height: status.Location.Height, Round: status.Location.Round, Index: status.Location.Index,
	}
}

func convertHealth(health member.Health) client.Health {
	return client.Health{
		Name: health.Name, Round: health.Round, ParticipantCount: health.ParticipantCount, RosterSize: health.RosterSize,
		IsCaughtUp: !health.IsCatchingUp, Version: version.Get(),
		ClockOffsetSeconds: health.ClockOffset.Seconds(), IsWritable: health.IsWritable,
		SentRoundCount: health.SentRoundCount, UploadBytes: health.UploadBytes, DownloadBytes: health.DownloadBytes,
		Groups: convertSlice(health.Groups[:], func(group member.GroupHealth) client.GroupHealth {
			return client.GroupHealth{Name: group.Name, Worker: group.Worker, IsConnected: group.IsConnected, HasStandby: group.HasStandby, MissCount: group.MissCount}
		}),
		Alarms: convertSlice(health.Alarms, func(alarm member.Alarm) client.Alarm { return client.Alarm(alarm) }),
		Traffic: convertSlice(health.Traffic, func(traffic member.RoundTraffic) client.RoundTraffic {
			return client.RoundTraffic{Round: traffic.Round, UploadBytes: traffic.UploadBytes, DownloadBytes: traffic.DownloadBytes, IsAccepted: traffic.IsAccepted}
		}),
	}
}
