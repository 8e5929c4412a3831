// Package delivery carries a block from workers to a member.
//
// The bulk of a block is its Content, which leaves while the block is still being
// ordered. A member takes it whole from one worker, or in stripes from several. A small
// Announcement follows the certificate, and has the keys that open the content. The member's
// Assembler accepts both in any order.
package delivery

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/reedsolomon"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

const (
	// MaxStripeCount is the largest number of slices into which a content is divided.
	MaxStripeCount = 4
	// StripeIndexCount is the number of different stripes of each count.
	StripeIndexCount = 2 * ledger.GroupCount
)

// Stripe names a part of a content. The zero value names none.
type Stripe struct {
	// Count is the number of stripes, with any different indices, that determine the content.
	Count uint8
	// Index is below Count for a slice of the content, and otherwise names a Reed-Solomon parity.
	Index uint8
}

// IsValid reports whether s is the zero value or names a part.
func (s Stripe) IsValid() bool {
	return s.Count <= MaxStripeCount && s.Index < StripeIndexCount && (s.Count > 1 || s.Index == 0)
}

// newCode returns the erasure code for stripes of count. It works on the caller's goroutine.
func newCode(count uint8) reedsolomon.Encoder {
	return must.Get(reedsolomon.New(int(count), StripeIndexCount-int(count), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)))
}

// ContentID tells apart the contents of honest workers. It authenticates nothing.
type ContentID [16]byte

// stripeHeader precedes the bytes of a stripe.
type stripeHeader struct {
	ContentID ContentID
	// ContentSize omits the padding.
	ContentSize uint32
	Stripe      Stripe
}

const stripeHeaderSize = 22

// Content is encrypted entries, or a whole encoded block with a change. It is not safe
// for concurrent use.
type Content struct {
	ID ContentID
	// IsEncrypted is true for the entries of a candidate, whose stripes need no encryption in transit.
	IsEncrypted bool
	data        []byte
	// paddedSize is at least len(data).
	paddedSize int
	stripes    map[Stripe][]byte
}

// NewContent returns the content of round that holds data, which must not change.
func NewContent(parameters ledger.Parameters, round uint64, data []byte) *Content {
	hash := ledger.ComputeHash("content", binary.BigEndian.AppendUint64(nil, round), data)
	return &Content{ID: ContentID(hash[:]), data: data, paddedSize: max(len(data), getPaddedContentSize(parameters)), stripes: map[Stripe][]byte{}}
}

// getPaddedContentSize returns the size of the fixed number of encrypted entries.
func getPaddedContentSize(parameters ledger.Parameters) int {
	return parameters.GetAttemptCount() * attempt.EncryptedPayloadSize
}

func getSliceSize(contentSize int, count uint8) int {
	return (contentSize + int(count) - 1) / int(count)
}

// GetStripeSize returns the size of an encoded stripe of count. Only a block with a change,
// or with more entries than its members claimed, has larger ones.
func GetStripeSize(parameters ledger.Parameters, count uint8) int {
	return stripeHeaderSize + getSliceSize(getPaddedContentSize(parameters), count)
}

// GetMaxStripeSize returns the limit of an encoded stripe under every configuration.
func GetMaxStripeSize() int {
	return stripeHeaderSize + ledger.MaxBlockSize(ledger.MaxRoundCapacity) + ledger.MaxChangeSize
}

// EncodeStripe returns the body of a stripe frame, which must not be modified.
// stripe must be valid and not zero.
func (c *Content) EncodeStripe(stripe Stripe) []byte {
	if body := c.stripes[stripe]; body != nil {
		return body
	}
	sliceSize := getSliceSize(c.paddedSize, stripe.Count)
	body := make([]byte, stripeHeaderSize+sliceSize)
	must.Get(binary.Encode(body, binary.BigEndian, stripeHeader{c.ID, uint32(len(c.data)), stripe}))
	if stripe.Index < stripe.Count {
		copy(body[stripeHeaderSize:], c.data[min(int(stripe.Index)*sliceSize, len(c.data)):])
	} else {
		padded := make([]byte, StripeIndexCount*sliceSize)
		copy(padded, c.data)
		stripes := slices.Collect(slices.Chunk(padded, sliceSize))
		must.Succeed(newCode(stripe.Count).Encode(stripes))
		copy(body[stripeHeaderSize:], stripes[stripe.Index])
	}
	c.stripes[stripe] = body
	return body
}

// joinStripes returns the padded content in a node buffer. stripes are indexed by Stripe.Index:
// count of them have sliceSize bytes, and the others are nil.
func joinStripes(stripes [StripeIndexCount][]byte, count uint8, sliceSize int) []byte {
	content := node.AcquireBuffer(int(count) * sliceSize)
	for index, stripe := range stripes[:count] {
		// The code restores an empty slice in its own capacity.
		stripes[index] = append(content[index*sliceSize:][:0:sliceSize], stripe...)
	}
	if count > 1 {
		must.Succeed(newCode(count).ReconstructData(stripes[:]))
	}
	return content
}
