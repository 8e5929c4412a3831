package replica

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/protocoltest"
	"meridian.example/meridian/internal/server/replica/version1"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestVerifyProposal(t *testing.T) {
	const round = protocoltest.Round
	chain := protocoltest.NewChain()
	tip, change := chain.Tips[0], chain.Blocks[1].Change
	absent := protocol.Candidate{Round: round, Table: ledger.TableAbsent}
	for name, test := range map[string]struct {
		candidate     any
		change        *ledger.Change
		isUnsigned    bool
		expectedError string
	}{
		"participants at the tip":    {candidate: protocol.Candidate{Round: round, WitnessedHeight: 1}},
		"participant above the tip":  {candidate: protocol.Candidate{Round: round, WitnessedHeight: 2}, expectedError: "has height 2"},
		"change without a table":     {candidate: absent, change: change},
		"change with two signatures": {candidate: absent, change: change, isUnsigned: true, expectedError: "signature of group 2"},
		"participants without a table": {
			candidate: protocol.Candidate{Round: round, Table: ledger.TableAbsent, ParticipantCount: 3}, expectedError: "no participants",
		},
		"new version 1 candidate": {candidate: version1.Candidate{Round: round}, expectedError: "an earlier version"},
		"short attempt":           {candidate: protocol.Candidate{Round: round, Ciphertexts: [][]byte{{1}}}, expectedError: "has 1 bytes"},
		"attempts without a table": {
			candidate: protocol.Candidate{Round: round, Table: ledger.TableAbsent, Ciphertexts: [][]byte{{1}}}, change: change, expectedError: "no ciphertexts",
		},
	} {
		t.Run(name, func(t *testing.T) {
			proposal, _ := protocoltest.SignProposal(chain.Fixture, codec.Marshal(test.candidate))
			proposal.Change = test.change
			if test.isUnsigned {
				proposal.Signatures[2] = ledger.Signature{}
			}
			if _, err := verifyProposal(tip, codec.Marshal(proposal)); test.expectedError == "" {
				testutil.RequireSuccess(t, err)
			} else {
				testutil.RequireErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestClosingBlockNeedsALaterNamedRound(t *testing.T) {
	tip := protocoltest.NewChain().Tips[0]
	r := &Replica{Options: Options{FindGroupKey: func(envelope.PublicKey) *envelope.SecretKey { return nil }}}
	r.history = &history{schedule: admission.NewSchedule(tip.Configuration.Parameters).Append(&ledger.Header{Height: 1, Round: 100, NamedRounds: 0b111})}
	for round := uint64(101); round <= 104; round++ {
		proposal := &decodedProposal{candidate: protocol.Candidate{Round: round, Table: ledger.TableAbsent}}
		testutil.RequireEqual(t, fmt.Sprintf("canOrder in round %d without a change", round), r.canOrder(tip, 0, proposal), round < 103)
		proposal.Change = new(ledger.Change)
		testutil.RequireEqual(t, fmt.Sprintf("canOrder in round %d with a change", round), r.canOrder(tip, 0, proposal), true)
	}
}
