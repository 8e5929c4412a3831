package ceremony

import (
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// checkRetiredKeys refuses the return of a group key or an operator key. Its secret has been
// erased, so that would end all rounds or all changes.
func (s State) checkRetiredKeys(next *ledger.Configuration) error {
	for index, after := range next.Groups {
		before := s.Configuration.Groups[index]
		for _, past := range s.PastGroups {
			if after.EncryptionKey != before.EncryptionKey && after.EncryptionKey == past.EncryptionKey ||
				after.OperatorKey != before.OperatorKey && after.OperatorKey == past.OperatorKey {
				return fmt.Errorf("group %q would get a group or operator key that the ledger has used before, and whose secret may be erased: pass the public file of a new key", after.Name)
			}
		}
	}
	return nil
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
