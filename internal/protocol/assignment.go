package protocol

import "meridian.example/meridian/ledger"

// orderWorkers returns the indices of workerCount workers in the order in which
// member prefers them. First choices are spread evenly, and so are the second
// choices of the members of one worker. The first choice is the same in all groups, so that the loss of
// one index everywhere leaves most members in the round. The second differs, so that it costs
// the other members at most one source of stripes.
func orderWorkers(member uint32, group uint8, workerCount int) []int {
	first, rotation := int(member)%workerCount, int(member)/workerCount+int(group)
	order := []int{first}
	for step := range workerCount - 1 {
		order = append(order, (first+1+(rotation+step)%(workerCount-1))%workerCount)
	}
	return order
}

// OrderServers returns the indices of a group's servers in the order in which member
// prefers them. Replicas come last once the group has twice as many stand-alone
// workers, so that members' frames do not delay the lists and tables of a large group.
func OrderServers(member uint32, configuration *ledger.Configuration, group uint8) []int {
	servers := &configuration.Groups[group]
	replicaCount, workerCount := len(servers.Replicas), len(servers.Workers)
	if CountPreferredServers(servers) > workerCount {
		return orderWorkers(member, group, replicaCount+workerCount)
	}
	order := orderWorkers(member, group, workerCount)
	for index := range order {
		order[index] += replicaCount
	}
	return append(order, orderWorkers(member, group, replicaCount)...)
}

// ConnectionsPerGroup counts a member's active connection and its standby.
const ConnectionsPerGroup = 2

// GetContentGroup returns the group from which member prefers to take whole contents.
func GetContentGroup(member uint32, configuration *ledger.Configuration) uint8 {
	// The division decouples the group from the preferred worker.
	return uint8(int(member) / max(1, CountPreferredServers(&configuration.Groups[0])) % ledger.GroupCount)
}

// CountPreferredServers returns the number of servers of group that are some member's first choice.
func CountPreferredServers(group *ledger.Group) int {
	if len(group.Workers) < 2*len(group.Replicas) {
		return len(group.Replicas) + len(group.Workers)
	}
	return len(group.Workers)
}

// IsSmallShard reports whether a round should rather lose memberCount members than wait for their ejected worker.
func IsSmallShard(configuration *ledger.Configuration, memberCount int) bool {
	const smallShardDivisor = 12
	return memberCount*smallShardDivisor < len(configuration.Members)
}

// IsIdleReplica reports whether server is a replica that members choose only after every stand-alone worker.
func (i *Identity) IsIdleReplica(server ledger.ServerID) bool {
	group := &i.Configuration.Groups[server.Group]
	return i.Configuration.IsReplica(server) && CountPreferredServers(group) == len(group.Workers)
}
