package seal

import (
	"crypto/ecdh"
	"slices"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/ledger"
)

// Exchange holds the X25519 results of one seal key and the entries of a block.
type Exchange struct {
	SealKey ledger.PublicKey
	// SharedSecrets[i] is zero if the one-time key of entry i has small order.
	SharedSecrets [][32]byte
}

// ComputeExchanges returns the exchange of each of keys with entries. It is nearly all the cost of a scan.
func ComputeExchanges(keys []*ecdh.PrivateKey, entries []ledger.Entry, yield Yield) []Exchange {
	oneTimeKeys, exchanges := convertPublicKeys(entries), make([]Exchange, len(keys))
	for index, key := range keys {
		exchange := Exchange{SealKey: ledger.PublicKey(key.PublicKey().Bytes()), SharedSecrets: make([][32]byte, 0, len(entries))}
		for batch := range slices.Chunk(oneTimeKeys, curve.SharedSecretBatchSize) {
			yield.call()
			exchange.SharedSecrets = append(exchange.SharedSecrets, curve.ComputeSharedSecrets((*[32]byte)(key.Bytes()), batch)...)
		}
		exchanges[index] = exchange
	}
	return exchanges
}
