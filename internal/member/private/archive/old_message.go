package archive

import (
	"math"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// ReadOldMessage returns the message of the record id and the first block with one of its entries, or
// ErrNotFound unless one of the first four releases has sealed it.
func (r Reader) ReadOldMessage(id ledger.Hash) (_ *seal.Message, firstHeight uint64, _ error) {
	stored, e, err := r.findEvidence(id)
	if err != nil {
		return nil, 0, err
	} else if stored.IsPublic || e.entries[0].Part != nil {
		return nil, 0, ErrNotFound
	}
	firstHeight = math.MaxUint64
	for _, entry := range e.entries {
		firstHeight = min(firstHeight, entry.Location.Height)
	}
	message, err := assembleMessage(e.source.state.LedgerID, e.entries)
	return message, firstHeight, err
}
