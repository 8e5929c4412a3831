package archive

import (
	"bytes"

	"meridian.example/meridian/ledger"
)

// minRandomByteValueCount is 13 standard deviations below the mean number of distinct byte values
// in a random payload of the full size.
const minRandomByteValueCount = 224

// IsVisiblyPublic reports whether payload is not that of a sealed entry, a tombstone or a decoy, all
// of which have the full size and look random. It is false for a public payload that does too.
func IsVisiblyPublic(payload []byte) bool {
	if len(payload) < ledger.MaxPayloadSize {
		return true
	}
	var isSeen [256]byte
	for _, value := range payload {
		isSeen[value] = 1 // A branch here would be unpredictable, and take five times as long.
	}
	return bytes.Count(isSeen[:], []byte{1}) < minRandomByteValueCount
}
