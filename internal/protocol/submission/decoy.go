package submission

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/crypto/table"
)

// GenerateDecoys returns the decoys that member must send in round. Each is an ordinary
// attempt, of random bytes under a fresh key, in a random slot. source must have a secret seed.
func GenerateDecoys(round Round, member uint32, source *rand.ChaCha8) ([]dpf.Point, error) {
	decoys := make([]dpf.Point, CountDecoys(round, member))
	for index := range decoys {
		ciphertext, err := generateAttempt(round, source)
		if err != nil {
			return nil, fmt.Errorf("submission: encrypt decoy %d: %w", index, err)
		}
		decoy := &decoys[index]
		decoy.Slot = table.GenerateSlot(round.GetGeometry(), source)
		decoy.Value = table.EncodeCell(round.GetTableContext(), decoy.Slot, ciphertext)
		clear(ciphertext)
	}
	return decoys, nil
}

func generateAttempt(round Round, source *rand.ChaCha8) ([]byte, error) {
	secrets := make([]byte, ed25519.SeedSize+envelope.MaxPayloadSize)
	defer clear(secrets)
	_, _ = source.Read(secrets) // ChaCha8.Read never fails.
	oneTimeKey := ed25519.NewKeyFromSeed(secrets[:ed25519.SeedSize])
	defer clear(oneTimeKey)
	c := envelope.Context{LedgerID: round.LedgerID, Round: round.Number, Key: round.Configuration.JointKey()}
	return envelope.Encrypt(c, oneTimeKey, secrets[ed25519.SeedSize:], source)
}
