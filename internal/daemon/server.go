package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/httpserver"
	"meridian.example/meridian/internal/meter"
	"meridian.example/meridian/internal/server"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/storage/cold"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/internal/upgrade"
	"meridian.example/meridian/internal/version"
	"meridian.example/meridian/ledger"
)

const (
	// stopTimeout bounds the wait for the end of the round after a stop signal.
	stopTimeout = 5 * time.Second
	// stopPollInterval is also the time that the last frames get to leave.
	stopPollInterval = 10 * time.Millisecond
)

// useStorage opens a replica's data directory for the duration of action.
func useStorage(dataDirectory string, genesis *ledger.Genesis, keyring *config.Keyring, window store.Options, action func(*replica.Storage) error) error {
	directory, err := datadir.Open(dataDirectory, newOwner(datadir.RoleReplica, genesis, keyring))
	if err != nil {
		return err
	}
	storage, err := replica.OpenStorageWithWindow(directory, genesis, window)
	if err != nil {
		return errors.Join(fmt.Errorf("open data directory %s: %w", dataDirectory, err), directory.Close())
	}
	return errors.Join(action(storage), storage.Close(), directory.Close())
}

// InitializeReplica creates the data directory of a replica that has never run. A
// replica treats any other empty directory as a lost disk.
func InitializeReplica(settings *config.ServerSettings, genesis *ledger.Genesis) error {
	keyring, err := config.LoadKeyring(settings.KeyFiles...)
	if err != nil {
		return err
	}
	return useStorage(settings.DataDirectory, genesis, keyring, store.Options{}, (*replica.Storage).Initialize)
}

// StoppedReplica has the files of a replica that does not run.
type StoppedReplica struct {
	Genesis *ledger.Genesis
	Keyring *config.Keyring
	Storage *replica.Storage
}

// UseStoppedReplica opens a replica's files for the duration of action.
func UseStoppedReplica(settings *config.ServerSettings, action func(StoppedReplica) error) error {
	if settings.DataDirectory == "" {
		return errors.New("the settings have no data_dir: use those of a replica")
	}
	genesis, genesisErr := config.LoadTrustedGenesis(settings.Genesis, settings.TrustedCheckpoint, settings.Successions...)
	keyring, keyringErr := config.LoadKeyring(settings.KeyFiles...)
	_, window, windowErr := prepareArchive(settings)
	if err := errors.Join(genesisErr, keyringErr, windowErr); err != nil {
		return err
	}
	return useStorage(settings.DataDirectory, genesis, keyring, window, func(storage *replica.Storage) error {
		return action(StoppedReplica{genesis, keyring, storage})
	})
}

// RunServer runs a replica or a stand-alone worker until ctx ends or it fails.
func RunServer(ctx context.Context, settings *config.ServerSettings) error {
	return RunObservedServer(ctx, settings, nil)
}

// RunObservedServer is [RunServer], and passes the end of every stage to observer unless that is nil.
func RunObservedServer(ctx context.Context, settings *config.ServerSettings, observer telemetry.StageObserver) (err error) {
	if err := upgrade.CheckDataDirectory(settings.DataDirectory); err != nil {
		return err
	}
	logger, stopLogger, err := startLogger(settings.LogLevel)
	if err != nil {
		return err
	}
	defer stopLogger()
	options := server.Options{Logger: logger, Random: rand.Reader, BootstrapAddresses: settings.BootstrapAddresses}
	options.FanoutRate, options.IsRateAssumed = settings.GetFanoutRate(), settings.FanoutMbitPerSecond == 0
	options.Genesis, err = config.LoadTrustedGenesis(settings.Genesis, settings.TrustedCheckpoint, settings.Successions...)
	if err != nil {
		return err
	}
	options.Keyring, err = config.LoadKeyring(settings.KeyFiles...)
	if err != nil {
		return err
	}
	if err := disableCoreDumps(); err != nil {
		return err
	}
	if settings.DataDirectory == "" {
		return serve(ctx, settings, options, nil, observer)
	}
	keeper, window, err := prepareArchive(settings)
	if err != nil {
		return err
	}
	return useStorage(settings.DataDirectory, options.Genesis, options.Keyring, window, func(storage *replica.Storage) error {
		if err := createDefaultArchive(settings); err != nil {
			return err
		}
		keeper.Window, options.Storage, options.Archive = storage.Blocks, storage, cold.NewReader(ctx, keeper)
		return serve(ctx, settings, options, keeper, observer)
	})
}

func serve(ctx context.Context, settings *config.ServerSettings, options server.Options, keeper *cold.Keeper, observer telemetry.StageObserver) error {
	// GOMAXPROCS follows the affinity mask and the processor quota until ReserveProcessors raises it.
	resourceMeter := meter.New(runtime.GOMAXPROCS(0))
	transport.ReserveProcessors()
	gcPolicy{maxSmallServerHeapSize, smallServerHeapGCPercent}.adaptGCPercent(0)
	options.GetBusyDuration, options.MeasureResources = transport.GetBusyDuration, resourceMeter.Measure
	host := transport.NewHost()
	defer host.Close()
	stripeRequests := make(chan struct{}, 1)
	options.Host, options.RequestStripes = host, func() {
		select {
		case stripeRequests <- struct{}{}:
		default:
		}
	}
	node, err := server.New(options)
	if err != nil {
		return err
	}
	defer node.Close()
	options.Logger, node.Recorder().StageObserver = node.Recorder().Logger, observer
	listener, err := transport.Listen(settings.ListenAddress, node)
	if err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	defer listener.Close()
	if listener.DatagramError != nil {
		options.Logger.Warn("distant members must use TCP, which is slower", "cause", listener.DatagramError)
	}

	runContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		finishRound(node)
		stop()
	})()
	tasks, ctx := errgroup.WithContext(runContext)
	if settings.AdminAddress != "" {
		adminListener, err := net.Listen("tcp", settings.AdminAddress)
		if err != nil {
			return fmt.Errorf("admin_address: %w", err)
		}
		admin.RegisterListenerMetrics(node.Recorder().Registry, listener)
		endpoint := admin.NewEndpoint(node, options)
		tasks.Go(func() error { return httpserver.Serve(ctx, adminListener, endpoint) })
	}
	options.Logger.Info("server started", "listen_address", settings.ListenAddress, "ledger_id", options.Genesis.LedgerID(),
		"trusted_height", options.Genesis.GetTrustedHeight(), "version", version.Get())
	tasks.Go(func() error { return logVersionMismatches(ctx, listener.GetStatistics, options.Logger) })
	tasks.Go(func() error { return logReplacedKeys(ctx, options.Keyring, settings.KeyFiles, options.Logger) })
	tasks.Go(func() error { return runTicks(ctx, nil, node.Tick) })
	tasks.Go(func() error { return watchServerUpgrade(ctx, settings, options, node, host) })
	if keeper != nil {
		startArchiveLoops(ctx, tasks, keeper, node, options)
	}
	tasks.Go(func() error {
		return runTicks(ctx, nil, func() (time.Duration, error) { return resourceMeter.DetectStall(), nil })
	})
	tasks.Go(func() error {
		return runTicks(ctx, stripeRequests, func() (time.Duration, error) { return node.SendStripes(), nil })
	})
	tasks.Go(func() error {
		syncBlocks := func() error { return nil }
		if options.Storage != nil {
			syncBlocks = options.Storage.Blocks.Sync
		}
		eraseRetiredKeys(ctx, settings.KeyFiles, func() ledger.Tip { return node.GetStatus().Tip }, node.ListPastGroups, syncBlocks, options.Logger)
		return nil
	})
	return tasks.Wait()
}

// finishRound returns once node can be closed without voiding a round.
func finishRound(node *server.Server) {
	node.BeginStop()
	deadline := time.Now().Add(stopTimeout)
	for isReady := true; isReady && time.Now().Before(deadline); time.Sleep(stopPollInterval) {
		isReady = node.GetStatus().IsReady
	}
}
