package server

import (
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
)

// IsTrusted implements node.TrustReporter.
func (in *inbound) IsTrusted() bool { return in.requester.IsServer }

// GetPriority implements node.Prioritizer.
func (in *inbound) GetPriority() node.Priority {
	if in.session != nil && in.session.IsLatePartDue() {
		return node.PriorityUrgent
	}
	return node.PriorityNormal
}

// CanBlock implements node.Prioritizer.
func (in *inbound) CanBlock(kind node.Kind) bool { return !protocol.IsSharePart(kind) }
