package machines

import "time"

// The servers choose among the processes of a member, and need four rounds to give up on a silent one. The
// other processes then wait for seven more. A machine that learns of the failure from the link skips both waits:
// it preempts, with an incarnation that the servers prefer. Its inputs are public, so it shows nothing of the outbox.

// Flags is what a machine says about itself in every datagram.
type Flags uint8

// The bits of Flags.
const (
	// FlagChosen means that the servers accept the machine's shares, or that it has just preempted.
	FlagChosen Flags = 1 << iota
	// FlagReachesServers means that the servers answer its shares or probes.
	FlagReachesServers
	// flagHearsChosen means that another machine, which this one hears, has FlagChosen.
	flagHearsChosen
)

const (
	// silenceTimeout is 100 datagrams of a link at its fixed rate.
	silenceTimeout = 500 * time.Millisecond
	// vacancyTimeout applies if no machine is chosen although none has become silent.
	vacancyTimeout = 1500 * time.Millisecond
	// rankDelay separates the machines, so that one preempts first.
	rankDelay = time.Second
	// claimDuration exceeds the time from a preemption to the servers' first answer.
	claimDuration = 4 * time.Second
	// startDuration leaves the first choice to the servers, which then also show an unrelated node with the same key.
	startDuration = 10 * time.Second
	// vacancyInterval keeps two sets of machines with one key from displacing each other at once.
	vacancyInterval = time.Minute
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
	// updateTime shows a freeze of this machine, during which it has heard nobody.
	updateTime, claimEnd, nextVacancyTime time.Duration
}

// Update takes this machine's own flags, and the peers by index. It returns the flags to send, and whether to preempt.
func (s *Succession) Update(now time.Duration, own Flags, peers *[MaxCount]Peer) (_ Flags, shouldPreempt bool) {
	if s.updateTime == 0 {
		s.nextVacancyTime = now + startDuration
	}
	if now-s.updateTime > silenceTimeout {
		s.chosenTime, s.chosenPeer = now, 0
	}
	if s.updateTime = now; now < s.claimEnd {
		own |= FlagChosen
	}
	isHeard := func(index int) bool {
		return peers[index].ReceiveTime > 0 && now-peers[index].ReceiveTime < silenceTimeout
	}
	heardCount, delay := 0, time.Duration(0)
	for index, peer := range peers[:s.Count] {
		if !isHeard(index) {
			continue
		}
		if heardCount++; peer.Flags&FlagChosen != 0 {
			own, s.chosenPeer = own|flagHearsChosen, index+1
		}
		if peer.Flags&(FlagChosen|flagHearsChosen) != 0 {
			s.chosenTime = now
		}
		if index < s.Index && peer.Flags&FlagReachesServers != 0 {
			delay += rankDelay
		}
	}
	if own&FlagChosen != 0 {
		s.chosenTime, s.chosenPeer = now, 0
		return own, false
	}
	switch vacancy := now - s.chosenTime - delay; {
	case own&FlagReachesServers == 0 || vacancy <= 0:
		return own, false
	case s.chosenPeer > 0 && !isHeard(s.chosenPeer-1) && 1+heardCount >= s.Count-1:
	case heardCount > 0 && vacancy > vacancyTimeout && now >= s.nextVacancyTime:
		s.nextVacancyTime = now + vacancyInterval
	default:
		return own, false
	}
	s.claimEnd = now + claimDuration
	return own | FlagChosen, true
}

// HasChosenPeer reports whether another machine explains why the servers refuse this one's shares.
func (s *Succession) HasChosenPeer() bool {
	return s.chosenPeer > 0 && s.updateTime-s.chosenTime < claimDuration
}
