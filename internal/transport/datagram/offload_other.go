//go:build !linux

package datagram

import "net"

const controlSize = 0

func setOffload(*net.UDPConn, bool) bool { return false }
func isOffloadError(error) bool          { return false }
func parseSegmentSize([]byte) int        { return 0 }
