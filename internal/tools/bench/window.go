package bench

import (
	"fmt"
	"time"
)

// Window is the part of the load from the offset From until before Until. An Until of 0 means its end.
type Window struct{ From, Until time.Duration }

func (w Window) validate(duration time.Duration) error {
	if w.From < 0 || w.From >= duration || w.Until != 0 && w.Until <= w.From {
		return fmt.Errorf("from is %s and until %s, expected 0s <= from < until, and from below the duration of %s", w.From, w.Until, duration)
	}
	return nil
}

func (w Window) contains(offset time.Duration) bool {
	return offset >= w.From && (w.Until == 0 || offset < w.Until)
}
