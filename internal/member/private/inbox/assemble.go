package inbox

import (
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// The trie holds four kinds of values:
//
//	link of a fragment       the seal.Fragment
//	computeWaiterKey(link)   pointers to a record's fragments before the missing link
//	computeRecordKey(id)     the descriptor of a delivered record
//	request ID of a record   nothing; it marks the request as delivered

func computeWaiterKey(link ledger.Hash) ledger.Hash {
	return ledger.ComputeHash("inbox/waiter", link[:])
}

func computeRecordKey(id ledger.Hash) ledger.Hash {
	return ledger.ComputeHash("inbox/record", id[:])
}

// descriptor is a delivered record. The body stays compressed in its fragments, so
// the inbox grows by a bounded amount for each entry of the ledger.
type descriptor struct {
	_                  struct{} `cbor:",toarray"`
	Author             string
	IsAuthorKeyRetired bool
	Round              uint64
	Fragments          []pointer
}

// assembler processes the arrival of one fragment at position.
type assembler struct {
	view
	roster   *roster
	position Cursor
	round    uint64
}

func (a assembler) addFragment(fragment *seal.Fragment) error {
	link := fragment.ComputeLink()
	if copies, err := a.trie.findNodes(link); err != nil || len(copies) > 0 {
		return err
	}
	stored, err := a.trie.insertValue(link, fragment)
	if err != nil {
		return err
	}
	if fragment.IsFirst() {
		return a.extendChain([]pointer{stored}, *fragment)
	}
	// A second waiter requires a collision of the 64-bit record tag.
	waiters, err := a.trie.findNodes(computeWaiterKey(link))
	if err != nil {
		return err
	}
	for _, waiter := range waiters {
		var chain []pointer
		if err := a.trie.readValue(waiter, &chain); err != nil {
			return err
		}
		if err := a.extendChain(append(chain, stored), *fragment); err != nil {
			return err
		}
	}
	return nil
}

// extendChain follows the links from last, the final fragment of chain, until the
// record is complete or a fragment is missing.
func (a assembler) extendChain(chain []pointer, last seal.Fragment) error {
	for !last.IsLast() {
		link := last.ComputeNextLink()
		successors, err := a.trie.findNodes(link)
		if err != nil {
			return err
		}
		if len(successors) == 0 {
			_, err := a.trie.insertValue(computeWaiterKey(link), chain)
			return err
		}
		if err := a.trie.readValue(successors[0], &last); err != nil {
			return err
		}
		chain = append(chain, successors[0])
	}
	fragments, err := a.readFragments(chain)
	if err != nil {
		return err
	}
	// A malformed record is the sender's error, and is ignored.
	if record, err := seal.AssembleRecord(fragments); err == nil {
		return a.deliverRecord(record, chain)
	}
	return nil
}

// deliverRecord appends record to the inbox if it is authentic and new.
func (a assembler) deliverRecord(record *seal.AssembledRecord, chain []pointer) error {
	author, isKeyRetired, isAuthentic := a.roster.authenticateRecord(record)
	if !isAuthentic {
		return nil
	}
	if deliveries, err := a.trie.findNodes(record.RequestID); err != nil || len(deliveries) > 0 {
		return err
	}
	if _, err := a.trie.insertValue(record.RequestID, nil); err != nil {
		return err
	}
	stored, err := a.trie.insertValue(computeRecordKey(record.EntryIDs[0]),
		descriptor{Author: author, IsAuthorKeyRetired: isKeyRetired, Round: a.round, Fragments: chain})
	if err != nil {
		return err
	}
	return a.appendDelivery(delivery{Cursor: a.position, Descriptor: stored})
}
