package public

import (
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// keyTriple has the first byte of each group's key.
type keyTriple [ledger.GroupCount]byte

func (k keyTriple) toRoundKeys() roundKeys {
	return roundKeys{keys: [ledger.GroupCount]attempt.PublicKey{{k[0]}, {k[1]}, {k[2]}}}
}

// announceKeys returns the frames of one worker per group. views[g] is what that of group g believes.
func announceKeys(views [ledger.GroupCount]keyTriple) (announced [ledger.GroupCount]protocol.MemberKey) {
	for group, view := range views {
		digest := view.toRoundKeys().computeDigest()
		announced[group] = protocol.MemberKey{PublicKey: attempt.PublicKey{view[group]}, Hint: protocol.KeysHint(digest[:])}
	}
	return announced
}

func TestHintsDecideBetweenTwoWorkers(t *testing.T) {
	first, oneChanged, allChanged := keyTriple{1, 2, 3}, keyTriple{4, 2, 3}, keyTriple{4, 5, 6}
	type views = [ledger.GroupCount]keyTriple
	for name, test := range map[string]struct {
		older, newer views
		expected     keyTriple
	}{
		"agreement":                {views{first, first, first}, views{first, first, first}, first},
		"one worker per group":     {views{}, views{first, first, first}, first},
		"one failed worker":        {views{first, oneChanged, oneChanged}, views{oneChanged, oneChanged, oneChanged}, oneChanged},
		"three failed workers":     {views{first, first, first}, views{allChanged, allChanged, allChanged}, allChanged},
		"one dishonest standby":    {views{first, first, first}, views{oneChanged, first, first}, first},
		"older dishonest worker":   {views{oneChanged, first, first}, views{first, first, first}, first},
		"two dishonest standbys":   {views{first, first, first}, views{oneChanged, oneChanged, first}, first},
		"hints for an unknown key": {views{first, oneChanged, oneChanged}, views{first, oneChanged, oneChanged}, first},
	} {
		testutil.RequireEqual(t, name, selectByHints(attempt.Round{}, announceKeys(test.older), announceKeys(test.newer)), test.expected.toRoundKeys())
	}
}

func TestOneWorkerCannotChangeTheChoice(t *testing.T) {
	honest := keyTriple{1, 2, 3}
	for position := range 2 * ledger.GroupCount {
		for choices := range 1 << (1 + ledger.GroupCount) {
			frames := [2][ledger.GroupCount]protocol.MemberKey{announceKeys([...]keyTriple{honest, honest, honest}), announceKeys([...]keyTriple{honest, honest, honest})}
			group, hinted := position%ledger.GroupCount, honest
			for index := range hinted {
				hinted[index] += 10 * byte(choices>>index&1)
			}
			forged := &frames[position/ledger.GroupCount][group]
			forged.Hint = announceKeys([...]keyTriple{hinted, hinted, hinted})[group].Hint
			forged.PublicKey[0] += 10 * byte(choices>>ledger.GroupCount)
			testutil.RequireEqual(t, "keys", selectByHints(attempt.Round{}, frames[0], frames[1]), honest.toRoundKeys())
		}
	}
}

// Otherwise a group could replace its key too late for the writer, and mute the member without a miss.
func TestFinalKeysIgnoreLaterFrames(t *testing.T) {
	const round = 5
	tip := ledgertest.New(ledgertest.Options{}).Genesis.Tip()
	var k sessionKeys
	announce := func(value byte) {
		k.newer[0] = &protocol.MemberKeys{FirstRound: round}
		k.newer[0].Keys[0].PublicKey[0] = value
	}
	announce(1)
	k.selectKeys(tip, round, false)
	announce(2)
	testutil.RequireEqual(t, "final key", k.selectKeys(tip, round, true).keys[0], attempt.PublicKey{1})
	testutil.RequireEqual(t, "key before the margin", k.selectKeys(tip, round, false).keys[0], attempt.PublicKey{2})
}

// The writer encrypts its entries again for each new key. A group that could change its key without
// limit would saturate a processor exactly when the member has entries.
func TestGroupCannotRepeatTheWritersWork(t *testing.T) {
	const frameCount = 1000
	for name, keyCount := range map[string]int{"one key": 1, "a new key in every frame": frameCount} {
		s := newFixture(t)
		s.runRounds(8)
		// A round's keys can change from the send of the previous round on.
		for round, tickCount := s.getView().NextRound, 0; s.getView().NextRound == round && tickCount < 100; tickCount++ {
			s.RunTick(s.Tick)
		}
		previous, viewCount := s.getView(), 0
		s.options.OnChange = func() { viewCount++ }
		sender := &connection{links: s.links, worker: s.links.keys.senders[0]}
		for index := range frameCount {
			keys := protocol.MemberKeys{FirstRound: previous.NextRound}
			keys.Keys[0].PublicKey = attempt.PublicKey{1, byte(index % keyCount), byte(index % keyCount >> 8)}
			testutil.RequireSuccess(t, sender.handleSessionKeys(keys.Encode()))
		}
		if limit := min(keyCount, maxKeyChangeCount); viewCount != limit {
			t.Errorf("%s: %d frames cause %d views, expected %d", name, frameCount, viewCount, limit)
		}
		flooded := s.getView()
		s.publishView()
		if flooded.SessionKeys == previous.SessionKeys || s.getView().SessionKeys != flooded.SessionKeys {
			t.Errorf("%s: the keys are %x, %x after the frames and then %x, expected one change", name, previous.SessionKeys, flooded.SessionKeys, s.getView().SessionKeys)
		}
	}
}
