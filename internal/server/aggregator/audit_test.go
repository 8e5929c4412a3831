package aggregator

import (
	"reflect"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

func TestAcceptedSet(t *testing.T) {
	const accepted, mismatch = byte(protocol.OutcomeAccepted), byte(protocol.OutcomeMismatch)
	newItem := func(digest, tag byte) protocol.AuditItem {
		return protocol.AuditItem{Member: 1, Digest: [32]byte{digest}, Tag: [16]byte{tag}}
	}
	a, b, c := newItem(7, 1), newItem(7, 2), newItem(7, 3)
	type itemsByGroup = [ledger.GroupCount][]protocol.AuditItem
	for name, test := range map[string]struct {
		// Each item is in the list of a worker of its own.
		items    itemsByGroup
		expected [ledger.GroupCount][]byte
	}{
		"complete":            {itemsByGroup{{a}, {b}, {c}}, [3][]byte{{accepted}, {accepted}, {accepted}}},
		"missing in group 1":  {itemsByGroup{{a}, {}, {c}}, [3][]byte{{2}, nil, {2}}},
		"only in group 0":     {itemsByGroup{{a}, {}, {}}, [3][]byte{{6}, nil, nil}},
		"wrong tag":           {itemsByGroup{{a}, {b}, {newItem(7, 4)}}, [3][]byte{{mismatch}, {mismatch}, {mismatch}}},
		"wrong digest":        {itemsByGroup{{a}, {b}, {newItem(8, 3)}}, [3][]byte{{mismatch}, {mismatch}, {mismatch}}},
		"repeated share":      {itemsByGroup{{a}, {b, b}, {c}}, [3][]byte{{accepted}, {accepted, mismatch}, {accepted}}},
		"false listing first": {itemsByGroup{{newItem(7, 9), a}, {b}, {c}}, [3][]byte{{mismatch, accepted}, {accepted}, {accepted}}},
		"two whole submissions": {
			itemsByGroup{{a, newItem(8, 1)}, {newItem(8, 2), b}, {c, newItem(8, 3)}},
			[3][]byte{{accepted, mismatch}, {mismatch, accepted}, {accepted, mismatch}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var bundles [ledger.GroupCount]*protocol.AuditBundle
			for group, items := range test.items {
				bundles[group] = &protocol.AuditBundle{}
				for worker, item := range items {
					list := protocol.AuditList{Worker: uint8(worker), Keys: attempt.ComputeDigest(attempt.Round{}, [ledger.GroupCount]attempt.PublicKey{})}
					list.AppendItem(item)
					bundles[group].Lists = append(bundles[group].Lists, list)
				}
			}
			result := computeAudit(attempt.Round{}, bundles, 3)
			var actual [ledger.GroupCount][]byte
			for group, lists := range result.outcomes {
				for _, outcomes := range lists {
					actual[group] = append(actual[group], outcomes...)
				}
			}
			if !reflect.DeepEqual(actual, test.expected) {
				t.Errorf("outcomes are %v, expected %v", actual, test.expected)
			}
		})
	}
}
