package ceremony

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/ledger"
)

// Loads has what servers report about their resources, by server name.
type Loads map[string]protocol.ServerLoad

// FetchLoads returns the loads that the replica knows. After a failure it returns none, and a
// review then says that it assumes the capacities.
func (a *AdminClient) FetchLoads(ctx context.Context) Loads {
	var response admin.Servers
	if text, err := a.sendRequest(ctx, http.MethodGet, "v1/servers", nil); err != nil || json.Unmarshal(text, &response) != nil {
		return nil
	}
	loads := Loads{}
	for _, report := range response.Servers {
		if report.Load != nil && report.Load.CoreCount > 0 {
			loads[report.Name] = *report.Load
		}
	}
	return loads
}

// GroupNeed is what a server of a group must carry after the loss of another, before and after a change.
type GroupNeed struct {
	Group string        `json:"group"`
	Old   capacity.Need `json:"old"`
	New   capacity.Need `json:"new"`
}

// listChangedNeeds omits the groups whose need is unchanged.
func listChangedNeeds(base, next *ledger.Configuration) []GroupNeed {
	needs := []GroupNeed{}
	for group := range uint8(ledger.GroupCount) {
		if need := (GroupNeed{next.Groups[group].Name, capacity.GetNeedAfterLoss(base, group), capacity.GetNeedAfterLoss(next, group)}); need.Old != need.New {
			needs = append(needs, need)
		}
	}
	return needs
}

// resourceForecast is the use of one server's resource, which subject names.
type resourceForecast struct {
	use     float64
	subject string
}

func (f *resourceForecast) keepHighest(use float64, format string, arguments ...any) {
	if use > f.use {
		*f = resourceForecast{use, fmt.Sprintf(format, arguments...)}
	}
}

// forecastGroup returns the highest forecasts among the servers of group. Without a report from
// any that has members, it assumes the smallest standard server that suffices for base.
func forecastGroup(loads Loads, base, next *ledger.Configuration, group uint8) (link, processors resourceForecast) {
	addServer := func(name string, load protocol.ServerLoad, id ledger.ServerID) {
		use := capacity.ForecastUse(load, base, next, id)
		link.keepHighest(use.Link, "the %.0f Mbit/s link of %s", capacity.ToMbitPerSecond(float64(load.LinkRate)), name)
		processors.keepHighest(use.Processors, "the %d cores of %s", load.CoreCount, name)
	}
	ids, isAssumed := next.ListServers(group), true
	for index, name := range protocol.ListServerNames(next, ids...) {
		if load, isKnown := loads[name]; isKnown && capacity.HasMembers(next, ids[index]) {
			addServer(name, load, ids[index])
			isAssumed = false
		}
	}
	if isAssumed {
		addServer("an assumed server of group "+next.Groups[group].Name, capacity.AssumeLoad(base, group), ids[len(ids)-1])
	}
	return link, processors
}

// listCapacityRisks names the resources whose need a change raises above capacity.MaxUse.
func listCapacityRisks(loads Loads, base, next *ledger.Configuration) []string {
	risks := []string{}
	addRisk := func(isRaised bool, forecast resourceForecast) {
		if isRaised && forecast.use > capacity.MaxUse {
			risks = append(risks, fmt.Sprintf("with one server lost, rounds would use %.0f%% of %s; the limit is %.0f%%", 100*forecast.use, forecast.subject, 100*capacity.MaxUse))
		}
	}
	for group := range uint8(ledger.GroupCount) {
		oldNeed, newNeed := capacity.GetNeedAfterLoss(base, group), capacity.GetNeedAfterLoss(next, group)
		link, processors := forecastGroup(loads, base, next, group)
		addRisk(newNeed.LinkRate > oldNeed.LinkRate, link)
		addRisk(newNeed.CoreCount > oldNeed.CoreCount, processors)
	}
	return risks
}

// FetchCapacityRisks returns Review.CapacityRisks, or none if change does not apply to the replica's
// configuration. SubmitChange reports the cause of that.
func (a *AdminClient) FetchCapacityRisks(ctx context.Context, change *ledger.Change) []string {
	_, tip, err := a.FetchCheckpoint(ctx)
	if err != nil {
		return nil
	}
	next, err := tip.Configuration.PreviewChange(change, tip.Configuration.StartRound)
	if err != nil {
		return nil
	}
	return listCapacityRisks(a.FetchLoads(ctx), tip.Configuration, next)
}
