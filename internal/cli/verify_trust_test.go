package cli

import (
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/ledger"
)

func TestVerifyWithTrustedCheckpoint(parent *testing.T) {
	t, fixture := newOperatorTest(parent), ledgertest.New(ledgertest.Options{})
	chain, withoutChange := fixture.NewChain(), fixture.NewChain()
	chain.AppendBlock(ledgertest.NewEntry("loaded"))
	chain.AppendChange(&ledger.Change{Revoke: []string{"member-0"}})
	chain.AppendBlock(ledgertest.NewEntry("discharged"))
	for range 4 {
		withoutChange.AppendBlock(ledgertest.NewEntry("never saved"))
	}
	for path, document := range map[string]any{
		"genesis.json": chain.Genesis, "checkpoint.json": chain.GetCheckpoint(3),
		"early.json": chain.GetReceipt(1, 0), "late.json": chain.GetReceipt(3, 0), "false.json": withoutChange.GetReceipt(4, 0),
	} {
		t.requireSuccess(config.SaveDocument(path, document))
	}
	const verify = "verify --genesis genesis.json --trusted-checkpoint checkpoint.json "
	t.expectText(t.runCommand("verify --genesis genesis.json false.json"), "configuration 0", "--trusted-checkpoint would show")
	t.expectFailure(verify+"false.json", "configuration 0 was replaced at height 2")
	t.expectFailure(verify+"--trusted-checkpoint= false.json", "is empty")
	t.expectText(t.runCommand(verify+"early.json"), "Time: 2026-01-01T00:00:00Z", "configuration 0", "in force until height 2")
	t.expectText(t.runCommand(verify+"late.json"), "configuration 1", "not replaced up to the trusted height 3")
	t.expectText(t.runCommand(verify+"late.json --json"), `"configuration":{"sequence":1,`, `"time":"2026-01-01T00:00:02Z"`)
}
