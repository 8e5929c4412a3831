package delivery_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// A party on the path must learn nothing from a member's reaction to an altered byte: neither a
// payload's length, nor whether the block drops the entry.
func TestEveryAlteredByteIsRefused(t *testing.T) {
	const round = 5
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	encrypter := attempt.NewEncrypter(chain.NewAttemptContext(round))
	var attempts []attempt.Attempt
	var encrypted, keys []byte
	for index, payloadSize := range []int{137, attempt.MaxPayloadSize, 1} {
		attempts = append(attempts, must.Get(encrypter.Encrypt(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make([]byte, payloadSize), rand.Reader)))
		encrypted = append(encrypted, attempts[index].GetEncryptedPayload()[:]...)
	}
	// The block drops the last entry.
	for _, plaintext := range chain.DecryptPlaintexts(round, attempts)[:2] {
		keys = slices.Concat(keys, plaintext.CipherKey[:], plaintext.PublicKey[:])
	}
	keys = append(keys, make([]byte, delivery.EntryKeySize)...)
	entries, paddingDigest, err := delivery.DecryptEntries(encrypted, keys)
	testutil.RequireSuccess(t, err)
	chain.AppendBlock(entries...)
	announcement := (&delivery.Announcement{
		Block: *chain.Blocks[0].Summarize(), ContentID: delivery.NewContent(ledger.Parameters{}, round, encrypted).ID,
		IsEncrypted: true, Keys: keys, PaddingDigest: paddingDigest,
	}).Encode(0)
	stripe := delivery.NewContent(ledger.Parameters{}, round, encrypted).EncodeStripe(delivery.Stripe{Count: 1})
	contentOffset := len(stripe) - len(encrypted)
	assembleBlock := func(offset int, difference byte) error {
		frame := node.AcquireBuffer(len(stripe))
		copy(frame, stripe)
		frame[contentOffset+offset] ^= difference
		var assembler delivery.Assembler
		testutil.RequireSuccess(t, assembler.AddStripe(0, frame))
		assembler.AddAnnouncement(0, must.Get(delivery.DecodeAnnouncement(announcement)))
		isVerified := false
		_, errs := assembler.AssembleBlock(1, func(block *ledger.Block, _ []byte) error {
			isVerified = true
			_, err := chain.Genesis.Tip().Extend(block)
			return err
		})
		testutil.RequireEqual(t, "the block reaches its verification", isVerified, true)
		return errs[0]
	}
	testutil.RequireSuccess(t, assembleBlock(0, 0))
	for offset := range encrypted {
		if assembleBlock(offset, 1) == nil {
			t.Fatalf("a content with a flipped bit at offset %d is accepted", offset)
		}
	}
}
