//go:build !linux

package vfs

// DiscardCache implements File.
func (osFile) DiscardCache() error { return nil }
