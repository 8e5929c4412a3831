package combine

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
)

func TestPairSecretsNeverReachTheThirdGroup(t *testing.T) {
	r := newRound(smallPlan, 1).submitEntries(1).deliverMessages()
	var pairs [groupCount][groupCount]pair
	for group, s := range r.sessions {
		pairs[group] = s.pairs
	}
	if r.runSessions().getResult(0) == nil {
		t.Fatalf("the session has no result: %v", r.errs)
	}
	for _, e := range r.sent {
		first, second := (e.recipient+1)%groupCount, (e.recipient+2)%groupCount
		for _, secret := range [][secretSize]byte{pairs[first][second].seed, pairs[first][second].contribution, pairs[second][first].contribution} {
			if secret == [secretSize]byte{} || bytes.Contains(e.Body, secret[:]) {
				t.Fatalf("%v gives group %d a secret of the other two, or that is zero", e.Message, e.recipient)
			}
		}
	}
}

func TestEraseOverwritesSecrets(t *testing.T) {
	r := newRound(smallPlan, 1).submitEntries(1)
	r.intercept = func(e *envelope) bool { return e.Step != StepOpening }
	r.runSessions()
	for group, s := range r.sessions {
		peer := uint8(group+1) % groupCount
		secrets, accepted := [][]byte{s.table, s.getBody(StepHello, peer), s.pairs[peer].seed[:], s.decoys.GetSecretBits(0), s.decoys.GetSecretBits(1)}, s.accepted
		if slices.Max(secrets[0]) == 0 || slices.Max(secrets[2]) == 0 {
			t.Fatalf("group %d has no table or no seed before Erase", group)
		}
		s.Erase()
		if slices.Max(slices.Concat(secrets...)) != 0 || !reflect.ValueOf(*accepted).IsZero() {
			t.Errorf("group %d retains a secret", group)
		}
		if _, hasResult := s.GetResult(); hasResult || !errors.Is(s.Handle(peer, &Message{}), ErrErased) {
			t.Errorf("group %d is usable after Erase", group)
		}
	}
}
