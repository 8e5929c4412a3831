//go:build !linux

package transport

// isInputEmpty is an optimization that only Linux has. The read decides instead.
func isInputEmpty(int) bool { return false }
