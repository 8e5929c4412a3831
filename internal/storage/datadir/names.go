package datadir

import (
	"cmp"
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// nodeNames maps every signing key that a chain has named to its node. A rotation keeps the name.
type nodeNames map[ledger.PublicKey]string

func collectNodeNames(genesis *ledger.Genesis, transitions []*ledger.Block) nodeNames {
	names := nodeNames{}
	initial := genesis.Configuration
	names.addMembers(initial.Members)
	for index := range initial.Groups {
		names.addServers(index, &initial.Groups[index])
	}
	for _, block := range transitions {
		names.addMembers(slices.Concat(block.Change.Admit, block.Change.Rotate))
		for index, group := range block.Change.Groups {
			if group != nil {
				names.addServers(index, group)
			}
		}
	}
	return names
}

func (n nodeNames) addMembers(members []ledger.Member) {
	for _, member := range members {
		n[member.PublicKey] = member.Name
	}
}

func (n nodeNames) addServers(groupIndex int, group *ledger.Group) {
	for _, server := range slices.Concat(group.Replicas, group.Workers) {
		n[server.PublicKey] = fmt.Sprintf("%s of group %d", server.Name, groupIndex)
	}
}

// findName returns the name of the newest known one of keys, or "".
func (n nodeNames) findName(keys []ledger.PublicKey) (name string) {
	for _, key := range keys {
		name = cmp.Or(n[key], name)
	}
	return name
}
