package protocol

import "meridian.example/meridian/ledger"

// Resource is a part of a server that can be overloaded.
type Resource uint8

// The values of Resource.
const (
	ResourceNone Resource = iota
	ResourceLink
	ResourceProcessors
	ResourceDisk
	// ResourceCount is the number of values.
	ResourceCount = iota
)

// ResourceUse has the means of a few seconds.
type ResourceUse struct {
	// Throughput is that of the busiest network interface and direction.
	Throughput uint64 `json:"throughput_bytes_per_second"`
	CoreCount  uint32 `json:"core_count"`
	// BusyMillicores is the part of CoreCount that the server, the kernel, other processes and stalls take.
	BusyMillicores uint32 `json:"busy_millicores"`
	// StalledPercent is the share of the time in which the process could not run.
	StalledPercent uint8 `json:"stalled_percent"`
	// StolenPercent is the share of the machine's demand for processor time that its hypervisor withheld.
	StolenPercent uint8 `json:"stolen_percent"`
}

// ServerLoad is what a server reports about its resources, for elections, diagnoses and
// forecasts. No field depends on what members write.
type ServerLoad struct {
	_ struct{} `cbor:",toarray"`
	ResourceUse
	// LinkRate is declared or assumed, and 0 on loopback.
	LinkRate uint64 `json:"link_bytes_per_second"`
	// MemberCount members submit to the server, and OverdueCount of them do not keep up.
	MemberCount  uint32 `json:"member_count"`
	OverdueCount uint32 `json:"overdue_member_count"`
	// The server, if IsUpgradeStaged, and StagedMemberCount of its members have the executable of the next protocol.
	IsUpgradeStaged   bool   `json:"upgrade_staged"`
	StagedMemberCount uint32 `json:"staged_member_count"`
	// Gap was in force during the measurement.
	Gap ledger.Gap `json:"gap_half_rounds"`
	// SyncMilliseconds is the duration of the latest slow write to the disk, or 0.
	SyncMilliseconds uint32 `json:"slow_sync_milliseconds"`
	// Bottleneck is ResourceNone unless the server is overloaded.
	Bottleneck Resource `cbor:"bottleneck" json:"-"`
}
