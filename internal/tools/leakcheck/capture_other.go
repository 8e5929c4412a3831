//go:build !linux

package leakcheck

func openPacketSource(int, []uint16) (packetSource, error) { return nil, ErrCaptureUnavailable }
