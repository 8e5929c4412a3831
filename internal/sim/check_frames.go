package sim

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// heartbeatPrefix is the map header and key that every encoded heartbeat starts with.
var heartbeatPrefix = codec.Marshal(&protocol.Message{Heartbeat: &protocol.Heartbeat{}})[:2]

// omittedJSON matches the empty fields and binary values that the log leaves out.
var omittedJSON = regexp.MustCompile(`"\w+":(null|false),?|"[^"]{40,}"|"`)

// observeFrame checks a frame that the owner of c sends, whether or not it arrives.
func (s *simulation) observeFrame(c *socket, kind node.Kind, body []byte) {
	sender := c.owner.machine
	s.recordTrace(sender, []byte{byte(c.remote.index), byte(kind)}, body)
	if kind != protocol.KindServerMessage && s.options.LogsFrames {
		s.logf("%s > %s: kind %d, %d bytes", sender.name, c.remote.name, kind, len(body))
	}
	switch kind {
	case protocol.KindSubmission:
		s.rounds.checkSubmission(c.owner, c.remote.group, body)
	case protocol.KindSummary:
		s.checkPaddedSize(sender, len(body)-protocol.ReportSize, protocol.GetSummaryBodySize)
	case protocol.KindKeys:
		s.checkPaddedSize(sender, len(body), protocol.GetKeysBodySize)
		s.countEventIf(len(must.Get(protocol.UnpadBody(body))) > 0, "fan-out/batch keys")
	case protocol.KindPayload, protocol.KindBatch:
		s.checkPaddedSize(sender, len(body), protocol.GetPayloadBodySize)
	case protocol.KindBlockResponse:
		var response protocol.BlockResponse
		must.Succeed(codec.Unmarshal(body, &response))
		s.countEventIf(len(response.Blocks) > 0, "catch-up/"+string(c.remote.role))
		s.countEventIf(response.Checkpoint != nil, "catch-up/checkpoint")
	case protocol.KindServerMessage:
		if !bytes.HasPrefix(body, heartbeatPrefix) {
			s.observeMessage(c, body)
		}
	}
}

func (s *simulation) checkPaddedSize(sender *machine, size int, getSize func(roundCapacity int) int) {
	if !slices.ContainsFunc(s.chain.configurations, func(c *ledger.Configuration) bool { return size == getSize(c.Parameters.RoundCapacity) }) {
		s.reportViolation(PropertyTraffic, "%s sent a member a body of %d bytes, which is the size under no configuration", sender.name, size)
	}
}

// checkRoundOrder checks the configuration and round of a share that p sends to group.
func (s *simulation) checkRoundOrder(p *process, group uint8, configuration *ledger.Configuration, round uint64) {
	name := p.machine.name
	if configuration.Sequence < p.sentSequence {
		s.reportViolation(PropertyTraffic, "%s sent a share for configuration %d after configuration %d", name, configuration.Sequence, p.sentSequence)
	}
	p.sentSequence = configuration.Sequence
	isLower := round <= p.sentRounds[group]
	switch {
	case configuration.StartRound > p.startRound:
		s.countEventIf(isLower, "round/lower number after a change")
		p.startRound, p.sentRounds, p.attemptRound = configuration.StartRound, [ledger.GroupCount]uint64{}, 0
		clear(p.windowEnds[:])
		clear(p.writableRounds[:])
	case round <= p.attemptRound:
		s.reportViolation(PropertyTraffic, "%s sent group %d round %d after an attempt for round %d", name, group, round, p.attemptRound)
	case round <= p.writableRounds[group]:
		// A member that repeats only the rounds without an attempt shows which ones had one.
		s.reportViolation(PropertyTraffic, "%s sent group %d round %d after it could attempt in round %d", name, group, round, p.writableRounds[group])
	case isLower && !s.faults.isTimeUnreliable:
		s.reportViolation(PropertyTraffic, "%s sent group %d round %d after round %d", name, group, round, p.sentRounds[group])
	case isLower:
		s.countEvent("round/lower number after a step of ledger time")
	}
	if p.sentRounds[group] = round; round <= p.windowEnds[group] {
		p.writableRounds[group] = round
	}
	p.windowEnds[group] = p.getTip().Round + protocol.GetAttemptWindow(configuration.Parameters.RoundDuration)
}

// checkProbe checks a submission of p that has padding instead of a share.
func (s *simulation) checkProbe(p *process, round uint64, padding []byte) {
	s.countEvent("round/probe")
	if !s.faults.hasClockFault && p.startRound != 0 {
		s.reportViolation(PropertyTraffic, "%s sent a probe for round %d after its first share and without a clock fault", p.machine.name, round)
	}
	if !slices.ContainsFunc(s.chain.configurations[p.sentSequence:], func(c *ledger.Configuration) bool {
		return bytes.Equal(padding, make([]byte, table.NewGeometry(c.Parameters).ShareSize()))
	}) {
		s.reportViolation(PropertyTraffic, "the %d bytes of the probe of %s for round %d are not zeros of a share's size", len(padding), p.machine.name, round)
	}
}

// observeMessage checks a server message once for all of its recipients.
func (s *simulation) observeMessage(c *socket, body []byte) {
	p := c.owner
	if bytes.Equal(body, p.lastMessage) {
		return
	}
	p.lastMessage = body
	var message protocol.Message
	must.Succeed(codec.Unmarshal(body, &message))
	if s.options.LogsFrames {
		s.logf("%s > %s: %.400s", p.machine.name, c.remote.name, omittedJSON.ReplaceAll(must.Get(json.Marshal(message)), nil))
	}
	switch {
	case message.AuditBundle != nil:
		s.rounds.recordBundle(p.machine.group, message.AuditBundle)
	case message.GroupSum != nil:
		s.rounds.checkSum(p.machine, message.GroupSum)
	case message.Height != nil:
		s.votes.checkMessage(p, message.Height)
		s.interruptOrdering(p.machine)
	case message.RecoveryReply != nil:
		s.votes.checkRecoveryReply(p, message.RecoveryReply)
	}
	s.advanceTrigger(p.machine)
}
