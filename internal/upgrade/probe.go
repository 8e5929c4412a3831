package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os/exec"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/internal/version"
	"meridian.example/meridian/ledger"
)

// A node that has missed the change cannot fetch it, because the servers have switched. Their
// refusals are not authenticated, so it lets the staged executable fetch and verify the change.

// ProbeCommandName is the subcommand that must call Probe with its standard input.
const ProbeCommandName = "probe-protocol"

const probePollInterval = 50 * time.Millisecond

// probeInput is what one version passes to the next.
type probeInput struct {
	Tip                ledger.Tip      `json:"tip"`
	KeyFile            json.RawMessage `json:"key_file"`
	BootstrapAddresses []string        `json:"bootstrap_addresses"`
}

// runProbe returns nil if the executable at path finds that its protocol is in force.
func runProbe(ctx context.Context, path string, node *Node) error {
	keyFile, err := node.Keyring.EncodeKeyFile()
	if err != nil {
		return err
	}
	input, err := json.Marshal(probeInput{node.GetTip(), keyFile, node.BootstrapAddresses})
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, path, ProbeCommandName)
	command.Stdin = bytes.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", path, ProbeCommandName, err, bytes.TrimSpace(output))
	}
	return nil
}

// Probe follows the chain from the tip in input. It returns nil once a certified change names this
// executable's protocol, and an error when ctx ends. It writes no file.
func Probe(ctx context.Context, input io.Reader) error {
	var decoded probeInput
	if err := json.NewDecoder(input).Decode(&decoded); err != nil {
		return fmt.Errorf("decode standard input: %w", err)
	}
	keyring, err := config.DecodeKeyFile(decoded.KeyFile)
	if err != nil {
		return err
	}
	if decoded.Tip.Configuration == nil || len(keyring.SigningKeys) == 0 {
		return errors.New("standard input has no configuration or no signing key")
	}
	var tip atomic.Pointer[ledger.Tip]
	tip.Store(&decoded.Tip)
	storeTip := func(next ledger.Tip, err error) error {
		if err == nil {
			tip.Store(&next)
		}
		return err
	}
	host := transport.NewHost()
	defer host.Close()
	fetcher := catchup.NewFetcher(catchup.FetcherOptions{
		Host: host, Logger: slog.New(slog.DiscardHandler), Keys: keyring.SigningKeys, BootstrapAddresses: decoded.BootstrapAddresses,
		Seed: rand.Uint64(), //nolint:gosec // It only spreads nodes over the replicas.
		Apply: func(response *protocol.BlockResponse) error {
			if response.Checkpoint != nil {
				return storeTip(tip.Load().SkipTo(response.Checkpoint))
			}
			return response.ForEachBlock(func(block *ledger.Block) error { return storeTip(tip.Load().Extend(block)) })
		},
	})
	for current := tip.Load(); current.Configuration.Protocol < version.Protocol; current = tip.Load() {
		fetcher.Poll(current.Configuration, &protocol.BlockRequest{FromHeight: current.Height + 1, AllowsCheckpoint: true})
		select {
		case <-ctx.Done():
			return fmt.Errorf("no change up to height %d names protocol %d [%s]: %w", current.Height, version.Protocol, fetcher.GetFailure(), ctx.Err())
		case <-time.After(probePollInterval):
		}
	}
	return nil
}
