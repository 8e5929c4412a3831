//go:build !linux

package vfs

func readBirthTime(string) int64 { return 0 }
