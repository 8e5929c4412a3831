//go:build !linux

package vfs

// DiscardCache implements File.
func (osFile) DiscardCache() error { return nil }

func (f osFile) syncData() error { return f.File.Sync() }
