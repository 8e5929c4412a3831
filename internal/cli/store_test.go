package cli

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

func TestStoreCommands(parent *testing.T) {
	t := newOperatorTest(parent)
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	t.requireSuccess(config.SaveGenesis("own.json", chain.Genesis))
	t.requireSuccess(config.SaveGenesis("other.json", ledgertest.New(ledgertest.Options{Seed: 1}).Genesis))
	t.requireSuccess(config.SaveSettings("server.toml", config.ServerSettings{
		Genesis: "own.json", KeyFiles: []string{"server.key"}, DataDirectory: "data", ListenAddress: "127.0.0.1:7400",
	}))
	t.expectFailure("store check --genesis own.json .", "not a data directory")
	t.runCommand("key generate replica server.key --name replica --group east --address 127.0.0.1:7400")
	t.runCommand("store init --config server.toml")
	t.expectFailure("store init --config server.toml", "already initialized")

	directory, err := vfs.OpenDirectory("data/ledger")
	t.requireSuccess(err)
	blocks, err := store.Open(directory, store.Options{Genesis: chain.Genesis})
	t.requireSuccess(err)
	block := chain.AppendBlock(ledgertest.NewEntries("entry", 3, 100)...)
	t.requireSuccess(errors.Join(blocks.Append(block, chain.Tip), blocks.Close(), directory.Close()))

	t.expectText(t.runCommand("store check --genesis own.json data"), "3 entries", "Consensus state", chain.Tip.Hash.String())
	t.expectFailure("store backup --genesis other.json data backup", "another ledger")
	t.runCommand("store backup --genesis own.json data base")
	t.runCommand("store backup --genesis own.json --base base data backup")
	t.expectFailure("store restore --genesis own.json backup data", "not empty")
	t.expectText(t.runCommand("store restore --json --genesis own.json backup restored"), `"entry_count":3`, `"has_consensus_state":false`)

	t.writeFile("data/consensus", "damaged")
	_, err = t.executeCommand("store check --genesis own.json data")
	if exit, isExitError := errors.AsType[*exitError](err); !isExitError || exit.code != exitCodeDamagedStore {
		t.Fatalf("error is %v, expected exit code %d", err, exitCodeDamagedStore)
	}
}
