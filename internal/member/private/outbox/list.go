package outbox

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/internal/sequence"
)

// Filter selects submissions. A zero field selects all.
type Filter struct {
	Outcome   Outcome
	Recipient string
	// Since and Until bound Request.GetTime, inclusively.
	Since, Until *int64
	// EndSequence excludes the submissions from this sequence on.
	EndSequence uint64
	// HasBody selects the submissions in the log, and those whose body the history keeps.
	HasBody bool
	// Refine, if not nil, replaces the comparison with Outcome, which then only selects the
	// groups of the history. It must not call the outbox.
	Refine func(*Progress) bool
}

func (f *Filter) getTag() tag {
	if f.HasBody {
		return tag{hasBody: true}
	}
	return tag{outcome: f.Outcome, recipient: f.Recipient}
}

func (f *Filter) overlapsTimes(first, last int64) bool {
	return (f.Since == nil || *f.Since <= last) && (f.Until == nil || first <= *f.Until)
}

// ContainsTime reports whether Since and Until admit a time.
func (f *Filter) ContainsTime(unixMilliseconds int64) bool {
	return f.overlapsTimes(unixMilliseconds, unixMilliseconds)
}

func (f *Filter) containsSequence(sequence uint64) bool {
	return f.EndSequence == 0 || sequence < f.EndSequence
}

func (f *Filter) matchesFields(progress *Progress, recipients []string, submittedAt int64) bool {
	isSelected := f.Outcome == OutcomeAny || f.Outcome == progress.Outcome
	if f.Refine != nil {
		isSelected = f.Refine(progress)
	}
	return isSelected && (f.Recipient == "" || slices.Contains(recipients, f.Recipient)) && f.ContainsTime(progress.getTime(submittedAt))
}

// Matches reports whether f, without HasBody, selects r.
func (f *Filter) Matches(r *Request) bool {
	return f.matchesFields(&r.Progress, r.Recipients, r.SubmittedAt)
}

// listLive returns the selected submissions of the log in ascending order.
func (o *Outbox) listLive(f *Filter) (selected []*liveRequest) {
	o.mutex.Lock()
	for _, r := range o.live.requests {
		if !r.isRemoved && r.kind.IsSubmission() && !r.isChunk && f.containsSequence(r.sequence) && f.matchesFields(&r.progress, r.recipients, r.submittedAt) {
			selected = append(selected, r)
		}
	}
	o.mutex.Unlock()
	slices.SortFunc(selected, func(a, b *liveRequest) int { return cmp.Compare(a.sequence, b.sequence) })
	return selected
}

// rereadRequest reads a submission that listLive returned, wherever it has moved since.
func (o *Outbox) rereadRequest(listed *liveRequest) (*Request, error) {
	request, err := o.ReadRequest(listed.number)
	if errors.Is(err, ErrNotFound) {
		return o.history.findRequest(computeSequenceKey(listed.sequence))
	}
	return request, err
}

// errStopped ends a walk whose consumer needs no more requests.
var errStopped = errors.New("iteration stopped")

// ListRequests yields the selected submissions in the order of their sequences, starting
// after the sequence cursor, or at either end if cursor is 0. An error is the last value.
func (o *Outbox) ListRequests(f Filter, cursor uint64, isDescending bool) iter.Seq2[*Request, error] {
	return func(yield func(*Request, error) bool) {
		walk := historyWalk{history: o.history, filter: &f, cursor: cursor, isDescending: isDescending}
		// The log is listed first, so a compaction can repeat a submission but not hide it.
		live := o.listLive(&f)
		if isDescending {
			slices.Reverse(live)
		}
		yieldRequest := func(request *Request) error {
			if !walk.isAfter(request.Sequence, cursor) {
				return nil
			}
			cursor = request.Sequence
			if f.Matches(request) && !yield(request, nil) {
				return errStopped
			}
			return nil
		}
		// yieldLiveRequests stops before the sequence end, unless that is 0.
		yieldLiveRequests := func(end uint64) (err error) {
			for ; err == nil && len(live) > 0 && (end == 0 || walk.isAfter(end, live[0].sequence)); live = live[1:] {
				if walk.isAfter(live[0].sequence, cursor) {
					request, readErr := o.rereadRequest(live[0])
					if readErr != nil {
						return readErr
					}
					err = yieldRequest(request)
				}
			}
			return err
		}
		walk.visitRequest = func(request *Request) error {
			if err := yieldLiveRequests(request.Sequence); err != nil {
				return err
			}
			return yieldRequest(request)
		}
		err := walk.visitAll(o.GetLastSequence())
		if err == nil {
			err = yieldLiveRequests(0)
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

// CountRequests returns the number of submissions that f selects. HasBody must be false.
func (o *Outbox) CountRequests(f Filter) (int, error) {
	return o.countConsistently(func() (int, error) {
		count := len(o.listLive(&f))
		walk := historyWalk{history: o.history, filter: &f, groupTotal: &count, visitRequest: func(*Request) error {
			count++
			return nil
		}}
		err := walk.visitAll(o.GetLastSequence())
		return count, err
	})
}

// CountRetainedBodies returns the number of submissions whose body the history keeps.
func (o *Outbox) CountRetainedBodies() (int, error) {
	return o.countHistoryRequests(Filter{HasBody: true})
}

// countHistoryRequests counts with the index alone, so f must select whole groups.
func (o *Outbox) countHistoryRequests(f Filter) (count int, _ error) {
	walk := historyWalk{history: o.history, filter: &f, groupTotal: &count}
	err := walk.visitAll(o.GetLastSequence())
	return count, err
}

// FindSequence returns the first submission from a positive sequence on, or ErrNotFound.
func (o *Outbox) FindSequence(sequence uint64) (*Request, error) {
	for request, err := range o.ListRequests(Filter{}, sequence-1, false) {
		return request, err
	}
	return nil, ErrNotFound
}

// Span is a range of sequences, and the inclusive range of the times at which the history's
// submissions among them were saved.
type Span struct {
	FirstSequence, EndSequence uint64
	Since, Until               time.Time
}

// spanLevel is the level of the groups that ListSpans yields.
const spanLevel = 2

// ListSpans yields the spans with saved submissions, from that of the sequence cursor, or from either
// end if cursor is 0. A span's times reach back to the previous span's, since the first copy of a
// repeated record can precede its submission.
func (o *Outbox) ListSpans(cursor uint64, isDescending bool) iter.Seq2[Span, error] {
	const shift = spanLevel * groupBits
	readTimes := func(number uint64) (timeRange, error) {
		_, timesKey, _ := group{tag{outcome: OutcomeCertified}, spanLevel, number}.computeKeys()
		times, err := o.history.findValue(timesKey)
		return timeRange(times), err
	}
	var numbers []uint64
	for number := range o.GetLastSequence()>>shift + 1 {
		if cursor == 0 || number == cursor>>shift || number < cursor>>shift == isDescending {
			numbers = append(numbers, number)
		}
	}
	return sequence.FilterMap(sequence.FromSlice(numbers, isDescending, nil), func(number uint64) (Span, bool, error) {
		times, err := readTimes(number)
		previousTimes, previousErr := readTimes(number - 1) // empty for the first span
		first, last := times.getBounds()
		_, previousLast := previousTimes.getBounds()
		return Span{number << shift, (number + 1) << shift, time.UnixMilli(min(first, previousLast+1)), time.UnixMilli(last + 1)}, times != 0, cmp.Or(err, previousErr)
	})
}

// GetLastSequence returns the sequence of the latest submission.
func (o *Outbox) GetLastSequence() uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.lastSequence
}

// historyWalk visits the submissions of the history that filter selects.
type historyWalk struct {
	history      *history
	filter       *Filter
	cursor       uint64
	isDescending bool
	visitRequest func(*Request) error
	// groupTotal, if not nil, gains the size of each group that is selected as a whole,
	// whose requests are then not visited.
	groupTotal *int
}

// isAfter reports whether sequence follows cursor in the walk's direction.
func (w *historyWalk) isAfter(sequence, cursor uint64) bool {
	if w.isDescending {
		return cursor == 0 || sequence < cursor
	}
	return sequence > cursor
}

func (w *historyWalk) visitAll(lastSequence uint64) error {
	return w.visitGroups(topLevel, 0, lastSequence>>(topLevel*groupBits)+1, math.MaxUint64)
}

// visitGroups visits those of count consecutive groups whose number, modulo 64, is a bit
// of mask. A group of level 0 is one sequence.
func (w *historyWalk) visitGroups(level uint8, firstNumber, count, mask uint64) error {
	for step := range count {
		number := firstNumber + step
		furthestSequence := (number+1)<<(level*groupBits) - 1
		if w.isDescending {
			number = firstNumber + count - 1 - step
			furthestSequence = number << (level * groupBits)
		}
		if mask>>(number%(1<<groupBits))&1 == 0 || !w.isAfter(furthestSequence, w.cursor) || !w.filter.containsSequence(number<<(level*groupBits)) {
			continue
		}
		if err := w.visitGroup(group{w.filter.getTag(), level, number}); err != nil {
			return err
		}
	}
	return nil
}

func (w *historyWalk) visitGroup(g group) error {
	if g.level == 0 {
		return w.visitSequence(g.number)
	}
	countKey, timesKey, childrenKey := g.computeKeys()
	times, err := w.history.findValue(timesKey)
	first, last := timeRange(times).getBounds()
	if err != nil || times == 0 || !w.filter.overlapsTimes(first, last) {
		return err
	}
	lastSequence := (g.number+1)<<(g.level*groupBits) - 1
	if w.groupTotal != nil && w.filter.ContainsTime(first) && w.filter.ContainsTime(last) && w.filter.containsSequence(lastSequence) {
		count, err := w.history.findValue(countKey)
		*w.groupTotal += int(count)
		return err
	}
	children, err := w.history.findValue(childrenKey)
	if err != nil {
		return err
	}
	return w.visitGroups(g.level-1, g.number<<groupBits, 1<<groupBits, children)
}

func (w *historyWalk) visitSequence(sequence uint64) error {
	request, err := w.history.findRequest(computeSequenceKey(sequence))
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if err != nil || !w.filter.Matches(request) || w.filter.HasBody && !request.HasBody() {
		return err
	}
	return w.visitRequest(request)
}

// countConsistently repeats count until no compaction has moved a request meanwhile.
func (o *Outbox) countConsistently(count func() (int, error)) (int, error) {
	for {
		size := o.history.size.Load()
		if total, err := count(); err != nil || size == o.history.size.Load() {
			return total, err
		}
	}
}
