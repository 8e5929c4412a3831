package ceremony

import (
	"fmt"

	"meridian.example/meridian/ledger"
)

// Readiness says which nodes have staged the executable of the next protocol.
type Readiness struct {
	// MemberCount counts active members that submit.
	MemberCount int `json:"staged_member_count"`
	// UnstagedServers includes the replicas that have not reported.
	UnstagedServers []string `json:"unstaged_servers"`
}

// checkReadiness also returns the causes for which rounds would pause after a switch of protocol.
// A replica hears the stand-alone workers of its own group only, whose sum is thus the complete one.
func checkReadiness(loads Loads, c *ledger.Configuration) (readiness *Readiness, pauseRisks []string) {
	readiness = &Readiness{UnstagedServers: []string{}}
	for index, group := range c.Groups {
		var memberCount, replicaCount int
		for _, id := range c.ListServers(uint8(index)) {
			server, _ := c.GetServer(id)
			load, isKnown := loads[server.Name]
			memberCount += int(load.StagedMemberCount)
			if isReplica := c.IsReplica(id); load.IsUpgradeStaged && isReplica {
				replicaCount++
			} else if !load.IsUpgradeStaged && (isKnown || isReplica) {
				readiness.UnstagedServers = append(readiness.UnstagedServers, server.Name)
			}
		}
		readiness.MemberCount = max(readiness.MemberCount, min(memberCount, c.CountActiveMembers()))
		if replicaCount < group.MajoritySize() {
			pauseRisks = append(pauseRisks, fmt.Sprintf("group %q needs %d replicas for a quorum and %d have staged the next protocol", group.Name, group.MajoritySize(), replicaCount))
		}
	}
	if readiness.MemberCount < c.MinParticipants() {
		pauseRisks = append(pauseRisks, fmt.Sprintf("a round needs %d members and %d have staged the next protocol", c.MinParticipants(), readiness.MemberCount))
	}
	return readiness, pauseRisks
}
