package api

// Nothing here waits for a disk or needs an open outbox or archive.

import (
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/version"
)

func (s *Service) getHealth(r *request) error {
	health, granted := s.collectHealth(), s.findPermissions(r.Request.Request)
	for permission, name := range map[Permission]string{PermissionMetrics: "metrics", PermissionRead: "read", PermissionPost: "post"} {
		if granted&permission != 0 {
			health.Permissions = append(health.Permissions, name)
		}
	}
	slices.Sort(health.Permissions)
	if outbox := s.node.Writer(); outbox != nil && granted&PermissionRead != 0 {
		for index, traffic := range health.Traffic {
			health.Traffic[index].SavedEntryCount = outbox.GetSavedEntryCount(traffic.Round)
		}
	}
	return r.WriteJSON(http.StatusOK, health)
}

func (s *Service) collectHealth() client.Health {
	health := s.node.GetHealth()
	alarms := convertSlice(health.Alarms, func(alarm public.Alarm) client.Alarm { return client.Alarm(alarm) })
	for _, scanner := range s.listScanners(componentsAll) {
		alarms = append(alarms, scanner.ListAlarms()...)
	}
	return client.Health{
		Name: health.Name, Membership: client.Membership(health.Membership), Version: version.Get(), Alarms: alarms,
		Round: health.Round, Height: health.TipHeight, IsCaughtUp: !health.IsCatchingUp, BehindCause: health.BehindCause,
		ParticipantCount: health.ParticipantCount, RosterSize: health.RosterSize,
		ClockOffsetSeconds: health.ClockOffset.Seconds(), IsWritable: health.IsWritable,
		SentRoundCount: health.SentRoundCount, UploadBytes: health.UploadBytes, DownloadBytes: health.DownloadBytes,
		Groups: convertSlice(health.Groups[:], convertGroup), Traffic: convertSlice(health.Traffic, convertTraffic),
	}
}

func convertGroup(group public.GroupHealth) client.GroupHealth {
	return client.GroupHealth{
		Name: group.Name, Worker: group.Worker, IsConnected: group.IsConnected, HasStandby: group.HasStandby,
		MissCount: group.MissCount, IsPausingRounds: group.IsPaused, ConnectionError: group.Failure,
	}
}

func convertTraffic(traffic public.RoundTraffic) client.RoundTraffic {
	return client.RoundTraffic{Round: traffic.Round, UploadBytes: traffic.UploadBytes, DownloadBytes: traffic.DownloadBytes, IsAccepted: traffic.IsAccepted}
}

func (s *Service) getLiveness(r *request) error { return r.WriteJSON(http.StatusOK, struct{}{}) }

// getReadiness needs no token, so it depends only on the public half.
func (s *Service) getReadiness(r *request) error {
	if s.checkCaughtUp() != nil {
		return newError(http.StatusServiceUnavailable, "the node does not have the ledger's latest block; GET /v1/health has the cause")
	}
	return s.getLiveness(r)
}
