package combine

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func checkWholeRound(t *testing.T, r *round, attemptCount int) {
	t.Helper()
	testutil.RequireSuccess(t, errors.Join(r.errs[:]...))
	result := r.getResult(0)
	if !reflect.DeepEqual(result, r.getResult(1)) || !reflect.DeepEqual(result, r.getResult(2)) {
		t.Fatal("the groups have different results")
	}
	// Two attempts share all their cells in one default table of 170.
	lostCount := attemptCount - len(result.Attempts)
	if (lostCount != 0 || result.UndecodedCellCount != 0) && (lostCount != 2 || result.UndecodedCellCount != r.plan.geometry.ProjectionCount) {
		t.Fatalf("the table has %d attempts and %d undecoded cells, expected %d attempts", len(result.Attempts), result.UndecodedCellCount, attemptCount)
	}
	payloads := map[[32]byte][]byte{}
	for _, plaintext := range r.decryptAttempts(result.Attempts) {
		payloads[plaintext.PublicKey] = plaintext.Payload
	}
	testutil.RequireEqual(t, "entry count", len(payloads), len(result.Attempts))
	for index, e := range r.entries {
		if !bytes.Equal(payloads[e.publicKey], e.payload) {
			if lostCount--; lostCount < 0 {
				t.Fatalf("entry %d of %d is not in the block", index, len(r.entries))
			}
		}
	}
}

func TestBlockHasEveryEntryAndKInAll(t *testing.T) {
	for attemptCount, plan := range map[int]*Plan{smallAttemptCount: smallPlan, 160: defaultPlan, 640: worldPlan} {
		for seed, entryCount := range []int{0, 1, attemptCount / 4, attemptCount - 1, attemptCount} {
			r := newRound(plan, seed).submitEntries(entryCount)
			if seed%2 == 0 {
				testutil.RequireEqual(t, "IsPrepared at the start", r.sessions[0].IsPrepared(), false)
				testutil.RequireEqual(t, "IsPrepared without inputs", r.deliverMessages().sessions[0].IsPrepared(), true)
			}
			checkWholeRound(t, r.runSessions(), attemptCount)
		}
	}
}

func TestNoSumLeavesAfterAnOverflow(t *testing.T) {
	for _, total := range []int{smallAttemptCount + 1, 8, testMaxTotal} {
		r := newRound(smallPlan, total).claimCount(total).runSessions()
		for group := range uint8(groupCount) {
			if result := r.getResult(group); result == nil || !result.IsOverflow || len(result.Attempts) > 0 || r.hasSent(group, StepCommitment) || r.hasSent(group, StepSum) {
				t.Fatalf("n=%d: group %d has no overflow or has sent its sum; error %v", total, group, r.errs[group])
			}
		}
	}
}

func TestTableMayArriveAfterTheSelection(t *testing.T) {
	r := newRound(smallPlan, 1).submitEntries(2)
	for group, s := range r.sessions {
		r.recordStep(uint8(group), s.SetAccepted(r.accepted[group], r.stores[group]))
	}
	r.deliverMessages()
	for group, s := range r.sessions {
		r.recordStep(uint8(group), s.SetTable(r.tables[group]))
	}
	checkWholeRound(t, r.deliverMessages(), smallAttemptCount)
	testutil.RequireEqual(t, "largest byte of a supplied table", slices.Max(r.tables[0]), 0)
}

func TestExactRepeatsAreIgnored(t *testing.T) {
	r := newRound(smallPlan, 1).submitEntries(2)
	r.intercept = func(e *envelope) bool {
		r.recordStep(e.recipient, r.sessions[e.recipient].Handle(e.sender, &e.Message))
		return true
	}
	checkWholeRound(t, r.runSessions(), smallAttemptCount)
}

func TestInvalidInputsAbort(t *testing.T) {
	hello := func(r *round) *Message { return r.sessions[1].outgoing[0].Message }
	for expectedText, apply := range map[string]func(*round, *Session) error{
		"sender 0 is not a peer":                func(r *round, s *Session) error { return s.Handle(0, hello(r)) },
		"sender 3 is not a peer":                func(r *round, s *Session) error { return s.Handle(3, hello(r)) },
		"group 1 deviated: message is nil":      func(_ *round, s *Session) error { return s.Handle(1, nil) },
		"labels is not a valid message":         func(_ *round, s *Session) error { return s.Handle(1, &Message{Step: StepLabels}) },
		"decoy step 0 is not a valid message":   func(_ *round, s *Session) error { return s.Handle(2, &Message{Step: StepDecoys}) },
		"decoy step 248 is not a valid message": func(_ *round, s *Session) error { return s.Handle(1, &Message{Step: noStep}) },
		"group 2 deviated: sum has 1 bytes":     func(_ *round, s *Session) error { return s.Handle(2, &Message{Step: StepSum, Body: []byte{1}}) },
		"table has 1 bytes":                     func(_ *round, s *Session) error { return s.SetTable([]byte{1}) },
		"SetTable is called twice":              func(r *round, s *Session) error { return errors.Join(s.SetTable(r.tables[0]), s.SetTable(r.tables[1])) },
		"ListDigests has 0 elements": func(r *round, s *Session) error {
			return s.SetAccepted(Accepted{Keys: r.accepted[0].Keys}, r.stores[0])
		},
		"retired or belongs to another process": func(r *round, s *Session) error { return s.SetAccepted(r.accepted[0], r.stores[1]) },
		"session is erased":                     func(r *round, s *Session) error { s.Erase(); return s.Handle(1, hello(r)) },
		"is not a curve point": func(r *round, s *Session) error {
			r.accepted[0].Keys[1].PublicKey = attempt.PublicKey{2}
			return s.SetAccepted(r.accepted[0], r.stores[0])
		},
		"SetAccepted is called twice": func(r *round, s *Session) error {
			return errors.Join(s.SetAccepted(r.accepted[0], r.stores[0]), s.SetAccepted(r.accepted[0], r.stores[0]))
		},
		"hello is repeated with different content": func(r *round, s *Session) error {
			return errors.Join(s.Handle(1, hello(r)), s.Handle(1, r.sessions[1].outgoing[1].Message))
		},
	} {
		r := newRound(smallPlan, 1)
		s := r.sessions[0]
		testutil.RequireErrorContains(t, apply(r, s), expectedText)
		testutil.RequireErrorContains(t, s.Handle(1, hello(r)), expectedText)
		if _, isAbort := errors.AsType[*AbortError](s.err); !isAbort || !reflect.DeepEqual(*s, Session{err: s.err}) {
			t.Errorf("%s: the session is not erased", expectedText)
		}
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	source := newRound(smallPlan, 1).source
	for expectedText, options := range map[string]Options{
		"Group is 3": {Plan: smallPlan, Group: 3, Random: source}, "is nil": {Random: source}, "no entropy": {Plan: smallPlan, Random: iotest.ErrReader(errors.New("no entropy"))},
	} {
		_, err := NewSession(options)
		testutil.RequireErrorContains(t, err, expectedText)
	}
	_, err := NewPlan(cell.Geometry{ProjectionCount: 3, CellCount: 128}, 160, 0)
	testutil.RequireErrorContains(t, err, "maxTotal is 0")
}

func TestGroupsThatDisagreeRevealNothing(t *testing.T) {
	restart := func(r *round, options Options) {
		options.Random = r.source
		r.sessions[0] = must.Get(NewSession(options))
	}
	for name, change := range map[string]func(*round){
		"round":     func(r *round) { restart(r, Options{Plan: smallPlan}) },
		"committee": func(r *round) { restart(r, Options{Plan: smallPlan, Round: r.id, Committee: [groupCount]uint8{1}}) },
		"K": func(r *round) {
			restart(r, Options{Plan: must.Get(NewPlan(smallPlan.geometry, 6, testMaxTotal)), Round: r.id})
		},
		"accepted set": func(r *round) { r.accepted[0].Hash[0] ^= 1 },
		"counts":       func(r *round) { r.accepted[0].Sum = newRound(smallPlan, 2).claimCount(2).accepted[0].Sum },
		"nonce of key": func(r *round) { r.accepted[0].Keys[1].Nonce[0] ^= 1 },
	} {
		r := newRound(smallPlan, 1).submitEntries(2)
		change(r)
		r.runSessions()
		if r.hasSent(0, StepLabels) || r.hasSent(1, StepLabels) || r.hasSent(1, StepSum) || r.hasSent(2, StepSum) {
			t.Errorf("with another %s in group 0, the circuit runs", name)
		}
	}
}

func TestMessageFormatOmitsTheBody(t *testing.T) {
	text := fmt.Sprintf("%v %x %#v", Message{Body: []byte("secret")}, Message{Body: []byte("secret")}, &Message{Body: []byte("secret")})
	testutil.RequireEqual(t, "text", text, strings.TrimSpace(strings.Repeat("combine hello of 6 bytes ", 3)))
}

// TestVectors pins every message of a round without submissions. Each group's table is zero, its
// count sum is that of no member, and its random source repeats the byte group + 1.
func TestVectors(t *testing.T) {
	r := newRound(smallPlan, 1)
	text := fmt.Appendf(nil, "round %x\nplan %x\naccepted_hash %x\n", r.id.Encode(), smallPlan.encoded, r.accepted[0].Hash)
	for group, key := range r.accepted[0].Keys {
		text = fmt.Appendf(text, "session_key %x %x\n", key.Nonce, key.PublicKey)
		r.sessions[group] = must.Get(NewSession(Options{Plan: smallPlan, Round: r.id, Group: uint8(group), Random: bytes.NewReader(bytes.Repeat([]byte{byte(group + 1)}, secretSize))}))
		clear(r.tables[group])
	}
	var lines []string
	for _, e := range r.runSessions().sent {
		lines = append(lines, fmt.Sprintf("step %02d from %d to %d context %x size %d sha256 %x\n", uint8(e.Step), e.sender, e.recipient, e.Context, len(e.Body), sha256.Sum256(e.Body)))
	}
	slices.Sort(lines)
	for _, a := range r.getResult(0).Attempts {
		lines = append(lines, fmt.Sprintf("sha256_of_attempt %x\n", sha256.Sum256(a[:])))
	}
	testutil.CheckGoldenFile(t, "testdata/vectors.txt", append(text, strings.Join(lines, "")...))
}

func FuzzHandle(f *testing.F) {
	for _, e := range newRound(smallPlan, 1).runSessions().sent {
		f.Add(uint8(e.Step), e.sender, []byte{1, 2, 3})
	}
	f.Fuzz(func(t *testing.T, step, sender uint8, offset []byte) {
		r := newRound(smallPlan, 1).claimCount(2)
		r.intercept = func(e *envelope) bool {
			for index := 0; e.Step == Step(step) && e.sender == sender && index < min(len(offset), len(e.Body)); index++ {
				e.Body[index] ^= offset[index]
			}
			return true
		}
		r.runSessions()
		for group := range uint8(groupCount) {
			if result := r.getResult(group); group != sender && result != nil && (result.IsOverflow || len(result.Attempts) > smallAttemptCount-2) {
				t.Errorf("group %d has the overflow bit %t and %d attempts", group, result.IsOverflow, len(result.Attempts))
			}
		}
	})
}

// BenchmarkSession reports the time that one group spends in its session, ahead of the round and
// from its inputs to its result.
func BenchmarkSession(b *testing.B) {
	for attemptCount, plan := range map[int]*Plan{160: defaultPlan, 640: worldPlan} {
		b.Run(fmt.Sprint("K=", attemptCount), func(b *testing.B) {
			var ahead, critical time.Duration
			for b.Loop() {
				r := newRound(plan, 1)
				exchangeMessages := func() {
					for isIdle := false; !isIdle; {
						isIdle = true
						for sender, s := range r.sessions {
							for _, outgoing := range s.TakeMessages() {
								isIdle = false
								must.Succeed(r.sessions[outgoing.Group].Handle(uint8(sender), outgoing.Message))
							}
						}
					}
				}
				start := time.Now()
				exchangeMessages()
				ahead, start = ahead+time.Since(start), time.Now()
				for group, s := range r.sessions {
					must.Succeed(errors.Join(s.SetAccepted(r.accepted[group], r.stores[group]), s.SetTable(r.tables[group])))
				}
				exchangeMessages()
				critical += time.Since(start)
				testutil.RequireEqual(b, "attempt count", len(r.getResult(0).Attempts), attemptCount)
			}
			b.ReportMetric(ahead.Seconds()*1000/float64(groupCount*b.N), "ms-ahead")
			b.ReportMetric(critical.Seconds()*1000/float64(groupCount*b.N), "ms-critical")
		})
	}
}
