package ledger_test

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func requireEqualTips(t *testing.T, actual, expected ledger.Tip) {
	t.Helper()
	if actual.Configuration.Hash() == expected.Configuration.Hash() {
		actual.Configuration = expected.Configuration
	}
	if actual != expected {
		t.Fatalf("tip is %+v, expected %+v", actual, expected)
	}
}

func TestBlocksSummariesAndCheckpointsAgree(t *testing.T) {
	chain := buildChain()
	tip := chain.Genesis.Tip()
	for _, block := range chain.Blocks {
		next, err := tip.Extend(cloneBlock(t, block))
		testutil.RequireSuccess(t, err)
		for _, earlier := range []ledger.Tip{chain.Genesis.Tip(), tip} {
			skipped, err := earlier.SkipTo(chain.GetCheckpoint(block.Header.Height))
			testutil.RequireSuccess(t, err)
			requireEqualTips(t, skipped, next)
		}
		tip, err = chain.GetCheckpoint(block.Header.Height).Verify(chain.Genesis)
		testutil.RequireSuccess(t, err)
		requireEqualTips(t, tip, next)
	}
}

func TestExtendRefusesInvalidBlockDespiteCertificate(t *testing.T) {
	chain := buildChain()
	tip := chain.Tips[0]
	for expectedText, mutate := range map[string]func(*ledger.Block){
		"height 3":                    func(b *ledger.Block) { b.Header.Height++ },
		"has round 1":                 func(b *ledger.Block) { b.Header.Round = tip.Round },
		"previous_hash":               func(b *ledger.Block) { b.Header.PreviousHash[0]++ },
		"has configuration_hash":      func(b *ledger.Block) { b.Header.ConfigurationHash[0]++ },
		"has next_configuration_hash": func(b *ledger.Block) { b.Header.NextConfigurationHash[0]++ },
		"contradicts":                 func(b *ledger.Block) { b.Change, b.Header.ChangeHash = nil, ledger.Hash{} },
		"its change_hash":             func(b *ledger.Block) { b.Change = nil },
		"expected at most 80":         func(b *ledger.Block) { b.Header.EntryCount = 81 },
		"its entry_count":             func(b *ledger.Block) { b.Header.EntryCount-- },
		"its entries_root":            func(b *ledger.Block) { slices.Reverse(b.Entries) },
		"payload size":                func(b *ledger.Block) { b.Entries[0].Payload = make([]byte, 1025) },
		`operator of group "group-2"`: func(b *ledger.Block) { b.Change.Signatures[2][0]++; b.Header.ChangeHash = b.Change.Hash() },
	} {
		block := cloneBlock(t, chain.Blocks[1])
		mutate(block)
		block.Certificate = chain.CertifyDigest(tip.Configuration, block.Header.Hash())
		actual, err := tip.Extend(block)
		testutil.RequireErrorContains(t, err, expectedText)
		requireEqualTips(t, actual, tip)
	}
}

func TestSkipToRefusesAnInvalidCheckpoint(t *testing.T) {
	chain := buildChain()
	checkpoint := chain.GetCheckpoint(2)
	_, err := chain.Tips[1].SkipTo(chain.GetCheckpoint(1))
	testutil.RequireErrorContains(t, err, "expected more than 2")
	checkpoint.Transitions = nil
	_, err = chain.Tips[0].SkipTo(checkpoint)
	testutil.RequireErrorContains(t, err, "last transition")
	checkpoint = chain.GetCheckpoint(1)
	checkpoint.Header.EntriesRoot[0]++
	_, err = chain.Genesis.Tip().SkipTo(checkpoint)
	testutil.RequireErrorContains(t, err, "invalid signature")
}

func TestReplacedReplicaCannotCertify(t *testing.T) {
	chain := buildChain()
	block := chain.Blocks[2]
	block.Certificate = chain.CertifyDigest(chain.Genesis.Configuration, block.Header.Hash())
	_, err := chain.Tips[1].Extend(block)
	testutil.RequireErrorContains(t, err, `invalid signature of replica "replacement"`)
}

func TestCheckpointNeedsExactlyItsTransitions(t *testing.T) {
	chain := buildChain()
	first, second := chain.Blocks[1].StripEntries(), chain.Blocks[3].StripEntries()
	for index, test := range []struct {
		transitions  []*ledger.Block
		validHeights []uint64
	}{
		{nil, []uint64{1}},
		{[]*ledger.Block{first}, []uint64{2, 3}},
		{[]*ledger.Block{first, second}, []uint64{4, 5, 6}},
		{[]*ledger.Block{second}, nil},
		{[]*ledger.Block{second, first}, nil},
		{[]*ledger.Block{first, first}, nil},
		{[]*ledger.Block{first, nil}, nil},
		{[]*ledger.Block{chain.Blocks[1]}, nil},
		{[]*ledger.Block{chain.Blocks[0].StripEntries(), first}, nil},
	} {
		for height := uint64(1); height <= chain.Tip.Height; height++ {
			checkpoint := chain.GetCheckpoint(height)
			checkpoint.Transitions = test.transitions
			if _, err := checkpoint.Verify(chain.Genesis); (err == nil) != slices.Contains(test.validHeights, height) {
				t.Errorf("case %d at height %d: error is %v", index, height, err)
			}
		}
	}
}

func TestCertificateExistsExactlyForQuorums(t *testing.T) {
	c := ledgertest.New(ledgertest.Options{ReplicaCount: 5}).Genesis.Configuration.Clone()
	c.Groups[0].Replicas, c.Groups[1].Replicas = c.Groups[0].Replicas[:3], c.Groups[1].Replicas[:4]
	replicas := c.ListReplicas()
	for subset := range 1 << len(replicas) {
		signatures := map[ledger.ServerID]ledger.Signature{{Group: 0, Index: 3}: {1}} // not a replica
		var counts [ledger.GroupCount]int
		for index, id := range replicas {
			if subset>>index&1 == 1 {
				signatures[id] = ledger.Signature{1}
				counts[id.Group]++
			}
		}
		expected := counts[0] >= 2 && counts[1] >= 3 && counts[2] >= 3
		certificate, isComplete := ledger.NewCertificate(c, signatures)
		hasQuorum := c.HasQuorum(func(id ledger.ServerID) bool { return signatures[id][0] == 1 })
		if isComplete != expected || hasQuorum != expected {
			t.Fatalf("signer counts %v: NewCertificate is %t and HasQuorum %t, expected %t", counts, isComplete, hasQuorum, expected)
		}
		if isComplete { // The structure is checked before the placeholder signatures.
			testutil.RequireErrorContains(t, certificate.Verify(c, ledger.Hash{}), "invalid signature")
		}
	}
}

func TestCertificateMustBeCanonical(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{WorkerCount: 1})
	c, digest := fixture.Genesis.Configuration, ledger.Hash{1}
	valid := fixture.CertifyDigest(c, digest)
	testutil.RequireSuccess(t, valid.Verify(c, digest))
	for expectedText, indices := range map[string][]uint8{
		"1 signatures": {0}, "3 signatures": {0, 1, 2}, "twice": {0, 0}, "out of order": {1, 0}, "not a replica": {0, 3},
	} {
		certificate := slices.Clone(valid[:4])
		for _, index := range indices {
			id := ledger.ServerID{Group: 2, Index: index}
			certificate = append(certificate, ledger.ReplicaSignature{Replica: id, Signature: ledger.Sign(fixture.GetServerKey(id), digest)})
		}
		testutil.RequireErrorContains(t, certificate.Verify(c, digest), expectedText)
	}
}
