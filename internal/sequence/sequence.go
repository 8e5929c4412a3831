// Package sequence combines iterators that can fail. An error is the last element of a result.
package sequence

import (
	"iter"
	"slices"
)

// FromSlice yields elements, or only err if that is not nil.
func FromSlice[T any](elements []T, isReversed bool, err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if err != nil {
			yield(*new(T), err)
			return
		}
		indexed := slices.All(elements)
		if isReversed {
			indexed = slices.Backward(elements)
		}
		indexed(func(_ int, element T) bool { return yield(element, nil) })
	}
}

// FilterMap yields the results of convert that it accepts.
func FilterMap[From, To any](input iter.Seq2[From, error], convert func(From) (_ To, isAccepted bool, _ error)) iter.Seq2[To, error] {
	return func(yield func(To, error) bool) {
		for element, err := range input {
			var converted To
			var isAccepted bool
			if err == nil {
				converted, isAccepted, err = convert(element)
			}
			if (isAccepted || err != nil) && (!yield(converted, err) || err != nil) {
				return
			}
		}
	}
}

// FlatMap yields the elements of the results of expand, in order.
func FlatMap[From, To any](input iter.Seq2[From, error], expand func(From) iter.Seq2[To, error]) iter.Seq2[To, error] {
	return func(yield func(To, error) bool) {
		for element, err := range input {
			if err != nil {
				yield(*new(To), err)
				return
			}
			for expanded, err := range expand(element) {
				if !yield(expanded, err) || err != nil {
					return
				}
			}
		}
	}
}

// Merge merges two sequences that are sorted by compare, or in reverse if isReversed. Of two equal
// elements it yields that of first.
func Merge[T any](first, second iter.Seq2[T, error], isReversed bool, compare func(a, b T) int) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		pullSecond, stop := iter.Pull2(second)
		defer stop()
		next, nextErr, hasNext := pullSecond()
		// yieldSecond yields the elements of second that precede limit, or all if that is nil.
		yieldSecond := func(limit *T) bool {
			for ; hasNext; next, nextErr, hasNext = pullSecond() {
				if nextErr == nil && limit != nil {
					if order := compare(next, *limit); order == 0 {
						continue
					} else if order > 0 != isReversed {
						break
					}
				}
				if !yield(next, nextErr) || nextErr != nil {
					return false
				}
			}
			return true
		}
		for element, err := range first {
			if err == nil && !yieldSecond(&element) || !yield(element, err) || err != nil {
				return
			}
		}
		yieldSecond(nil)
	}
}

// Count returns the number of elements.
func Count[T any](input iter.Seq2[T, error]) (count int, _ error) {
	for _, err := range input {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}
