package server

// IsTrusted implements node.TrustReporter.
func (in *inbound) IsTrusted() bool { return in.requester.IsServer }
