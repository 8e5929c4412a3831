//go:build linux

package wire

import (
	"meridian.example/meridian/internal/testutil"
)

// Environment variables that only the patched executable reads.
const (
	sourceAddressVariable = "WIRE_SOURCE_ADDRESS"
	plantedDelayVariable  = "WIRE_PLANTED_DELAY"
	sendLeadVariable      = "WIRE_SEND_LEAD"
	datagramVariable      = "WIRE_DATAGRAMS"
	sendPhaseVariable     = "WIRE_SEND_PHASE"
)

// repairMarker is the line in a node's log for each repair of a frame on datagrams.
const repairMarker = "wire test: datagram repair"

var wireEdits = []testutil.Edit{
	// Each member dials from its own loopback address, as it would from its own host.
	testutil.ReplaceSource("internal/transport/host.go", "tcp, err := dialer.DialContext(", "dialer.LocalAddr = &net.TCPAddr{IP: sourceAddress}\n$0"),
	// A member with datagramVariable takes every path for long, and any other takes none.
	testutil.ReplaceSource("internal/transport/carrier_member.go", "roundTrip < h.datagramRoundTrip", "!usesDatagrams"),
	testutil.AddSource("internal/transport/injected.go", `package transport; import ("net"; "os")
		var usesDatagrams = os.Getenv("`+datagramVariable+`") != ""
		var sourceAddress = net.ParseIP(os.Getenv("`+sourceAddressVariable+`"))`),

	// A repair can have the size of a whole part, so each one is logged.
	testutil.ReplaceSource("internal/transport/datagram/sender.go", "b.unsent, b.lost, needsRepair = ", `println("`+repairMarker+`"); $0`),

	// The planted leak delays a late part that carries an attempt. The phase moves the send window.
	testutil.ReplaceSource("internal/member/public/shares.go", "r.header.Height = ", "n.sender.sendTime += sendPhase\n$0"),
	testutil.ReplaceSource("internal/member/public/shares.go", "r.lateParts, err = r.prepared.Finish(", "if plantedDelay > 0 && count > 0 { n.sender.sendTime += plantedDelay }\n$0"),
	testutil.ReplaceSource("internal/member/public/send.go", ".Add(-lead)", ".Add(sendPhase-lead)"),
	// A minimum lead imitates a distant member.
	testutil.ReplaceSource("internal/member/public/lead.go", "lead: max(0, ", "lead: max(minSendLead, "),
	testutil.AddSource("internal/member/public/injected.go", `package public; import ("os"; "time")
		var plantedDelay, _ = time.ParseDuration(os.Getenv("`+plantedDelayVariable+`"))
		var minSendLead, _ = time.ParseDuration(os.Getenv("`+sendLeadVariable+`"))
		var sendPhase, _ = time.ParseDuration(os.Getenv("`+sendPhaseVariable+`"))`),
}
