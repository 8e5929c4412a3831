package padding

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/must"
)

// computeSums returns each group's sum over members whose counts add up to total.
func computeSums(total int) (sums [groupCount]count.Sum) {
	random := rand.NewChaCha8([32]byte{byte(total)})
	for remaining := total; remaining >= 0; remaining -= count.MaxAllowance {
		proof, shares, err := count.Prove(nil, min(remaining, count.MaxAllowance), count.MaxAllowance, random)
		must.Succeed(err)
		for group := range uint8(groupCount) {
			sums[group].Add(must.Get(count.NewClaim(count.Statement{Allowance: count.MaxAllowance, Group: group}, &proof, &shares[group])))
		}
	}
	return sums
}

type delivery struct {
	sender, recipient uint8
	message           *Message
}

// network connects three sessions, and delivers their messages in a seeded order.
type network struct {
	sessions   [groupCount]*Session
	decoyCount int
	random     *rand.Rand
	pending    []delivery
	// intercept may modify a message before it is queued.
	intercept func(delivery)
}

func newOptions(group uint8, attemptCount, seed int) Options {
	return Options{Binding: [32]byte{1}, Group: group, AttemptCount: attemptCount, MaxTotal: 100 * attemptCount,
		Random: rand.NewChaCha8([32]byte{group, byte(seed), byte(seed >> 8)})}
}

func newOrder(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

func newNetwork(attemptCount, seed int) *network {
	n := &network{decoyCount: 5 * attemptCount, random: newOrder(seed), intercept: func(delivery) {}}
	for group := range uint8(groupCount) {
		n.sessions[group] = must.Get(NewSession(newOptions(group, attemptCount, seed)))
	}
	return n
}

func (n *network) collectMessages() {
	for sender, session := range n.sessions {
		for _, outgoing := range session.TakeMessages() {
			item := delivery{uint8(sender), outgoing.Group, new(Message)}
			must.Succeed(codec.Unmarshal(codec.Marshal(outgoing.Message), item.message))
			n.intercept(item)
			n.pending = append(n.pending, item)
		}
	}
}

// deliverMessages delivers up to limit messages, each twice. Sessions retain their errors.
func (n *network) deliverMessages(limit int) {
	for n.collectMessages(); limit > 0 && len(n.pending) > 0; limit-- {
		index := n.random.IntN(len(n.pending))
		item := n.pending[index]
		n.pending = slices.Delete(n.pending, index, index+1)
		for range 2 {
			_ = n.sessions[item.recipient].Handle(item.sender, item.message)
		}
		clear(item.message.Body)
		n.collectMessages()
	}
}

const unlimited = 100

func (n *network) runSessions(sums [groupCount]count.Sum) {
	for _, group := range n.random.Perm(groupCount) {
		n.deliverMessages(n.random.IntN(10))
		_ = n.sessions[group].SetAccepted([32]byte{2}, sums[group], n.decoyCount)
	}
	n.deliverMessages(unlimited)
}

// listSelected checks that the groups agree, and returns the positions all of whose keys remain in the sum.
func (n *network) listSelected(t *testing.T) (positions []int) {
	t.Helper()
	var results [groupCount]*Result
	for group, session := range n.sessions {
		result, isDone := session.Result()
		if !isDone {
			t.Fatalf("group %d has no result: %v", group, session.err)
		}
		results[group] = result
		if result.Transcript != results[0].Transcript || result.IsOverflow != results[0].IsOverflow || !slices.Equal(result.Decoys, results[0].Decoys) {
			t.Fatalf("groups 0 and %d disagree", group)
		}
	}
	for position := range results[0].Decoys {
		var hasKey [groupCount]bool
		for key := range hasKey {
			hasKey[key] = results[key].AddsOwnKey[position] != results[(key+2)%groupCount].AddsNextKey[position]
		}
		if hasKey[0] != hasKey[1] || hasKey[0] != hasKey[2] {
			t.Fatalf("position %d has keys %v", position, hasKey)
		}
		if hasKey[0] {
			positions = append(positions, position)
		}
	}
	return positions
}

func TestTableIsFilledToAttemptCount(t *testing.T) {
	for _, attemptCount := range []int{1, 2, 3, 4, 7, 128} {
		for seed, total := range []int{0, 1, attemptCount / 2, attemptCount - 1, attemptCount, attemptCount + 1, 3 * attemptCount} {
			n := newNetwork(attemptCount, 10*attemptCount+seed)
			n.decoyCount = 2*attemptCount + seed
			n.runSessions(computeSums(total))
			selected, result := n.listSelected(t), n.sessions[0].result
			if len(selected) != max(0, attemptCount-total) || result.IsOverflow != (total > attemptCount) {
				t.Errorf("K=%d, n=%d: %d decoys are selected, and overflow is %t", attemptCount, total, len(selected), result.IsOverflow)
			}
			if distinct := slices.Compact(slices.Sorted(slices.Values(result.Decoys))); len(distinct) != 2*attemptCount || int(slices.Max(distinct)) >= n.decoyCount {
				t.Errorf("K=%d: choice among %d decoys is %v", attemptCount, n.decoyCount, result.Decoys)
			}
		}
	}
}

func TestThreeShortMessagesRemainAfterSetAccepted(t *testing.T) {
	n := newNetwork(128, 0)
	n.intercept = func(item delivery) {
		if item.message.Step > StepSetup || bytes.Contains(item.message.Body, n.sessions[item.sender].coin[:]) {
			t.Errorf("%v or its coin precedes SetAccepted", item.message)
		}
	}
	n.deliverMessages(unlimited)
	n.intercept = func(item delivery) {
		if len(item.message.Body) > 512 {
			t.Errorf("%v follows SetAccepted", item.message)
		}
	}
	for group, sum := range computeSums(8) {
		must.Succeed(n.sessions[group].SetAccepted([32]byte{}, sum, n.decoyCount))
	}
	for range 3 {
		n.collectMessages()
		for _, item := range n.pending {
			must.Succeed(n.sessions[item.recipient].Handle(item.sender, item.message))
		}
		n.pending = nil
	}
	if selected := n.listSelected(t); len(selected) != 120 {
		t.Errorf("%d decoys are selected, expected 120", len(selected))
	}
}

func TestTranscriptCoversEveryInput(t *testing.T) {
	sums, transcripts := computeSums(1), map[[32]byte]bool{}
	for _, test := range []struct{ binding, seed, accepted, extraDecoys byte }{{}, {binding: 1}, {seed: 1}, {accepted: 1}, {extraDecoys: 1}} {
		n := newNetwork(2, 0)
		for group := range uint8(groupCount) {
			options := newOptions(group, 2, int(test.seed))
			options.Binding[1] = test.binding
			n.sessions[group] = must.Get(NewSession(options))
			must.Succeed(n.sessions[group].SetAccepted([32]byte{test.accepted}, sums[group], 4+int(test.extraDecoys)))
		}
		n.deliverMessages(unlimited)
		n.listSelected(t)
		if transcripts[n.sessions[0].result.Transcript] {
			t.Errorf("transcript does not depend on %+v", test)
		}
		transcripts[n.sessions[0].result.Transcript] = true
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for name, modify := range map[string]func(*Options){
		"Group":        func(o *Options) { o.Group = groupCount },
		"AttemptCount": func(o *Options) { o.AttemptCount = 0 },
		"MaxTotal":     func(o *Options) { o.MaxTotal = 0 },
		"nil Random":   func(o *Options) { o.Random = nil },
		"empty Random": func(o *Options) { o.Random = bytes.NewReader(nil) },
	} {
		options := newOptions(0, 4, 0)
		modify(&options)
		if _, err := NewSession(options); err == nil {
			t.Errorf("NewSession accepts an invalid option: %s", name)
		}
	}
}

func TestTooFewDecoysReleaseNoOpening(t *testing.T) {
	n := newNetwork(4, 0)
	n.deliverMessages(unlimited)
	if err := n.sessions[0].SetAccepted([32]byte{}, count.Sum{}, 7); !errors.Is(err, ErrTooFewDecoys) || n.sessions[0].TakeMessages() != nil {
		t.Errorf("error is %v, expected ErrTooFewDecoys and no message", err)
	}
}

func TestMaskCoversOneAcceptedSet(t *testing.T) {
	n := newNetwork(4, 0)
	n.runSessions(computeSums(1))
	if err := n.sessions[0].SetAccepted([32]byte{3}, computeSums(2)[0], n.decoyCount); err == nil || n.sessions[0].TakeMessages() != nil {
		t.Errorf("second SetAccepted returns %v, expected an error and no message", err)
	}
}

func TestEraseOverwritesSecrets(t *testing.T) {
	n := newNetwork(16, 0)
	n.runSessions(computeSums(1))
	for group, s := range n.sessions {
		peer := s.listPeers()[0]
		result, pad, hello, accepted := s.result, s.pairs[peer].input.Pad, s.received[StepHello][peer].Body, s.accepted
		s.Erase()
		if slices.Contains(slices.Concat(result.AddsOwnKey, result.AddsNextKey), true) || slices.Max(slices.Concat(pad, hello, s.pairs[peer].seed[:])) != 0 ||
			accepted.sum.OpenMasked(&count.Mask{}) != (count.Share{}) {
			t.Errorf("group %d retains a secret", group)
		}
		if _, isDone := s.Result(); isDone || !errors.Is(s.Handle(peer, &Message{}), ErrErased) {
			t.Errorf("group %d is usable after Erase", group)
		}
	}
}

func TestFormatOmitsBody(t *testing.T) {
	if text := fmt.Sprintf("%+v", &Message{Step: StepSetup, Body: []byte{1, 2}}); text != "padding setup of 2 bytes" {
		t.Errorf("text is %q", text)
	}
}

// The benchmarks measure all three groups together.
func BenchmarkSessions(b *testing.B) {
	sums := computeSums(3)
	for _, attemptCount := range []int{4, 128} {
		b.Run(fmt.Sprintf("K=%d/setup", attemptCount), func(b *testing.B) {
			for b.Loop() {
				newNetwork(attemptCount, 0).deliverMessages(unlimited)
			}
		})
		b.Run(fmt.Sprintf("K=%d/accepted", attemptCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				n := newNetwork(attemptCount, 0)
				n.deliverMessages(unlimited)
				b.StartTimer()
				n.runSessions(sums)
			}
		})
	}
}
