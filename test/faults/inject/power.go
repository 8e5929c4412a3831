//go:build linux

package inject

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// PowerLossVariable with any value makes a node keep the copies that DropUnsyncedWrites needs.
const PowerLossVariable = "FAULT_POWER_LOSS"

// getCopyPath names the copy by the inode of path, so that it follows a renamed file.
func getCopyPath(controlFile, path string) (string, error) {
	var status syscall.Stat_t
	err := syscall.Stat(path, &status)
	return fmt.Sprintf("%s.%d", controlFile, status.Ino), err
}

// CopySyncedFile keeps the contents of an outbox file that is about to be synced.
func CopySyncedFile(file *os.File) error {
	if os.Getenv(PowerLossVariable) == "" || filepath.Base(filepath.Dir(file.Name())) != "outbox" {
		return nil
	}
	path := fmt.Sprint("/proc/self/fd/", file.Fd())
	data, readErr := os.ReadFile(path)
	copyPath, err := getCopyPath(os.Getenv(ControlFileVariable), path)
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(copyPath+".tmp", data, 0o600), os.Rename(copyPath+".tmp", copyPath))
}

// DropUnsyncedWrites restores the contents that the outbox file at path had at its last
// fsync. The node with controlFile must be stopped.
func DropUnsyncedWrites(controlFile, path string) error {
	copyPath, statErr := getCopyPath(controlFile, path)
	data, err := os.ReadFile(copyPath)
	if err := errors.Join(statErr, err); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}
