package api

import (
	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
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

func (s *Service) convertBlock(block *ledger.Block) client.Block {
	index := -1
	return client.Block{
		Time:  ledger.NewTimeline(s.options.Genesis, s.store.GetTransitions(block.Header.Height)).GetTime(block.Header.Round),
		Table: block.Header.Table.String(), EntryCount: len(block.Entries),
		Height: block.Header.Height, Round: block.Header.Round,
		Hash: block.Header.Hash(), PreviousHash: block.Header.PreviousHash,
		ParticipantCount: int(block.Header.ParticipantCount),
		Entries: convertSlice(block.Entries, func(entry ledger.Entry) client.Entry {
			index++
			return client.Entry{ID: entry.ID(), Index: index, PublicKey: entry.PublicKey, Payload: entry.Payload}
		}),
		Certificate: convertSlice(block.Certificate, func(signed ledger.ReplicaSignature) client.ReplicaSignature {
			return client.ReplicaSignature{Group: int(signed.Replica.Group), Replica: int(signed.Replica.Index), Signature: signed.Signature}
		}),
	}
}

func convertHealth(health member.Health) client.Health {
	return client.Health{
		Name: health.Name, Round: health.Round, ParticipantCount: health.ParticipantCount, RosterSize: health.RosterSize,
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
