// Package capacity derives a server's load from the configuration. Cover traffic makes that
// load constant, so it is known before any member connects.
package capacity

import (
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// MaxUse is the share of a link or of the processors that rounds should fill after the loss of
// one server. The rest is for packet headers, messages between servers, bursts and recovery.
const MaxUse = 0.7

// The processor time of a submission on one EPYC core, with the default parameters.
// Three quarters of transferCost are the kernel's network work outside the process.
const (
	expansionCost = 130 * time.Microsecond
	transferCost  = 570 * time.Microsecond
	fixedCost     = 160 * time.Microsecond
)

// standardLinkRates are 1, 2.5, 10, 25 and 100 Gbit/s, in bytes per second.
var standardLinkRates = []float64{125e6, 312.5e6, 1250e6, 3125e6, 12500e6}

// ToMbitPerSecond converts a rate in bytes per second.
func ToMbitPerSecond(rate float64) float64 { return rate * 8 / 1e6 }

// GetMemberCount returns the mean number of members of a server of group after lostCount
// of its servers have failed.
func GetMemberCount(configuration *ledger.Configuration, group uint8, lostCount int) float64 {
	return float64(configuration.CountActiveMembers()) / float64(max(1, protocol.CountPreferredServers(&configuration.Groups[group])-lostCount))
}

// getTransferSizes returns the bytes that a member exchanges with one group in a round.
func getTransferSizes(parameters ledger.Parameters) (uploadSize, downloadSize float64) {
	return float64(submission.GetEarlySize(parameters) + submission.GetLateSize(parameters)),
		float64(delivery.GetStripeSize(parameters, ledger.GroupCount) + delivery.GetAnnouncementSize(parameters.GetAttemptCount()/ledger.GroupCount))
}

// Need is what members require of a server.
type Need struct {
	// LinkRate is for the busier direction.
	LinkRate float64 `json:"link_bytes_per_second"`
	// CoreCount is an estimate for EPYC cores.
	CoreCount float64 `json:"core_count"`
}

// GetNeed returns the need of memberCount members that use every round.
func GetNeed(configuration *ledger.Configuration, memberCount float64) Need {
	parameters, defaults := configuration.Parameters, ledger.DefaultParameters()
	uploadSize, downloadSize := getTransferSizes(parameters)
	defaultUploadSize, defaultDownloadSize := getTransferSizes(defaults)
	seconds := fixedCost.Seconds() + transferCost.Seconds()*(uploadSize+downloadSize)/(defaultUploadSize+defaultDownloadSize) +
		expansionCost.Seconds()*float64(submission.GetCellGeometry(parameters).GetTableSize())/float64(submission.GetCellGeometry(defaults).GetTableSize())
	submissionRate := memberCount / parameters.RoundDuration.Seconds()
	return Need{submissionRate * max(uploadSize, downloadSize), submissionRate * seconds}
}

// GetNeedAfterLoss returns the need at a server of group after another one has failed.
func GetNeedAfterLoss(configuration *ledger.Configuration, group uint8) Need {
	return GetNeed(configuration, GetMemberCount(configuration, group, 1))
}

// GetLinkLoad returns Need.LinkRate for the members of GetMemberCount.
func GetLinkLoad(configuration *ledger.Configuration, group uint8, lostCount int) float64 {
	return GetNeed(configuration, GetMemberCount(configuration, group, lostCount)).LinkRate
}

// GetRequiredLinkRate returns the slowest standard link, in bytes per second, that a server of
// group fills to at most MaxUse after another one has failed.
func GetRequiredLinkRate(configuration *ledger.Configuration, group uint8) float64 {
	return selectCapacity(standardLinkRates, GetNeedAfterLoss(configuration, group).LinkRate)
}

// selectCapacity returns the first of capacities that need fills to at most MaxUse, or else the last.
func selectCapacity(capacities []float64, need float64) (capacity float64) {
	for _, capacity = range capacities {
		if need <= MaxUse*capacity {
			break
		}
	}
	return capacity
}
