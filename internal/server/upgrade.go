package server

import (
	"meridian.example/meridian/internal/version"
	"meridian.example/meridian/ledger"
)

// isProtocolRetired reports whether the blocks after tip belong to a later protocol. The server then
// signs no more, and still delivers the blocks up to tip.
func isProtocolRetired(tip ledger.Tip) bool { return tip.Configuration.Protocol > version.Protocol }

// SetUpgradeStaged sets protocol.ServerLoad.IsUpgradeStaged. It never blocks.
func (s *Server) SetUpgradeStaged(isStaged bool) { s.isUpgradeStaged.Store(isStaged) }
