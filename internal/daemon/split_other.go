//go:build !linux

package daemon

import (
	"context"
	"errors"
	"fmt"
)

// startProcesses runs both halves in the calling process. This system has no memory that a child
// can share without a file, to which the attempts would be written.
func (s *memberSetup) startProcesses() (*Member, error) {
	listener, err := s.listenOnAPIAddress(context.Background(), listenTimeout)
	if err != nil {
		return nil, err
	}
	m, err := startSingleProcess(s.options)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	s.startAPI(m, listener)
	return m, nil
}

// RunPrivateProcess fails, because a member has a private process only on Linux.
func RunPrivateProcess(context.Context) error {
	return fmt.Errorf("private process: %w", errors.ErrUnsupported)
}
