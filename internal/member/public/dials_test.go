package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

// A dishonest group forces a dial, and replaces its key while that pauses the writer. The offer has the
// earlier key, so a share that names the later one would be accepted and empty.
func TestKeyChangeDuringADialPauseIsAMiss(t *testing.T) {
	for name, test := range map[string]struct {
		// The leads are before the take, and descend. A keyLead of 0 means no change.
		keyLead   time.Duration
		dialLeads []time.Duration
		isMiss    bool
	}{
		"change within the pause":    {130 * time.Millisecond, []time.Duration{140 * time.Millisecond}, true},
		"change just before a dial":  {160 * time.Millisecond, []time.Duration{150 * time.Millisecond}, true},
		"consecutive dials":          {280 * time.Millisecond, []time.Duration{290 * time.Millisecond, 130 * time.Millisecond}, true},
		"change without a dial":      {130 * time.Millisecond, nil, false},
		"dial without a change":      {0, []time.Duration{140 * time.Millisecond}, false},
		"change long before a dial":  {300 * time.Millisecond, []time.Duration{140 * time.Millisecond}, false},
		"pause ends before the take": {290 * time.Millisecond, []time.Duration{300 * time.Millisecond}, false},
	} {
		s := newFixture(t)
		s.runRounds(8)
		for round := s.getView().NextRound; s.getView().NextRound == round; {
			s.RunTick(s.Tick)
		}
		view := s.getView()
		configuration := view.Tip.Configuration
		takeTime := s.Host.Elapsed + configuration.RoundStart(view.NextRound).Sub(s.clock.Now()) - s.sender.getLead() - getPrepareLead(configuration)
		for lead := 300 * time.Millisecond; lead > 0; lead -= 10 * time.Millisecond {
			s.Host.Elapsed = takeTime - lead
			if len(test.dialLeads) > 0 && lead == test.dialLeads[0] {
				s.links.host.Dial(node.Endpoint{}, nil)
				test.dialLeads = test.dialLeads[1:]
			}
			if lead == test.keyLead {
				keys := protocol.MemberKeys{FirstRound: view.NextRound}
				keys.Keys[0].PublicKey = attempt.PublicKey{1}
				sender := &connection{links: s.links, worker: s.links.keys.senders[0]}
				testutil.RequireSuccess(t, sender.handleSessionKeys(keys.Encode()))
			}
		}
		s.Host.Elapsed = takeTime
		testutil.RequireEqual(t, name+": keys have changed", s.getView().SessionKeys != view.SessionKeys, test.keyLead > 0)
		testutil.RequireEqual(t, name+": digest is zero", s.selectFinalDigest(view.Tip, view.NextRound) == attempt.Digest{}, test.isMiss)
	}
}

func TestCanSendAttemptsEndsWithTheAttemptWindow(t *testing.T) {
	s := newFixture(t)
	s.runRounds(8)
	testutil.RequireEqual(t, "CanSendAttempts while blocks arrive", s.CanSendAttempts(), true)
	view := s.getView()
	s.Host.Elapsed += view.Tip.Configuration.RoundStart(view.GetWindowEnd() + 1).Sub(s.clock.Now())
	testutil.RequireEqual(t, "CanSendAttempts after the window", s.CanSendAttempts(), false)
}
