package daemon

// A replica's window of recent blocks, and the loops that keep its cold archive.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/storage/cold"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

const (
	// defaultWindowGigabytes is about four days of the brief's chain, so that members rarely need the archive.
	defaultWindowGigabytes = 100
	archivePollInterval    = time.Second
	scrubInterval          = time.Minute
	// fetchPollInterval limits a refill to half of a link of 1 Gbit/s.
	fetchPollInterval = 25 * time.Millisecond
	// maxFetchSize ends a fetch, whose blocks are not verified yet.
	maxFetchSize = 32 << 20
	fetchTimeout = 15 * time.Second
)

// prepareArchive returns the keeper of the archive in settings, and the options of the window that it permits to prune.
// The caller sets the keeper's Window.
func prepareArchive(settings *config.ServerSettings) (*cold.Keeper, store.Options, error) {
	keeper := new(cold.Keeper)
	window := store.Options{RetainBlocks: settings.RetainBlocks, GetPruneLimit: keeper.GetPruneLimit}
	if settings.RetainBlocks == 0 {
		window.SizeLimit.MaxSize = int64(cmp.Or(settings.RetainGigabytes, defaultWindowGigabytes)) * 1e9
	}
	if settings.ArchiveCredentialsFile != "" {
		if err := config.CheckSecretFile(settings.ArchiveCredentialsFile); err != nil {
			return nil, window, fmt.Errorf("archive_credentials_file: %w", err)
		}
	}
	if settings.Archive == "" {
		keeper.Bucket = cold.DirectoryBucket(filepath.Join(settings.DataDirectory, datadir.ColdName))
		return keeper, window, nil
	}
	var err error
	if keeper.Bucket, err = cold.OpenBucket(settings.Archive, settings.ArchiveCredentialsFile); err != nil {
		return nil, window, fmt.Errorf("archive: %w", err)
	}
	return keeper, window, nil
}

// createDefaultArchive runs once data_dir is known to be the replica's.
func createDefaultArchive(settings *config.ServerSettings) error {
	if settings.Archive != "" {
		return nil
	}
	if err := os.Mkdir(filepath.Join(settings.DataDirectory, datadir.ColdName), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// newBlockFetch returns a cold.Keeper's Fetch. It has its own connection, so it never delays the replica's catch-up.
// It asks one replica for the whole rest of an object, because each may have to load that from its own archive.
func newBlockFetch(node *server.Server, options server.Options) func(context.Context, uint64) ([][]byte, error) {
	return func(ctx context.Context, height uint64) (blocks [][]byte, _ error) {
		responses := make(chan [][]byte, 1)
		fetcher := catchup.NewFetcher(catchup.FetcherOptions{
			Host: options.Host, Logger: options.Logger, Keys: options.Keyring.SigningKeys, BootstrapAddresses: options.BootstrapAddresses, Seed: rand.Uint64(),
			Apply: func(response *protocol.BlockResponse) error {
				if len(response.Blocks) > 0 && len(responses) == 0 {
					responses <- response.Blocks
				}
				return nil
			},
		})
		defer fetcher.Close()
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		ticker := time.NewTicker(fetchPollInterval)
		defer ticker.Stop()
		for endHeight, size := (cold.GetObjectIndex(height)+1)*cold.ObjectSpan+1, 0; height < endHeight && size < maxFetchSize; {
			fetcher.Poll(node.GetStatus().Tip.Configuration, &protocol.BlockRequest{FromHeight: height, MaxCount: endHeight - height})
			select {
			case <-ctx.Done():
				return blocks, ctx.Err()
			case <-ticker.C:
			}
			if len(responses) == 0 {
				continue
			}
			for _, encoded := range <-responses {
				// Two replicas can answer one request.
				if block := new(ledger.Block); block.UnmarshalBinaryNoCopy(encoded) == nil && block.Header.Height == height {
					blocks, height, size = append(blocks, encoded), height+1, size+len(encoded)
				}
			}
		}
		return blocks, nil
	}
}

// startArchiveLoops turns every failure into an alarm. It stops pruning, and never rounds.
func startArchiveLoops(ctx context.Context, tasks *errgroup.Group, keeper *cold.Keeper, node *server.Server, options server.Options) {
	keeper.Fetch = newBlockFetch(node, options)
	recorder := node.Recorder()
	recorder.Registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "meridian_window_first_height", Help: "The lowest height in data_dir/ledger."},
			func() float64 { return float64(keeper.Window.FirstHeight()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "meridian_archive_missing_objects", Help: "Objects of the cold archive that are damaged, missing or not listed yet."},
			func() float64 { return float64(keeper.CountMissingObjects()) }))
	startLoop := func(idleDelay time.Duration, consequence string, step func(context.Context) (bool, error)) {
		tasks.Go(func() error {
			return runTicks(ctx, nil, func() (time.Duration, error) {
				hasWorked, err := step(ctx)
				if err != nil && ctx.Err() == nil {
					recorder.RaiseAlarm(telemetry.AlarmColdArchive, telemetry.UnknownGroup, fmt.Sprintf("%s: %v", consequence, err))
				} else if hasWorked {
					return 0, nil
				}
				return idleDelay, nil
			})
		})
	}
	startLoop(archivePollInterval, "no block is pruned until the cold archive works", keeper.ArchiveNext)
	startLoop(archivePollInterval, "the cold archive is incomplete", keeper.RepairNext)
	startLoop(scrubInterval, "the cold archive has failed a check", func(ctx context.Context) (bool, error) { return false, keeper.ScrubSample(ctx) })
}
