// Package delivery carries a block from workers to a member.
//
// The bulk of a block is its Content, which leaves while the block is still being
// ordered. A member takes it whole from one group, or in stripes from several. A small
// Announcement follows the certificate, and has the keys that open the content. The member's
// Assembler accepts both in any order.
package delivery

import (
	"crypto/subtle"
	"encoding/binary"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

// MaxStripeCount is the largest number of stripes into which a content is divided.
const MaxStripeCount = ledger.GroupCount

// Stripe names a part of a content. The zero value names none.
type Stripe struct {
	// Count is the number of stripes that determine the content.
	Count uint8
	// Index is below Count for a slice of the content, and equal to it for the XOR of all slices.
	Index uint8
}

// IsValid reports whether s is the zero value or names a part.
func (s Stripe) IsValid() bool { return s.Count <= MaxStripeCount && s.Index <= s.Count }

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

// Content is a candidate's encrypted entries, or a whole encoded block. It is not safe
// for concurrent use.
type Content struct {
	ID   ContentID
	data []byte
	// paddedSize is at least len(data).
	paddedSize int
	stripes    map[Stripe][]byte
}

// NewContent returns the content of round that holds data, which must not change.
func NewContent(parameters ledger.Parameters, round uint64, data []byte) *Content {
	hash := ledger.ComputeHash("content", binary.BigEndian.AppendUint64(nil, round), data)
	return &Content{ID: ContentID(hash[:]), data: data, paddedSize: max(len(data), getPaddedContentSize(parameters)), stripes: map[Stripe][]byte{}}
}

// getPaddedContentSize returns the size of both forms of a block with the fixed number of attempts.
func getPaddedContentSize(parameters ledger.Parameters) int {
	return ledger.MaxBlockSize(parameters.GetAttemptCount())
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
	for index := range stripe.Count {
		if index == stripe.Index || stripe.Index == stripe.Count {
			subtle.XORBytes(body[stripeHeaderSize:], body[stripeHeaderSize:], c.data[min(int(index)*sliceSize, len(c.data)):])
		}
	}
	c.stripes[stripe] = body
	return body
}

// joinStripes returns the padded content of stripes, which are indexed by Stripe.Index,
// have one size, and include at most one nil. The result is a node buffer.
func joinStripes(stripes [][]byte, sliceSize int) []byte {
	count := len(stripes) - 1
	content := node.AcquireBuffer(count * sliceSize)
	for index, stripe := range stripes[:count] {
		slice := content[index*sliceSize:][:sliceSize]
		if stripe != nil {
			copy(slice, stripe)
			continue
		}
		for _, other := range stripes {
			subtle.XORBytes(slice, slice, other)
		}
	}
	return content
}
