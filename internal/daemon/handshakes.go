package daemon

import (
	"context"
	"log/slog"
	"time"

	"meridian.example/meridian/internal/transport"
)

// logVersionMismatches warns at most once a minute that peers with another protocol
// version are refused, until ctx ends.
func logVersionMismatches(ctx context.Context, getStatistics func() transport.Statistics, logger *slog.Logger) error {
	var loggedCount uint64
	return runTicks(ctx, nil, func() (time.Duration, error) {
		statistics := getStatistics()
		if statistics.VersionMismatchCount == loggedCount {
			return time.Second, nil
		}
		logger.Warn("refused peers with another protocol version", "connection_count", statistics.VersionMismatchCount-loggedCount,
			"latest_handshake_failure", statistics.HandshakeFailure)
		loggedCount = statistics.VersionMismatchCount
		return time.Minute, nil
	})
}
