package ceremony

import (
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// CollectMemberKeys returns every signing key that a member has had in a chain with these transitions.
func CollectMemberKeys(genesis *ledger.Genesis, transitions []*ledger.Block) map[ledger.PublicKey]bool {
	members, keys := slices.Clone(genesis.Configuration.Members), map[ledger.PublicKey]bool{}
	for _, block := range transitions {
		members = append(append(members, block.Change.Admit...), block.Change.Rotate...)
	}
	for _, member := range members {
		keys[member.PublicKey] = true
	}
	return keys
}

// checkRetiredKeys refuses the return of a key that a rotation has replaced. Its secret has been
// erased, so that would end all rounds, all changes or a server's part in them. A member's may be stolen.
func (s State) checkRetiredKeys(next *ledger.Configuration) error {
	for index, after := range next.Members {
		isUnchanged := index < len(s.Configuration.Members) && s.Configuration.Members[index].PublicKey == after.PublicKey
		if !isUnchanged && s.PastMemberKeys[after.PublicKey] {
			return fmt.Errorf("member %q would get a key that the ledger has used before, and that may be stolen: pass the public file of a new key", after.Name)
		}
	}
	for index, after := range next.Groups {
		before := s.Configuration.Groups[index]
		for _, past := range s.PastGroups {
			if after.EncryptionKey != before.EncryptionKey && after.EncryptionKey == past.EncryptionKey ||
				after.OperatorKey != before.OperatorKey && after.OperatorKey == past.OperatorKey {
				return fmt.Errorf("group %q would get a group or operator key that the ledger has used before, and whose secret may be erased: pass the public file of a new key", after.Name)
			}
			if name := findReturningServer(past, before, after); name != "" {
				return fmt.Errorf("server %q would get a key that it has used before, and whose secret may be erased: pass the public file of a new key", name)
			}
		}
	}
	return nil
}

// findReturningServer returns the name of a server whose key changes from before to after, and back to that in past, or "".
func findReturningServer(past, before, after ledger.Group) string {
	pastKeys, currentKeys := mapServerKeys(past), mapServerKeys(before)
	for _, server := range slices.Concat(after.Replicas, after.Workers) {
		if key, isCurrent := currentKeys[server.Name]; isCurrent && key != server.PublicKey && pastKeys[server.Name] == server.PublicKey {
			return server.Name
		}
	}
	return ""
}

func mapServerKeys(group ledger.Group) map[string]ledger.PublicKey {
	keys := map[string]ledger.PublicKey{}
	for _, server := range slices.Concat(group.Replicas, group.Workers) {
		keys[server.Name] = server.PublicKey
	}
	return keys
}

// checkServerRoles refuses a new server whose key has had the other role. A server starts from the
// genesis or from its stored chain, which would give it that role.
func (s State) checkServerRoles(next *ledger.Configuration) error {
	type keyRole struct {
		key       ledger.PublicKey
		isReplica bool
	}
	listRoles := func(groups []ledger.Group) map[keyRole]string {
		names := map[keyRole]string{}
		for _, group := range groups {
			for index, server := range slices.Concat(group.Replicas, group.Workers) {
				names[keyRole{server.PublicKey, index < len(group.Replicas)}] = server.Name
			}
		}
		return names
	}
	past, current := listRoles(s.PastGroups), listRoles(s.Configuration.Groups[:])
	for role, name := range listRoles(next.Groups[:]) {
		if current[role] == "" && past[keyRole{role.key, !role.isReplica}] != "" {
			return fmt.Errorf("server %q changes between replica and stand-alone worker, which needs a new key", name)
		}
	}
	return nil
}
