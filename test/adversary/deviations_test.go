package adversary

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/dishonest"
	"meridian.example/meridian/test/internal/lockstep"
)

// deviation installs one kind of misbehavior in the coalition's servers.
type deviation func(*coalition)

// rejectMembers makes the selected members' submissions fail the local checks, so they are not listed.
func rejectMembers(c *coalition, isSelected func(member int) bool) {
	rejectParts(c, protocol.KindLatePart, func(member int, _ []byte) bool { return isSelected(member) })
}

func rejectParts(c *coalition, kind node.Kind, isSelected func(member int, part []byte) bool) {
	c.rewriteReceived(func(frame *lockstep.Frame) bool {
		id, part, _ := frame.GetSubmission()
		if frame.Kind != kind || !isSelected(id.Member, part) {
			return false
		}
		part[0]++
		return true
	})
}

// selectStandbyTarget picks a target whose active worker is 1 and whose standby is 0.
func selectStandbyTarget(c *coalition) { c.target = 4 }

func omitTarget(c *coalition) {
	rejectMembers(c, func(member int) bool { return member == c.target })
}

// omitTargetIfItArrives is omitTarget and claimAcceptance for a target that the defences may keep away.
func omitTargetIfItArrives(c *coalition) {
	firstIndex := len(c.deviationCounts)
	omitTarget(c)
	claimAcceptance(c)
	for index := firstIndex; index < len(c.deviationCounts); index++ {
		c.deviationCounts[index]++
	}
}

func enforceStaleAllowance(c *coalition) {
	rejectParts(c, protocol.KindEarlyPart, func(_ int, part []byte) bool { return part[dishonest.PointCountOffset] > 1 })
}

func reportOutcome(outcome protocol.Outcome) deviation {
	return func(c *coalition) { c.rewriteReports(func(report *protocol.Report) { report.Outcome = outcome }) }
}

// reportStallToTarget tries to make the target skip the odd rounds.
func reportStallToTarget(c *coalition) {
	height := c.ReadLatestBlock().Header.Height
	c.rewriteReports(func(report *protocol.Report) { report.Height, report.FallbackShift = height, 1 })
}

func requestSecondRounds(c *coalition) {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		if list := frame.AuditList; list != nil {
			list.Request.Gap = 2
			c.forgeList(list, frame.To.Server, listItems(list))
		}
		return frame.AuditList != nil
	})
}

func ignoreTarget(c *coalition) {
	c.rewriteReceived(func(frame *lockstep.Frame) bool {
		frame.IsDropped = frame.From.Member == c.target
		return frame.IsDropped
	})
}

func falsifyTag(c *coalition) {
	c.target = oneWorker.target // An aggregator's own list does not cross a connection.
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		index := c.findTargetIndex(frame.AuditList)
		if index >= 0 {
			items := listItems(frame.AuditList)
			items[index].Tag[frame.From.Server.Group]++
			c.forgeList(frame.AuditList, frame.To.Server, items)
		}
		return index >= 0
	})
}

// listTargetFalsely makes workers that lack the target's share list it anyway.
func listTargetFalsely(c *coalition) {
	c.target = memberCount - 1 // Its item is the last of a list, and its worker the last of a group.
	appendForgedItem(c, func(uint64, uint8) protocol.AuditItem {
		return protocol.AuditItem{Member: uint32(c.target), Digest: [32]byte{1}}
	})
}

// appendForgedItem extends every list of the worker that follows a dishonest group's aggregator.
func appendForgedItem(c *coalition, getItem func(round uint64, group uint8) protocol.AuditItem) {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		if frame.AuditList == nil || frame.From.Server.Index != (frame.To.Server.Index+1)%3 {
			return false
		}
		c.forgeList(frame.AuditList, frame.To.Server, append(listItems(frame.AuditList), getItem(frame.AuditList.Round, frame.From.Server.Group)))
		return true
	})
	c.rewriteReceived(func(frame *lockstep.Frame) bool {
		if frame.Verdict == nil || frame.To.Server.Index != (frame.From.Server.Index+1)%3 {
			return false
		}
		frame.Verdict.Outcomes = frame.Verdict.Outcomes[:len(frame.Verdict.Outcomes)-1]
		return true
	})
}

// copyTargetItem makes the aggregator list the target's true item as its own, which
// takes precedence over the worker that has the share. To keep the number of items it
// leaves out one of its own members.
func copyTargetItem(c *coalition) {
	c.target = oneWorker.target
	submissions := c.RecordSubmissions()
	ownItems, trueLists := map[uint64][]protocol.AuditItem{}, map[uint64]*protocol.AuditList{}
	// The aggregator's own worker hands over its table only for a verdict on its true list.
	c.FilterSent(func(frame *lockstep.Frame) {
		if frame.Verdict == nil || !c.isDishonest(frame.From) || trueLists[frame.Verdict.Round] == nil {
			return
		}
		verdict, list := *frame.Verdict, trueLists[frame.Verdict.Round]
		verdict.ListSignature, verdict.Outcomes = list.Signature, slices.Repeat([]byte{byte(protocol.OutcomeAccepted)}, list.CountItems())
		c.Schedule(c.GetTime(), func() { c.DeliverToSelf(frame.From.Server, protocol.Message{Verdict: &verdict}) })
	})
	c.rewriteReceived(func(frame *lockstep.Frame) bool {
		if id, _, _ := frame.GetSubmission(); frame.Kind == protocol.KindLatePart {
			ownItems[id.Round] = append(ownItems[id.Round], c.computeItems(id, frame.To.Server.Group, submissions[id])...)
		}
		index := c.findTargetIndex(frame.AuditList)
		if frame.IsDropped = index >= 0; frame.IsDropped {
			round := frame.AuditList.Round
			c.Schedule(c.GetInstant(round, 50), func() {
				forged := *frame
				forged.AuditList = &protocol.AuditList{Round: round, Keys: frame.AuditList.Keys}
				if items := ownItems[round]; len(items) > 0 {
					trueLists[round] = &protocol.AuditList{Round: round, Keys: frame.AuditList.Keys, WitnessedHeight: frame.AuditList.WitnessedHeight}
					c.forgeList(trueLists[round], frame.To.Server, slices.Clone(items))
					c.forgeList(forged.AuditList, frame.To.Server, append(items[1:], frame.AuditList.GetItem(index)))
					c.Require(forged.Deliver())
				}
				c.Require(frame.Deliver())
			})
		}
		return frame.IsDropped
	})
}

func omitTargetWorker(c *coalition) {
	c.rewriteReceived(func(frame *lockstep.Frame) bool {
		frame.IsDropped = c.findTargetIndex(frame.AuditList) >= 0
		return frame.IsDropped
	})
}

// voidRoundsWithTarget voids each round in which another worker has the target, and
// makes that worker report a miss, so that the target returns to the aggregator.
func voidRoundsWithTarget(c *coalition) {
	targetIndices := map[ledger.ServerID]int{}
	c.FilterReceived(func(frame *lockstep.Frame) {
		if frame.AuditList != nil {
			targetIndices[frame.From.Server] = c.findTargetIndex(frame.AuditList)
		}
	})
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		index := targetIndices[frame.To.Server]
		if frame.Verdict == nil || index < 0 {
			return false
		}
		frame.Verdict.IsVoid, frame.Verdict.Outcomes[index] = true, byte(protocol.BlameGroup(frame.To.Server.Group))
		return true
	})
}

// delayAudit delays bundles, and so every later step, by percent of a round, so that the other groups
// learn the outcome only after their report deadline.
func delayAudit(percent int) deviation {
	return func(c *coalition) {
		delayFrames(c, percent, func(frame *lockstep.Frame) bool { return frame.AuditBundle != nil })
	}
}

func delayFrames(c *coalition, percent int, isSelected func(*lockstep.Frame) bool) {
	c.dropSent(func(frame *lockstep.Frame) bool {
		isDelayed := isSelected(frame) && !c.isDishonest(frame.To)
		if isDelayed {
			c.Schedule(c.GetTime().Add(c.Configuration.Parameters.RoundDuration*time.Duration(percent)/100), frame.Send)
		}
		return isDelayed
	})
}

// equivocateBundles sends the honest group a bundle without the aggregator's own list.
func equivocateBundles(c *coalition) {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		if frame.AuditBundle == nil || frame.To.Server.Group != honestGroup {
			return false
		}
		frame.AuditBundle.Lists = frame.AuditBundle.Lists[1:]
		return true
	})
}

func corruptSums(c *coalition) {
	c.rewriteReceived(func(frame *lockstep.Frame) bool {
		if frame.WorkerTable != nil {
			must.Get(c.Random.Read(frame.WorkerTable.Cells))
		}
		return frame.WorkerTable != nil
	})
}

func falsifyBlockSignatures(c *coalition) {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		if frame.Height == nil || frame.Height.Signature == nil {
			return false
		}
		*frame.Height.Signature = c.signDigest(frame.From.Server, ledger.Hash{frame.To.Server.Group, frame.To.Server.Index})
		return true
	})
}

// withholdFrames drops the target's stripes, and with isSummaryWithheld its
// announcements too. It also answers none of the target's block requests.
func withholdFrames(isSummaryWithheld bool) deviation {
	return func(c *coalition) {
		if height := c.ReadLatestBlock().Header.Height; isSummaryWithheld {
			c.rewriteReports(func(report *protocol.Report) { report.Height, report.FallbackShift = height, 1 })
		}
		c.rewriteSent(func(frame *lockstep.Frame) bool {
			switch {
			case frame.To.Member != c.target:
			case frame.Kind == protocol.KindBlockResponse || frame.Kind == protocol.KindStripe:
				frame.IsDropped = true
			case frame.Kind == protocol.KindSummary && isSummaryWithheld:
				frame.Body = frame.Body[:protocol.ReportSize]
			}
			return frame.IsDropped && frame.Kind == protocol.KindStripe
		})
	}
}

// forgeBlocks offers the target and the honest replicas another block for the next
// height, before the real one exists.
func forgeBlocks(c *coalition) {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		if frame.Kind != protocol.KindSummary || frame.To.Member != c.target || frame.From.Server.Group != 0 {
			return false
		}
		summaryFrame := *frame
		c.Schedule(c.GetInstant(c.GetRound(), 55), func() {
			block := c.ReadLatestBlock()
			block.Entries = []ledger.Entry{{Payload: []byte("forged entry")}}
			header := &block.Header
			header.Height, header.Round, header.PreviousHash = header.Height+1, header.Round+1, header.Hash()
			header.EntryCount, header.EntriesRoot = 1, ledger.ComputeEntriesRoot(block.Summarize().EntryIDs)
			block.Certificate = c.forgeCertificate(header.Hash())
			for _, replica := range c.Configuration.ListServers(honestGroup) {
				c.SendMessage(summaryFrame.From.Server, replica, protocol.Message{Block: block})
			}
			content := delivery.NewContent(c.Configuration.Parameters, header.Round, must.Get(block.MarshalBinary()))
			announcement := delivery.Announcement{Block: ledger.Summary{Header: *header, Certificate: block.Certificate}, ContentID: content.ID}
			stripeFrame := summaryFrame
			stripeFrame.Kind, stripeFrame.Body = protocol.KindStripe, content.EncodeStripe(delivery.Stripe{Count: 1})
			summaryFrame.Body = append(protocol.EncodeHeader(protocol.Report{SendTime: c.GetTime().UnixNano(), Height: header.Height}), announcement.Encode(0)...)
			stripeFrame.Send()
			summaryFrame.Send()
		})
		return true
	})
}

// falsifyTargetTime shifts every time that the target is told.
func falsifyTargetTime(offset time.Duration) deviation {
	return func(c *coalition) {
		c.rewriteReports(func(report *protocol.Report) {
			report.SendTime, report.ArrivalTime = report.SendTime+int64(offset), report.ArrivalTime+int64(offset)
		})
		c.FilterSent(func(frame *lockstep.Frame) {
			if !c.isStopped && c.isDishonest(frame.From) && frame.Kind == protocol.KindWelcome && frame.To.Member == c.target {
				editHeader(frame, func(welcome *protocol.Welcome) { welcome.SendTime += int64(offset) })
			}
		})
	}
}

func falsifyHeartbeatTime(c *coalition) {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		isFalsified := frame.Heartbeat != nil && !c.isDishonest(frame.To)
		if isFalsified {
			frame.Heartbeat.LedgerTime += int64(time.Hour)
		}
		return isFalsified
	})
}

// replayFrames sends every frame except heartbeats and welcomes again one round later.
func replayFrames(c *coalition) {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		isReplayed := frame.Heartbeat == nil && frame.Kind != protocol.KindWelcome
		if isReplayed {
			c.Schedule(c.GetInstant(c.GetRound()+1, 0), frame.Send)
		}
		return isReplayed
	})
}
