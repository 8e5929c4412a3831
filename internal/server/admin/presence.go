package admin

// Presence is the response of GET /v1/presence. A member sends in every round whether or
// not it writes, so this shows nothing about its entries.
type Presence struct {
	Round                 uint64 `json:"round"`
	ConfigurationSequence uint64 `json:"configuration_sequence"`
	// Absent names the active members that did not take part in Round.
	Absent []string `json:"absent"`
	// ConnectedPending names the pending members that are connected.
	ConnectedPending []string `json:"connected_pending"`
}
