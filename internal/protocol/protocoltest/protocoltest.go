// Package protocoltest builds a sample of every frame, for test vectors and fuzz seeds.
package protocoltest

import (
	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/ledger"
)

// Round is the round that the samples belong to.
const Round = 3

// Sample is an encoded frame.
type Sample struct {
	Name string
	Kind node.Kind
	Body []byte
}

// NewChain returns the two blocks that the samples carry. The second has a change.
func NewChain() *ledgertest.Chain {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	chain.AppendBlock(ledgertest.NewEntry("entry"))
	chain.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})
	return chain
}

// SignAuditList returns the list of items that worker sends to replica 0 of its group.
func SignAuditList(fixture *ledgertest.Fixture, worker ledger.ServerID, keys attempt.Digest, items ...protocol.AuditItem) *protocol.AuditList {
	list := &protocol.AuditList{Round: Round, Worker: worker.Index, Keys: keys}
	for _, item := range items {
		list.AppendItem(item)
	}
	hash := list.ComputeHash(fixture.Genesis.LedgerID(), fixture.Genesis.Configuration, ledger.ServerID{Group: worker.Group})
	list.Signature = ledger.Sign(fixture.GetServerKey(worker), hash)
	return list
}

// SignProposal returns a proposal of candidate by replica 0 of every group, and the
// hash that they sign.
func SignProposal(fixture *ledgertest.Fixture, candidate []byte) (*protocol.Proposal, ledger.Hash) {
	proposal := &protocol.Proposal{Candidate: candidate}
	hash := protocol.ComputeCandidateHash(fixture.Genesis.LedgerID(), fixture.Genesis.Configuration, candidate)
	for group := range proposal.Signatures {
		proposal.Signatures[group] = ledger.Sign(fixture.ServerKeys[group][0], hash)
	}
	return proposal, hash
}

// EncodeDelivery returns the announcement of block and its stripe, which is nil for the zero Stripe.
func EncodeDelivery(block *ledger.Block, stripe delivery.Stripe) (encodedAnnouncement, encodedStripe []byte) {
	announcement := delivery.Announcement{Block: ledger.Summary{Header: block.Header, Certificate: block.Certificate}}
	if stripe.Count > 0 {
		content := delivery.NewContent(ledger.Parameters{}, block.Header.Round, must.Get(block.MarshalBinary()))
		announcement.ContentID, encodedStripe = content.ID, content.EncodeStripe(stripe)
	}
	return announcement.Encode(0), encodedStripe
}

// ListSamples returns a frame of every kind and a server message for every field of
// protocol.Message. chain is a result of NewChain. Shares, tables and padding are
// shortened.
func ListSamples(chain *ledgertest.Chain) []Sample {
	stripe := delivery.Stripe{Count: 2, Index: 2}
	announcement, parity := EncodeDelivery(chain.Blocks[0], stripe)
	blocks := [][]byte{must.Get(chain.Blocks[0].MarshalBinary()), must.Get(chain.Blocks[1].MarshalBinary())}
	sendTime := chain.Genesis.Configuration.RoundStart(Round).UnixNano()
	report := protocol.Report{SendTime: sendTime, Height: 1, ArrivalTime: sendTime - 1, SubmissionRound: Round, Round: Round - 1, Outcome: protocol.OutcomeAccepted}
	header := protocol.SubmissionHeader{Round: Round, ConfigurationSequence: 2, Stripe: stripe, ResendHeight: 3}
	return append([]Sample{
		{"Welcome", protocol.KindWelcome, protocol.EncodeHeader(protocol.Welcome{SendTime: sendTime, Height: 2, IsConfirmed: true})},
		{"EarlyPart", protocol.KindEarlyPart, append(protocol.EncodeHeader(header), "early"...)},
		{"LatePart", protocol.KindLatePart, append(protocol.EncodeHeader(header), "late"...)},
		{"Summary", protocol.KindSummary, append(protocol.EncodeHeader(report), announcement...)},
		{"SessionKeys", protocol.KindSessionKeys, (&protocol.MemberKeys{ConfigurationSequence: 1, FirstRound: Round, Keys: [protocol.MemberKeyCount]protocol.MemberKey{{PublicKey: attempt.PublicKey{8}, Hint: protocol.KeysHint{9}}}}).Encode()},
		{"Stripe", protocol.KindStripe, parity},
		{"BlockRequest", protocol.KindBlockRequest, codec.Marshal(&protocol.BlockRequest{FromHeight: 1, AllowsCheckpoint: true})},
		{"BlockResponse", protocol.KindBlockResponse, codec.Marshal(&protocol.BlockResponse{Height: 2, Blocks: blocks})},
		{"CheckpointResponse", protocol.KindBlockResponse, codec.Marshal(&protocol.BlockResponse{Height: 2, Checkpoint: chain.GetCheckpoint(2)})},
	}, listMessageSamples(chain)...)
}

func listMessageSamples(chain *ledgertest.Chain) []Sample {
	newSample := func(name string, message protocol.Message) Sample {
		return Sample{name, protocol.KindServerMessage, codec.Marshal(&message)}
	}
	list := SignAuditList(chain.Fixture, ledger.ServerID{Group: 1, Index: 1}, attempt.Digest{9}, protocol.AuditItem{Member: 2, Digest: [32]byte{4}, Tag: [16]byte{5}})
	table := &protocol.WorkerTable{Round: Round, AcceptedHash: ledger.Hash{6}, Aggregator: 1, SliceIndex: 2, Contributors: []uint8{3}, ContributorCount: 4, Cells: []byte("cells")}
	proposal, hash := SignProposal(chain.Fixture, codec.Marshal(&protocol.Candidate{
		Round: Round, ParticipantCount: 4, Table: ledger.TableShort, Requests: [...]admission.Request{{Gap: 1, LeadRounds: 2}, {Gap: 3, LeadRounds: 4}, {}}, WitnessedHeight: 2,
		Workers: [ledger.GroupCount][]uint8{{0}, {0, 1}, {0, 1, 2}}, Ciphertexts: [][]byte{[]byte("ciphertext")},
	}))
	proposal.Change = chain.Blocks[1].Change
	return []Sample{
		newSample("Heartbeat", protocol.Message{Heartbeat: &protocol.Heartbeat{
			Sent: protocol.Timestamp{Incarnation: 1, Time: 2}, Echo: protocol.Timestamp{Incarnation: 3, Time: 4}, EchoDelay: 5, LedgerTime: 6,
			Status: protocol.ServerStatus{Height: 8, DecidedHeight: 9, IsReady: true, TrustedReplicas: 0b111},
		}}),
		newSample("KeyAnnouncement", protocol.Message{KeyAnnouncement: &protocol.KeyAnnouncement{
			ConfigurationSequence: 1, FirstRound: Round, Keys: []attempt.SessionKey{{Nonce: attempt.Nonce{7}, PublicKey: attempt.PublicKey{8}}}, Digests: []attempt.Digest{{9}},
		}}),
		newSample("AuditList", protocol.Message{AuditList: list}),
		newSample("AuditBundle", protocol.Message{AuditBundle: &protocol.AuditBundle{Round: Round, Lists: []protocol.AuditList{*list}}}),
		newSample("Verdict", protocol.Message{Verdict: &protocol.Verdict{Round: Round, IsVoid: true, AcceptedHash: table.AcceptedHash, Outcomes: []byte{byte(protocol.OutcomeMismatch)}}}),
		newSample("CountSum", protocol.Message{CountSum: &protocol.CountSum{Round: Round, AcceptedHash: table.AcceptedHash}}),
		newSample("SessionStep", protocol.Message{SessionStep: &protocol.SessionStep{Round: Round, Committee: protocol.Committee{0, 1, 2}, Message: combine.Message{Body: []byte("step")}}}),
		newSample("WorkerTable", protocol.Message{WorkerTable: table}),
		newSample("TableRequest", protocol.Message{TableRequest: &protocol.TableRequest{Round: Round, AcceptedHash: table.AcceptedHash, SliceIndices: []uint8{2}}}),
		newSample("Endorsement", protocol.Message{Endorsement: &protocol.Endorsement{Round: Round, Hash: hash, Signature: proposal.Signatures[0], Candidate: proposal.Candidate}}),
		newSample("Height", protocol.Message{Height: &protocol.HeightMessage{
			Height: 1, Consensus: &consensus.Message{Height: 1, Proposal: &consensus.Value{Data: codec.Marshal(proposal)}},
			Reference: &protocol.ProposalReference{CandidateHash: hash, Signatures: proposal.Signatures},
			Shares:    []byte("shares"), Signature: &chain.Blocks[0].Certificate[1].Signature,
		}}),
		newSample("RecoveryRequest", protocol.Message{RecoveryRequest: &protocol.RecoveryRequest{Nonce: [16]byte{10}}}),
		newSample("RecoveryReply", protocol.Message{RecoveryReply: &consensus.RecoveryReply{Nonce: [16]byte{10}, IsInitialized: true, Height: 1}}),
		newSample("Change", protocol.Message{Change: proposal.Change}),
		newSample("Block", protocol.Message{Block: chain.Blocks[0]}),
		newSample("BlockHeader", protocol.Message{BlockHeader: &ledger.Summary{Header: chain.Blocks[0].Header, Certificate: chain.Blocks[0].Certificate}}),
		newSample("EncryptedEntries", protocol.Message{EncryptedEntries: &protocol.EncryptedEntries{Round: Round, Entries: []byte("entries")}}),
		newSample("EntryKeys", protocol.Message{EntryKeys: &protocol.EntryKeys{Round: Round, Keys: []byte("keys")}}),
	}
}
