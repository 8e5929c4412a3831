package capacity

import (
	"math"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// minScalableCoreCount is the need from which a server's processor use shows its cost per
// member. Below it, the work that every round takes anyway dominates.
const minScalableCoreCount = 0.25

var standardCoreCounts = []float64{4, 8, 16, 32, 64, 128}

// Use has the shares of a server's resources that are busy, or NaN where the capacity is unknown.
type Use struct{ Link, Processors float64 }

func divideByCapacity(need, capacity float64) float64 {
	if capacity == 0 {
		return math.NaN()
	}
	return need / capacity
}

// GetUse returns the measured use.
func GetUse(load protocol.ServerLoad) Use {
	return Use{divideByCapacity(float64(load.Throughput), float64(load.LinkRate)), divideByCapacity(float64(load.BusyMillicores)/1000, float64(load.CoreCount))}
}

// HasMembers reports whether server id is some member's first choice.
func HasMembers(configuration *ledger.Configuration, id ledger.ServerID) bool {
	group := &configuration.Groups[id.Group]
	return !configuration.IsReplica(id) || protocol.CountPreferredServers(group) > len(group.Workers)
}

// ForecastUse returns the use of server id of next, if all members use every round and another server
// of its group has failed. The server has reported load under base.
func ForecastUse(load protocol.ServerLoad, base, next *ledger.Configuration, id ledger.ServerID) Use {
	var need Need
	if HasMembers(next, id) {
		need = GetNeedAfterLoss(next, id.Group)
	}
	measuredNeed := GetNeed(base, float64(load.MemberCount)/load.Gap.GetRounds()).CoreCount
	busyCount := float64(load.BusyMillicores) / 1000
	if measuredNeed >= minScalableCoreCount {
		busyCount *= need.CoreCount / measuredNeed
	} else {
		busyCount = max(0, busyCount-measuredNeed) + need.CoreCount
	}
	return Use{divideByCapacity(need.LinkRate, float64(load.LinkRate)), divideByCapacity(busyCount, float64(load.CoreCount))}
}

// AssumeLoad describes the smallest standard server that suffices for group, without any load.
func AssumeLoad(configuration *ledger.Configuration, group uint8) protocol.ServerLoad {
	return protocol.ServerLoad{
		LinkRate:    uint64(GetRequiredLinkRate(configuration, group)),
		ResourceUse: protocol.ResourceUse{CoreCount: uint32(selectCapacity(standardCoreCounts, GetNeedAfterLoss(configuration, group).CoreCount))},
	}
}
