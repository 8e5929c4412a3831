package client

import (
	"time"

	"meridian.example/meridian/ledger"
)

// Status is the position of the node's verified copy of the ledger.
type Status struct {
	Height uint64      `json:"height"`
	Round  uint64      `json:"round"`
	Time   time.Time   `json:"time,omitzero"`
	Hash   ledger.Hash `json:"hash"`
	// IsCaughtUp is false if the ledger may have blocks above Height.
	IsCaughtUp bool `json:"is_caught_up"`
	// QueuedCount is the number of submissions and tombstones that are not yet saved. It is -1
	// for the metrics token, and in a stale read while the outbox is not open.
	QueuedCount int `json:"queued_count"`
	// FirstHeight is the lowest height that the node retains.
	FirstHeight uint64      `json:"first_height"`
	LedgerID    ledger.Hash `json:"ledger_id"`
	// Version is that of the node's program.
	Version string `json:"version"`
}

// Membership is the standing of the node's keys in the roster.
type Membership string

// The values of [Health.Membership].
const (
	MembershipActive  Membership = "active"
	MembershipPending Membership = "pending"
	MembershipRevoked Membership = "revoked"
	// MembershipKeyReplaced means that the node lacks its member's current key.
	MembershipKeyReplaced Membership = "key_replaced"
	MembershipUnknown     Membership = "unknown"
)

// Health describes the node's participation in rounds. A running node always reports it.
type Health struct {
	// Name is the name of the node's member.
	Name       string     `json:"name"`
	Membership Membership `json:"membership"`
	// Role is empty for a member on one machine.
	Role Role `json:"role,omitempty"`
	// Permissions are those of the request's token: "metrics", "post" and "read".
	Permissions []string `json:"permissions"`
	// Round is the current round by ledger time.
	Round uint64 `json:"round"`
	// Height is the highest verified height. The node may still be fetching earlier blocks.
	Height uint64 `json:"height"`
	// IsCaughtUp and Version are as in [Status].
	IsCaughtUp bool   `json:"is_caught_up"`
	Version    string `json:"version"`
	// BehindCause says why IsCaughtUp is false.
	BehindCause string `json:"behind_cause,omitempty"`
	// ParticipantCount is the size of the anonymity set of the latest block.
	ParticipantCount int           `json:"participant_count"`
	RosterSize       int           `json:"roster_size"`
	Groups           []GroupHealth `json:"groups"`
	Alarms           []Alarm       `json:"alarms"`
	// ClockOffsetSeconds is the correction that the node applies to its clock.
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
	// SendLeadSeconds is how long before a round's start a distant node sends.
	SendLeadSeconds float64 `json:"send_lead_seconds,omitempty"`
	// IsWritable is false until the node may send entries after a start.
	IsWritable bool `json:"is_writable"`
	// Traffic lists the most recent rounds, oldest first.
	Traffic []RoundTraffic `json:"traffic"`
	// SentRoundCount, UploadBytes and DownloadBytes are totals since the node started.
	SentRoundCount uint64 `json:"sent_round_count"`
	UploadBytes    uint64 `json:"upload_bytes"`
	DownloadBytes  uint64 `json:"download_bytes"`
}

// GroupHealth describes the node's connections to one server group.
type GroupHealth struct {
	Name        string `json:"name"`
	Worker      string `json:"worker"`
	IsConnected bool   `json:"is_connected"`
	HasStandby  bool   `json:"has_standby"`
	MissCount   int    `json:"miss_count"`
	// IsPausingRounds means that rounds are paused because this group has no quorum.
	IsPausingRounds bool `json:"is_pausing_rounds"`
	// ConnectionError is the cause of the latest failure to connect.
	ConnectionError string `json:"connection_error,omitempty"`
}

// Alarm is a condition that needs the attention of the node's operator.
type Alarm struct {
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// RoundTraffic is the node's network traffic in one round.
type RoundTraffic struct {
	Round         uint64 `json:"round"`
	UploadBytes   int    `json:"upload_bytes"`
	DownloadBytes int    `json:"download_bytes"`
	IsAccepted    bool   `json:"is_accepted"`
	// AbandonedPartCount is the number of groups whose connection the node left after it had sent
	// the early part of the round. The new connection gets that part again.
	AbandonedPartCount int `json:"abandoned_part_count,omitempty"`
	// StripeRequestCount is the number of standby connections that were asked for a part of the block.
	StripeRequestCount int `json:"stripe_request_count,omitempty"`
	// SavedEntryCount is the number of the member's own entries in the round's block. It
	// is 0 for a token without the permission "read".
	SavedEntryCount int `json:"saved_entry_count"`
}

// Role is the part of one of a member's several machines.
type Role string

// The values of Role.
const (
	// RoleLeader sends the member's entries. RoleFollower has a copy of its requests, and passes new ones on.
	RoleLeader   Role = "leader"
	RoleFollower Role = "follower"
	// RoleNone is that during a failover, and while the machine catches up or lacks a majority.
	RoleNone Role = "none"
)

// Probe is the body of a successful GET /healthz and GET /readyz.
type Probe struct {
	// Role is as in [Health].
	Role Role `json:"role,omitempty"`
}
