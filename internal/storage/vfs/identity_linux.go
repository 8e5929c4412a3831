package vfs

import "golang.org/x/sys/unix"

// readBirthTime returns Unix nanoseconds, or 0 if the file system does not report them.
func readBirthTime(path string) int64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec)
}
