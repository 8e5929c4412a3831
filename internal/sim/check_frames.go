package sim

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/protocol/witness"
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
	s.recordMemberFrame(c, kind, len(body))
	if kind != protocol.KindServerMessage && s.options.LogsFrames {
		s.logf("%s > %s: kind %d, %d bytes", sender.name, c.remote.name, kind, len(body))
	}
	switch kind {
	case protocol.KindEarlyPart:
		s.rounds.checkPart(c.owner, c.remote.group, kind, body)
		s.interruptStep(c, "early part")
	case protocol.KindLatePart:
		s.rounds.checkPart(c.owner, c.remote.group, kind, body)
		s.interruptStep(c, "late part")
	case protocol.KindSummary:
		announcement := body[protocol.ReportSize:]
		s.checkSize(c.owner, kind, len(announcement), func(configuration *ledger.Configuration) []int {
			return []int{0, delivery.GetAnnouncementSize(0), delivery.GetAnnouncementSize(configuration.Parameters.GetAttemptCount())}
		})
		s.countEventIf(len(announcement) > 0 && len(must.Get(delivery.DecodeAnnouncement(announcement)).Keys) > 0, "fan-out/entry keys")
	case protocol.KindStripe:
		s.checkSize(c.owner, kind, len(body), s.chain.listStripeSizes)
	case witness.KindUpload:
		s.countEvent("witness/upload by a " + string(sender.role))
	case witness.KindProof:
		s.countEvent("witness/proof by a " + string(sender.role))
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

// checkSize checks that listSizes permits size, that of a frame of kind, under some configuration.
func (s *simulation) checkSize(sender *process, kind node.Kind, size int, listSizes func(*ledger.Configuration) []int) {
	// The sender may have stored a change in this step.
	sender.inspect(func() { s.chain.checkProcess(sender) })
	if !slices.ContainsFunc(s.chain.configurations, func(c *ledger.Configuration) bool { return slices.Contains(listSizes(c), size) }) {
		s.reportViolation(PropertyTraffic, "%s sent a frame of kind %d with %d bytes, which is the size under no configuration", sender.machine.name, kind, size)
	}
}

// listStripeSizes returns the padded sizes, and those for the block that ends configuration.
func (c *chainChecker) listStripeSizes(configuration *ledger.Configuration) (sizes []int) {
	for count := uint8(1); count <= delivery.MaxStripeCount; count++ {
		sizes = append(sizes, delivery.GetStripeSize(configuration.Parameters, count))
		if configuration.Sequence < uint64(len(c.changeContents)) {
			sizes = append(sizes, len(c.changeContents[configuration.Sequence].EncodeStripe(delivery.Stripe{Count: count})))
		}
	}
	return sizes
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
	p.sentRounds[group] = round
	if round <= p.windowEnds[group] {
		p.writableRounds[group] = round
	}
	p.windowEnds[group] = s.chain.windowEnds[min(p.getTip().Height, s.chain.getTip().Height)]
}

// checkStripeRequest checks the header that p sends to a standby, behind its late parts.
func (s *simulation) checkStripeRequest(p *process, header protocol.SubmissionHeader) {
	if header.Stripe.Count == 0 && header.ConfigurationSequence == protocol.ProbeSequence && p.machine.hasSecondNode() {
		s.countEvent("round/probe for a second node")
		return
	}
	s.countEvent("fan-out/request to a standby")
	if header.ConfigurationSequence != protocol.ProbeSequence || header.Round != p.latePartRound || header.Stripe.Count < 2 || p.requestedStripes>>header.Stripe.Index&1 != 0 {
		s.reportViolation(PropertyTraffic, "%s sent the header %+v without a part, expected one request per redundant stripe in round %d", p.machine.name, header, p.latePartRound)
	}
	p.requestedStripes |= 1 << header.Stripe.Index
}

// checkProbe checks a part of p that has padding instead of a share.
func (s *simulation) checkProbe(p *process, kind node.Kind, round uint64, padding []byte) {
	s.countEvent("round/probe")
	if !s.faults.hasClockFault && p.startRound != 0 && !p.machine.hasSecondNode() {
		s.reportViolation(PropertyTraffic, "%s sent a probe for round %d after its first share and without a clock fault", p.machine.name, round)
	}
	if bytes.Count(padding, []byte{0}) != len(padding) {
		s.reportViolation(PropertyTraffic, "the probe of %s for round %d is not all zeros", p.machine.name, round)
	}
	s.checkSize(p, kind, len(padding), func(c *ledger.Configuration) []int {
		switch {
		case c.Sequence < p.sentSequence:
			return nil
		case kind == protocol.KindLatePart:
			return []int{submission.GetLateSize(c.Parameters)}
		}
		return []int{submission.GetEarlySize(c.Parameters)}
	})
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
	case message.AuditList != nil:
		p.listedRound = message.AuditList.Round
	case message.AuditBundle != nil:
		p.listedRound = message.AuditBundle.Round
		s.rounds.recordBundle(p.machine.group, message.AuditBundle)
	case message.KeyAnnouncement != nil:
		s.rounds.recordKeys(p.machine.group, message.KeyAnnouncement)
	case message.SessionStep != nil:
		s.rounds.checkSessionStep(p, c.remote.group, message.SessionStep)
	case message.TableRequest != nil:
		s.countEvent("round/table request")
	case message.Block != nil:
		s.countEvent("fan-out/whole block for a worker")
	case message.Endorsement != nil:
		s.votes.recordEndorsement(message.Endorsement)
	case message.Height != nil:
		s.votes.checkMessage(p, message.Height)
		s.interruptOrdering(p.machine)
	case message.RecoveryReply != nil:
		s.votes.checkRecoveryReply(p, message.RecoveryReply)
	}
	s.interruptStep(c, getStepName(&message))
	s.advanceTrigger(p.machine)
}
