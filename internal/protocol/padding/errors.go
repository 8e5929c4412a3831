package padding

import (
	"errors"
	"fmt"
)

// UnknownSuspect is the AbortError.Suspect of a failure that does not identify one group.
const UnknownSuspect = -1

var (
	// ErrTooFewDecoys means that fewer than 2K decoys were accepted. No group need be at fault.
	ErrTooFewDecoys = errors.New("too few accepted decoys")
	// ErrErased means that Session.Erase has been called.
	ErrErased = errors.New("session is erased")
)

// AbortError ends a session, and voids its round. It holds no secret.
type AbortError struct {
	// Suspect is the group that deviated, provided that only one did, or UnknownSuspect.
	Suspect int
	Err     error
}

func (e *AbortError) Error() string {
	if e.Suspect == UnknownSuspect {
		return fmt.Sprintf("padding: %v", e.Err)
	}
	return fmt.Sprintf("padding: group %d deviated: %v", e.Suspect, e.Err)
}

func (e *AbortError) Unwrap() error { return e.Err }

func newAbortError(suspect int, format string, arguments ...any) error {
	return &AbortError{Suspect: suspect, Err: fmt.Errorf(format, arguments...)}
}
