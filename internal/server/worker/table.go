package worker

import (
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// isRoundBeingSummed reports whether an aggregator can still use parts of the table of round number.
func (w *Worker) isRoundBeingSummed(number uint64) bool {
	configuration, now := w.identity.Configuration, w.options.Clock.Now()
	return number > w.schedule.GetExpiredRound(configuration, now) && number <= protocol.GetOpenRound(configuration, now)
}

// HandleTablePart is reduction.Node.HandlePart.
func (w *Worker) HandleTablePart(sender ledger.ServerID, part *protocol.WorkerTable) error {
	if w.identity == nil || !w.isRoundBeingSummed(part.Round) {
		return nil
	}
	return w.tables.HandlePart(sender, part, w.options.Clock.Now())
}

// HandleTableRequest is reduction.Node.HandleRequest.
func (w *Worker) HandleTableRequest(sender ledger.ServerID, request *protocol.TableRequest) (reducers []ledger.ServerID) {
	if w.identity == nil {
		return nil
	}
	return w.tables.HandleRequest(sender, request)
}
