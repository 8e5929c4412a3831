// Package upgrade replaces a running node by the executable of the next protocol version, once a
// certified change names that version. No executable speaks two protocols.
//
// Two versions rely on three conventions, which therefore never change: the name of the staged
// executable, the commands that staged.go and probe.go run, and the marker in the data directory.
package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/version"
)

// NextProtocol is the only version to which this executable can switch.
const NextProtocol = version.Protocol + 1

// versionTimeout bounds the run in which a staged executable names its protocol.
const versionTimeout = 30 * time.Second

// getStagedPath returns the path of the next protocol's executable, beside the running one.
func getStagedPath() (string, error) {
	path, err := os.Executable()
	return filepath.Join(filepath.Dir(path), fmt.Sprint("meridian-protocol-", NextProtocol)), err
}

// checkExecutable returns nil if path runs on this machine and speaks NextProtocol.
func checkExecutable(ctx context.Context, path string) error {
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, path, "version", "--json").Output()
	if err != nil {
		return fmt.Errorf("run %s: %w", path, err)
	}
	var report struct {
		Protocol uint32 `json:"protocol"`
	}
	if err := json.Unmarshal(output, &report); err != nil {
		return fmt.Errorf("decode the version of %s: %w", path, err)
	}
	if report.Protocol != NextProtocol {
		return fmt.Errorf("%s speaks protocol %d, expected %d", path, report.Protocol, NextProtocol)
	}
	return nil
}

// getMarkerPath returns the file that tells this executable that its successor has used dataDirectory.
func getMarkerPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, fmt.Sprint(datadir.ProtocolPrefix, NextProtocol))
}

func writeMarker(dataDirectory string) error {
	if dataDirectory == "" {
		return nil
	}
	return vfs.WriteFileAtomically(getMarkerPath(dataDirectory), nil, 0o600)
}

// Due is the error with which a node ends in order to switch.
type Due struct {
	// waitForMarker returns once the data directory has its marker.
	waitForMarker func() error
}

func (*Due) Error() string { return fmt.Sprint("the ledger has switched to protocol ", NextProtocol) }

// CheckDataDirectory returns a *Due if the node has switched before. It precedes any other use of the
// directory, whose formats may be newer than this executable. A node without a directory passes "".
func CheckDataDirectory(path string) error {
	if _, err := os.Lstat(getMarkerPath(path)); path == "" || err != nil {
		return nil //nolint:nilerr // The node reports a directory that it cannot read.
	}
	return &Due{waitForMarker: func() error { return nil }}
}

// Execute replaces the process by the staged executable, with the same ID, arguments and environment.
// It returns only after a failure.
func (d *Due) Execute() error {
	path, pathErr := getStagedPath()
	if err := errors.Join(pathErr, d.waitForMarker(), closeDescriptorsOnExec()); err != nil {
		return fmt.Errorf("%w: %w", d, err)
	}
	err := syscall.Exec(path, append([]string{path}, os.Args[1:]...), os.Environ()) //nolint:gosec // The path is beside the running executable.
	return fmt.Errorf("%w: install its release, or stage it again: %w", d, &fs.PathError{Op: "execute", Path: path, Err: err})
}

// closeDescriptorsOnExec covers the locks and sockets that a member keeps open for its private process.
func closeDescriptorsOnExec() error {
	entries, err := os.ReadDir("/dev/fd")
	for _, entry := range entries {
		if descriptor, _ := strconv.Atoi(entry.Name()); descriptor > syscall.Stderr {
			syscall.CloseOnExec(descriptor)
		}
	}
	return err
}
