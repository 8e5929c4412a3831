package config

import (
	"fmt"
	"os"
)

// CheckSecretFile refuses a key or token file that every user can read or write. Access
// by the file's group is allowed, so that a service such as Prometheus can share a token.
func CheckSecretFile(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode(); mode.IsRegular() && mode&0o006 != 0 {
		return fmt.Errorf("secret file %s has mode %04o, which gives every user access: run `chmod o-rw` on it, and replace the secret if it may have been read",
			path, mode.Perm())
	}
	return nil
}
