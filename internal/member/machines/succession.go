package machines

import "time"

// The servers choose among the processes of a member, and need four rounds to give up on a silent one. The
// other processes then wait for seven more. A machine that learns of the failure from the link skips both waits:
// it preempts, with an incarnation that the servers prefer. No input depends on the member's requests.

// Flags is what a machine says about itself in every datagram.
type Flags uint8

// The bits of Flags.
const (
	// FlagChosen means that the servers accept the machine's shares, or that it has just preempted.
	FlagChosen Flags = 1 << iota
	// FlagReachesServers means that the servers answer its shares or probes.
	FlagReachesServers
	// FlagFailed means that the probes of its private half return errors, so that it can acknowledge nothing.
	FlagFailed
	// flagHearsChosen means that another machine, which this one hears, has FlagChosen without FlagFailed.
	flagHearsChosen
)

func (f Flags) canPreempt() bool { return f&(FlagReachesServers|FlagFailed) == FlagReachesServers }

// Cause tells why a machine preempts.
type Cause string

// The values of Cause.
const (
	CauseNone    Cause = ""
	CauseSilence Cause = "the chosen machine is silent"
	CauseFailure Cause = "the disk or the private process of the chosen machine has failed"
	CauseVacancy Cause = "the servers accept the shares of no machine"
)

const (
	// silenceTimeout is 100 datagrams of a link at its fixed rate.
	silenceTimeout = 500 * time.Millisecond
	// vacancyTimeout applies if no machine is chosen although none has become silent.
	vacancyTimeout = 1500 * time.Millisecond
	// rankDelay separates the machines, so that one preempts first.
	rankDelay = 500 * time.Millisecond
	// claimDuration exceeds the time from a preemption to the servers' first answer.
	claimDuration = 4 * time.Second
	// startDuration leaves the first choice to the servers, which then also show an unrelated node with the same key.
	startDuration = 10 * time.Second
	// vacancyInterval keeps two sets of machines with one key from displacing each other at once.
	vacancyInterval = time.Minute
	// A process preempts at once at most twice per preemptionInterval, and otherwise after limitedDelay. Each preemption
	// stops the member's writes for some rounds, which short losses on the link must not do again and again.
	preemptionInterval, limitedDelay = 5 * time.Minute, time.Second
)

// Peer is the latest datagram from another machine. Its zero value means that there was none.
type Peer struct {
	Flags       Flags
	ReceiveTime time.Duration
}

// Succession decides when one machine preempts. All times are positive and monotonic.
type Succession struct {
	Index, Count int

	// chosenTime is when this machine last knew of a chosen one. chosenPeer is that one's index plus 1, if it was a peer.
	chosenTime time.Duration
	chosenPeer int
	// hasKnownChosen is false until any machine was chosen. Until then, hasStartingPeer means that a peer has yet to learn the servers' choice.
	hasKnownChosen, hasStartingPeer bool
	// updateTime shows a freeze of this machine, during which it has heard nobody.
	updateTime, claimEnd, nextVacancyTime, nextPreemptionTime time.Duration
}

// Update takes this machine's own flags, and the peers by index. It returns the flags to send, and a Cause if it must preempt.
func (s *Succession) Update(now time.Duration, own Flags, peers *[MaxCount]Peer) (_ Flags, cause Cause) {
	if s.updateTime == 0 {
		s.nextVacancyTime = now + startDuration
	}
	if now-s.updateTime > silenceTimeout {
		s.chosenTime, s.chosenPeer = now, 0
	}
	if s.updateTime = now; now < s.claimEnd {
		own |= FlagChosen
	}
	delay := time.Duration(0)
	if now < s.nextPreemptionTime-preemptionInterval {
		delay = limitedDelay
	}
	isHeard := func(index int) bool {
		return peers[index].ReceiveTime > 0 && now-peers[index].ReceiveTime < silenceTimeout
	}
	heardCount := 0
	s.hasKnownChosen, s.hasStartingPeer = s.hasKnownChosen || s.chosenPeer > 0 || own&FlagChosen != 0, false
	for index, peer := range peers[:s.Count] {
		if !isHeard(index) {
			continue
		}
		if heardCount++; peer.Flags&FlagChosen != 0 {
			s.chosenPeer = index + 1
		}
		if peer.Flags&(FlagChosen|FlagFailed) == FlagChosen {
			own, s.chosenTime = own|flagHearsChosen, now
		} else if peer.Flags&flagHearsChosen != 0 {
			s.chosenTime = now
		}
		s.hasStartingPeer = s.hasStartingPeer || !s.hasKnownChosen && peer.Flags&FlagReachesServers == 0
		if index < s.Index && peer.Flags.canPreempt() {
			delay += rankDelay
		}
	}
	if own&FlagChosen != 0 {
		s.chosenTime, s.chosenPeer = now, 0
		return own, CauseNone
	}
	switch vacancy := now - s.chosenTime - delay; {
	case !own.canPreempt() || vacancy <= 0:
		return own, CauseNone
	case s.chosenPeer > 0 && !isHeard(s.chosenPeer-1) && 1+heardCount >= s.Count-1:
		cause = CauseSilence
	case s.chosenPeer > 0 && isHeard(s.chosenPeer-1) && peers[s.chosenPeer-1].Flags&FlagFailed != 0:
		cause = CauseFailure
	case heardCount > 0 && vacancy > vacancyTimeout && now >= s.nextVacancyTime:
		cause, s.nextVacancyTime = CauseVacancy, now+vacancyInterval
	default:
		return own, CauseNone
	}
	s.claimEnd, s.nextPreemptionTime = now+claimDuration, min(max(s.nextPreemptionTime, now), now+preemptionInterval)+preemptionInterval
	return own | FlagChosen, cause
}

// HasChosenPeer reports whether another machine explains why the servers refuse this one's shares.
func (s *Succession) HasChosenPeer() bool {
	return s.hasStartingPeer || s.chosenPeer > 0 && s.updateTime-s.chosenTime < claimDuration
}
