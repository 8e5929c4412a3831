package ledgertest

import (
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// DecryptAttempts returns the entries of the valid attempts for a round after the tip, as the servers would.
func (c *Chain) DecryptAttempts(round uint64, ciphertexts [][]byte) (entries []ledger.Entry) {
	if len(ciphertexts) == 0 {
		return nil
	}
	attempts := must.Get(envelope.NewBatch(envelope.Context{LedgerID: c.Tip.LedgerID, Round: round, Key: c.Tip.Configuration.JointKey()}, ciphertexts))
	for group, key := range c.GroupKeys {
		must.Get(attempts.CreateShares(group, key))
	}
	for _, plaintext := range attempts.Decrypt() {
		entries = append(entries, ledger.Entry{PublicKey: plaintext.PublicKey, Payload: plaintext.Payload})
	}
	return entries
}
