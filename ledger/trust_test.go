package ledger_test

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// buildRotatedChain returns 9 blocks whose rounds are ten times their heights. Block 4 replaces
// every replica.
func buildRotatedChain() *ledgertest.Chain {
	chain, rotation := ledgertest.New(ledgertest.Options{}).NewChain(), new(ledger.Change)
	for groupIndex, group := range chain.Tip.Configuration.Groups {
		rotation.Groups[groupIndex] = group.Clone()
		for index, replica := range group.Replicas {
			rotation.Groups[groupIndex].Replicas[index], _ = chain.NewServer("new-" + replica.Name)
		}
	}
	changes := map[uint64]*ledger.Change{4: chain.SignChange(chain.Tip.Configuration, rotation)}
	for height := uint64(1); height <= 9; height++ {
		chain.CommitBlock(ledgertest.BuildBlock(chain.Tip, 10*height, ledgertest.NewEntries("saved", 1, 0), changes[height]))
	}
	return chain
}

func TestTrustedCheckpointAcceptsItsWholeChain(t *testing.T) {
	chain := buildRotatedChain()
	for _, trustedHeight := range []uint64{2, 4, 5, 7} {
		genesis, err := chain.Genesis.WithTrustedCheckpoint(chain.GetCheckpoint(trustedHeight))
		testutil.RequireSuccess(t, err)
		tip := genesis.Tip()
		for _, block := range chain.Blocks {
			expected := ledger.Certification{Sequence: tip.Configuration.Sequence, Hash: tip.Configuration.Hash(), TrustedHeight: trustedHeight}
			if expected.Sequence == 0 && trustedHeight >= 4 {
				expected.LastHeight = 4
			}
			tip, err = tip.Extend(block)
			receipt := chain.GetReceipt(block.Header.Height, 0)
			testutil.RequireSuccess(t, errors.Join(err, receipt.Verify(genesis)))
			testutil.RequireEqual(t, "certification", receipt.Checkpoint.GetCertification(genesis), expected)
		}
	}
}

func TestTrustedCheckpointRefusesRetiredKeys(t *testing.T) {
	chain := buildRotatedChain()
	retired := chain.Genesis.Configuration
	genesis, err := chain.Genesis.WithTrustedCheckpoint(chain.GetCheckpoint(7))
	testutil.RequireSuccess(t, err)
	for name, test := range map[string]struct {
		height, round uint64
		change        *ledger.Change
	}{
		"after the rotation":           {5, 50, nil},
		"after the checkpoint":         {1000, 10000, nil},
		"instead of the rotation":      {4, 40, nil},
		"dated after the rotation":     {2, 41, nil},
		"too few rounds for heights":   {2, 39, nil},
		"not the rotation's parent":    {3, 30, nil},
		"change that was never saved":  {2, 20, chain.SignChange(retired, &ledger.Change{Revoke: []string{"member-0"}})},
		"saved change at other height": {2, 20, chain.Blocks[3].Change},
	} {
		block := ledgertest.BuildBlock(chain.Tips[0], test.round, ledgertest.NewEntries("never saved", 1, 0), test.change)
		block.Header.Height = test.height
		block.Certificate = chain.CertifyDigest(retired, block.Header.Hash())
		receipt, err := ledger.NewReceipt(genesis.LedgerID(), nil, block, 0)
		testutil.RequireSuccess(t, err)
		testutil.RequireSuccess(t, receipt.Verify(chain.Genesis))
		if err := receipt.Verify(genesis); !errors.Is(err, ledger.ErrUntrusted) {
			t.Errorf("%s: error is %v, expected ErrUntrusted", name, err)
		}
	}
}
