package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

const sampleInterval = 500 * time.Millisecond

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
	file, err := os.CreateTemp(options.ResultDirectory, name+"-*"+sampleFileSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return daemon.RunServer(ctx, settings) })
	tasks.Go(func() error { return recordUsage(ctx, name, json.NewEncoder(file)) })
	return tasks.Wait()
}

func recordUsage(ctx context.Context, name string, encoder *json.Encoder) error {
	if err := encoder.Encode(serverUsage{Version: formatVersion, Name: name, Kernel: dpf.KernelName()}); err != nil {
		return err
	}
	for {
		if err := encoder.Encode(sampleUsage()); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return encoder.Encode(sampleUsage())
		case <-time.After(sampleInterval):
		}
	}
}
