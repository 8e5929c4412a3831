package public

// CanSendAttempts reports whether the current round is in the attempt window, so that the member's
// shares may carry attempts. It depends only on the chain and the clock.
func (n *Node) CanSendAttempts() bool {
	view := n.options.Mailbox.GetView()
	if view.Tip.Configuration == nil {
		return false
	}
	round := view.Tip.Configuration.RoundAt(n.clock.Now())
	return round+maxRewindRounds >= view.Tip.Round && view.IsInAttemptWindow(round)
}
