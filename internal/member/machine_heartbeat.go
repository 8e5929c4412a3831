package member

// A machine whose probes return errors is replaced as the leader. Observers see that, so it does not follow the
// failures of requests, which would show their times. A probe that hangs only ends the sessions with the other machines.

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"meridian.example/meridian/internal/member/machines"
	"meridian.example/meridian/internal/storage/vfs"
)

const probeFileName = "probe" + vfs.TemporarySuffix

// probeDisk writes and syncs one byte. A full disk passes, since a large outbox can cause that.
func probeDisk(directory vfs.FS) error {
	file, err := directory.OpenOrCreate(probeFileName)
	if err == nil {
		if _, err = file.WriteAt([]byte{0}, 0); err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil
	}
	return err
}

// RunHeartbeat works until ctx ends. It starts before OpenPrivateHalf, whose duration depends on the outbox.
func (s *Machines) RunHeartbeat(ctx context.Context) {
	ticker := time.NewTicker(machines.HeartbeatInterval)
	defer ticker.Stop()
	for {
		err := probeDisk(s.member.options.Directory)
		if err == nil && s.member.Writer() == nil {
			err = s.member.GetFailure(AlarmOutbox)
		}
		s.options.Queues.Probes.RecordResult(err)
		if s.probeErr.Store(&err); err == nil {
			s.options.Queues.Heartbeat.Send()
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (s *Machines) hasFailed() bool {
	node := s.node.Load()
	return node != nil && node.HasFailed()
}

func (s *Machines) describeProbeFailure() error {
	cause := errors.New("a write does not end")
	if err := s.probeErr.Load(); err != nil && *err != nil {
		cause = *err
	}
	return fmt.Errorf("this machine has left the others until it can write to its data_dir: %w", cause)
}
