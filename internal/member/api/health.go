package api

// Nothing here waits for a disk or needs an open outbox or archive.

import (
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/version"
)

func (h statusHandler) getHealth(r *request) error {
	health, granted := h.collectHealth(h.guard.maySeeActivity(r)), h.guard.findPermissions(r.Request.Request)
	for permission, name := range map[Permission]string{PermissionMetrics: "metrics", PermissionRead: "read", PermissionPost: "post"} {
		if granted&permission != 0 {
			health.Permissions = append(health.Permissions, name)
		}
	}
	slices.Sort(health.Permissions)
	if outbox := h.node.Writer(); outbox != nil && granted&PermissionRead != 0 {
		for index, traffic := range health.Traffic {
			health.Traffic[index].SavedEntryCount = outbox.GetSavedEntryCount(traffic.Round)
		}
	}
	return r.WriteJSON(http.StatusOK, health)
}

// listAlarms omits the failures that a record can cause, unless showsActivity.
func (h statusHandler) listAlarms(nodeAlarms []public.Alarm, showsActivity bool) []client.Alarm {
	alarms := slices.DeleteFunc(convertSlice(nodeAlarms, func(alarm public.Alarm) client.Alarm { return client.Alarm(alarm) }),
		func(alarm client.Alarm) bool {
			return !showsActivity && alarm.Kind == member.AlarmOutbox && h.node.Writer() != nil
		})
	for _, scanner := range h.listScanners(componentsAll) {
		for _, alarm := range scanner.ListAlarms() {
			if showsActivity || alarm.Kind == "inbox_gap" {
				alarms = append(alarms, alarm)
			}
		}
	}
	return alarms
}

func (h statusHandler) collectHealth(showsActivity bool) client.Health {
	health := h.node.GetHealth()
	return client.Health{
		Role: h.getRole(), Name: health.Name, Membership: client.Membership(health.Membership), Version: version.Get(), Alarms: h.listAlarms(health.Alarms, showsActivity),
		Round: health.Round, Height: health.TipHeight, IsCaughtUp: !health.IsCatchingUp, BehindCause: health.BehindCause,
		ParticipantCount: health.ParticipantCount, RosterSize: health.RosterSize,
		ClockOffsetSeconds: health.ClockOffset.Seconds(), SendLeadSeconds: health.SendLead.Seconds(), IsWritable: health.IsWritable,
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
	return client.RoundTraffic{
		Round: traffic.Round, UploadBytes: traffic.UploadBytes, DownloadBytes: traffic.DownloadBytes, IsAccepted: traffic.IsAccepted,
		AbandonedPartCount: int(traffic.AbandonedPartCount), StripeRequestCount: int(traffic.StripeRequestCount),
	}
}

// getRole returns "" for a member on one machine.
func (h statusHandler) getRole() client.Role {
	if h.machines == nil {
		return ""
	}
	role, _ := h.machines.GetRole()
	return role
}

func (h statusHandler) getLiveness(r *request) error {
	for _, alarm := range h.node.GetHealth().Alarms {
		if alarm.Kind == public.AlarmStalled {
			return newError(http.StatusServiceUnavailable, "%s", alarm.Message)
		}
	}
	return r.WriteJSON(http.StatusOK, client.Probe{Role: h.getRole()})
}

// getReadiness needs no token, so it depends only on the public half and on whether the machines are up to date.
func (h statusHandler) getReadiness(r *request) error {
	if h.machines != nil && h.machines.CheckReady() != nil {
		return newError(http.StatusServiceUnavailable, "this machine has the role %s, and cannot acknowledge a request; GET /v1/health has the cause", h.getRole())
	}
	if h.checkCaughtUp() != nil {
		return newError(http.StatusServiceUnavailable, "the node does not have the ledger's latest block; GET /v1/health has the cause")
	}
	return h.getLiveness(r)
}
