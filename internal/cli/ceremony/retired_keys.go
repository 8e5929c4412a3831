package ceremony

import (
	"fmt"

	"meridian.example/meridian/ledger"
)

// ListPastGroups returns every form that a group has had in a chain with these transitions.
func ListPastGroups(genesis *ledger.Genesis, transitions []*ledger.Block) (groups []ledger.Group) {
	groups = append(groups, genesis.Configuration.Groups[:]...)
	for _, block := range transitions {
		for _, group := range block.Change.Groups {
			if group != nil {
				groups = append(groups, *group)
			}
		}
	}
	return groups
}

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
