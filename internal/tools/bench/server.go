package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/tools/bench/timeline"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// ServerOptions configures RunServer.
type ServerOptions struct {
	ID ledger.ServerID
	// DataDirectory receives a subdirectory for the server. An existing one resumes.
	DataDirectory   string
	ResultDirectory string
	// AdminAddress, if not empty, is the loopback address of the metrics endpoint.
	AdminAddress string
	// HasLostDisk must be set if the server ran before and its subdirectory is gone.
	HasLostDisk bool
	// FanoutMbitPerSecond is as in config.ServerSettings.
	FanoutMbitPerSecond uint32
}

// RunServer runs a production server until ctx ends, and appends samples of its
// resource use to a new file in ResultDirectory.
func RunServer(ctx context.Context, setup *Setup, options ServerOptions) error {
	name := setup.GetServerName(options.ID)
	directory, err := filepath.Abs(filepath.Join(options.DataDirectory, name))
	if err != nil {
		return err
	}
	files := devnet.GetNodeFiles(directory)
	if err := setup.PrepareServer(options.ID, files, !options.HasLostDisk); err != nil {
		return err
	}
	settings, err := config.LoadServerSettings(files.SettingsFile)
	if err != nil {
		return err
	}
	settings.AdminAddress = cmp.Or(options.AdminAddress, settings.AdminAddress)
	settings.FanoutMbitPerSecond = options.FanoutMbitPerSecond
	if err := os.MkdirAll(options.ResultDirectory, 0o700); err != nil {
		return err
	}
	pattern := name + "-*" + sampleFileSuffix
	earlierFiles, err := fs.Glob(os.DirFS(options.ResultDirectory), pattern)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(options.ResultDirectory, pattern)
	if err != nil {
		return err
	}
	defer file.Close()
	header := serverUsage{formatVersion, dpf.KernelName(), timeline.Trace{Name: name, Hardware: timeline.DescribeHardware()}}
	header.Hardware.LinkRate = settings.GetFanoutRate()
	// A restart is part of a fault, which the measurement must not prolong.
	if len(earlierFiles) == 0 {
		if err := header.Hardware.MeasureSpeeds(directory); err != nil {
			return err
		}
	}
	encoder, recorder := json.NewEncoder(file), timeline.NewRecorder(setup.Genesis.Configuration)
	if err := encoder.Encode(header); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return daemon.RunObservedServer(ctx, settings, recorder.ObserveStage) })
	tasks.Go(func() error {
		return recorder.Run(ctx, func(sample timeline.Sample) error { return encoder.Encode(sample) })
	})
	return tasks.Wait()
}
