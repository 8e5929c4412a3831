package ledgertest

import (
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

func (c *Chain) getRoundID(round uint64) attempt.Round {
	return attempt.Round{LedgerID: c.Tip.LedgerID, ConfigurationHash: c.Tip.Configuration.Hash(), Number: round}
}

// ListSessionKeys returns the groups' keys for a round after the tip. Their nonces are zero.
func (c *Chain) ListSessionKeys(round uint64) (keys [ledger.GroupCount]attempt.PublicKey) {
	if cached, isCached := c.sessionKeys.Load(c.getRoundID(round)); isCached {
		return cached.([ledger.GroupCount]attempt.PublicKey)
	}
	for group, key := range c.GroupKeys {
		keys[group] = attempt.DeriveSessionKey(must.Get(key.MarshalBinary()), c.getRoundID(round), attempt.Nonce{}).PublicKey
	}
	c.sessionKeys.Store(c.getRoundID(round), keys)
	return keys
}

// NewAttemptContext returns the context of ListSessionKeys.
func (c *Chain) NewAttemptContext(round uint64) *attempt.Context {
	return must.Get(attempt.NewContext(c.getRoundID(round), c.ListSessionKeys(round)))
}

// DecryptPlaintexts decrypts attempts under ListSessionKeys, as the servers would.
func (c *Chain) DecryptPlaintexts(round uint64, attempts []attempt.Attempt) []attempt.Plaintext {
	if len(attempts) == 0 {
		return nil
	}
	batch := attempt.NewBatch(c.NewAttemptContext(round), attempts)
	for group, key := range c.GroupKeys {
		must.Get(batch.CreateShares(group, must.Get(key.MarshalBinary()), attempt.Nonce{}))
	}
	return batch.Decrypt()
}

// DecryptAttempts returns the entries of DecryptPlaintexts.
func (c *Chain) DecryptAttempts(round uint64, attempts []attempt.Attempt) (entries []ledger.Entry) {
	for _, plaintext := range c.DecryptPlaintexts(round, attempts) {
		entries = append(entries, ledger.Entry{PublicKey: plaintext.PublicKey, Payload: plaintext.Payload})
	}
	return entries
}
