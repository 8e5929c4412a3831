// Package capacity derives a server's load from the configuration. Cover traffic makes that
// load constant, so it is known before any member connects.
package capacity

import (
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// MaxLinkUse is the share of a link that rounds should fill after the loss of one server.
// The rest carries packet headers, messages between servers, and recovery.
const MaxLinkUse = 0.7

// standardLinkRates are 1, 2.5, 10, 25 and 100 Gbit/s, in bytes per second.
var standardLinkRates = [...]float64{125e6, 312.5e6, 1250e6, 3125e6, 12500e6}

// GetMemberCount returns the mean number of members of a server of group after lostCount
// of its servers have failed.
func GetMemberCount(configuration *ledger.Configuration, group uint8, lostCount int) float64 {
	return float64(configuration.CountActiveMembers()) / float64(max(1, protocol.CountPreferredServers(&configuration.Groups[group])-lostCount))
}

// GetLinkLoad returns the bytes per second that those members need in the busier direction.
func GetLinkLoad(configuration *ledger.Configuration, group uint8, lostCount int) float64 {
	parameters := configuration.Parameters
	uploadSize := submission.GetEarlySize(parameters, 0) + submission.GetLateSize(parameters)
	downloadSize := delivery.GetStripeSize(parameters, ledger.GroupCount) + delivery.GetAnnouncementSize(parameters.GetAttemptCount()/ledger.GroupCount)
	return GetMemberCount(configuration, group, lostCount) * float64(max(uploadSize, downloadSize)) / parameters.RoundDuration.Seconds()
}

// GetRequiredLinkRate returns the slowest standard link, in bytes per second, that a server of
// group fills to at most MaxLinkUse after another one has failed.
func GetRequiredLinkRate(configuration *ledger.Configuration, group uint8) (rate float64) {
	load := GetLinkLoad(configuration, group, 1)
	for _, rate = range standardLinkRates {
		if load <= MaxLinkUse*rate {
			break
		}
	}
	return rate
}
