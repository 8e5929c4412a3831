package replica

import (
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/testutil"
)

// A decided candidate that a group cannot decrypt would stop the ledger.
func TestCandidateWithAForeignKeyGetsNoPrevote(t *testing.T) {
	const group = 1
	chain := protocoltest.NewChain()
	r := &Replica{Options: Options{FindGroupKey: func(envelope.PublicKey) *envelope.SecretKey { return chain.GroupKeys[group] }}}
	candidate := &protocol.Candidate{Round: protocoltest.Round, Ciphertexts: [][]byte{make([]byte, attempt.Size)}}
	candidate.Keys[group].PublicKey = chain.ListSessionKeys(candidate.Round)[group]
	testutil.RequireEqual(t, "canDecrypt with the group's key", r.canDecrypt(chain.Tip, group, candidate), true)
	candidate.Keys[group].Nonce[0]++
	testutil.RequireEqual(t, "canDecrypt with another nonce", r.canDecrypt(chain.Tip, group, candidate), false)
}
