package cli

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

func TestSignalJustAfterTheEndOfAPipeDiscardsItsInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(20*time.Millisecond, cancel).Stop()
		command := new(cobra.Command)
		command.SetIn(strings.NewReader("the first half of a record"))
		if _, err := new(submitFlags).readInputs(&memberSession{ctx: ctx, command: command}, nil); !errors.Is(err, context.Canceled) {
			t.Errorf("error is %v, expected %v", err, context.Canceled)
		}
		time.Sleep(time.Second) // The reading goroutine must end within the bubble.
	})
}
