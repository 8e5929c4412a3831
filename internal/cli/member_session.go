package cli

// What the commands that call a member node share: flags, errors and output.

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/batch"
	"meridian.example/meridian/internal/cli/display"
)

// The exit codes of the member commands, besides 0 and 1.
const (
	exitCodeInvalidInput = 2
	exitCodeNoAccess     = 3
	exitCodeNotFound     = 4
	exitCodeIncomplete   = 5
	exitCodeAlarm        = 6
	exitCodeRefused      = 7
)

// retryNoticeInterval is the shortest time between two notices about a busy node.
const retryNoticeInterval = 10 * time.Second

const memberCommandHelp = `

The node is selected by --config, or by --url and --token-file. Their defaults are
MERIDIAN_CONFIG, MERIDIAN_URL and MERIDIAN_TOKEN_FILE.

Exit codes: 0 success, 1 other failure, 2 invalid input, 3 node unreachable or token
refused, 4 not found or pruned, 5 incomplete (run again), 6 active alarm or records
may be missing, 7 refused or never saved.`

func newInputError(format string, arguments ...any) error {
	return &exitError{exitCodeInvalidInput, fmt.Errorf(format, arguments...)}
}

// memberSession is one run of a command against a member node.
type memberSession struct {
	ctx     context.Context
	command *cobra.Command
	client  *client.Client
	isJSON  bool
	// reportMutex guards retryNoticeTime.
	retryNoticeTime time.Time
	reportMutex     sync.Mutex
}

// setMemberAction adds the flags that select a node, and makes command run action.
func setMemberAction(command *cobra.Command, action func(s *memberSession, arguments []string) error) *nodeLocation {
	location := addNodeFlags(command)
	timeout := command.Flags().Duration("timeout", 0, "stop after this `DURATION`, such as 90s (default: no limit)")
	command.Long += memberCommandHelp
	convertUsageError := func(_ *cobra.Command, err error) error {
		return newInputError("%w\nRun '%s --help' for usage", err, command.CommandPath())
	}
	command.SetFlagErrorFunc(convertUsageError)
	validateArguments := command.Args
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if err := cmp.Or(validateArguments(command, arguments), command.ValidateFlagGroups()); err != nil {
			return convertUsageError(command, err)
		} else if *timeout < 0 {
			return newInputError("--timeout is %v, expected a positive duration", *timeout)
		}
		return nil
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		nodeClient, err := location.newClient()
		if err != nil {
			return &exitError{exitCodeInvalidInput, err}
		}
		defer nodeClient.Close()
		ctx := command.Context()
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, *timeout, fmt.Errorf("--timeout %v has elapsed", *timeout))
			defer cancel()
		}
		s := &memberSession{ctx: ctx, command: command, client: nodeClient}
		// These fail only for a command without the flag.
		s.isJSON, _ = command.Flags().GetBool("json")
		nodeClient.AllowsStaleReads, _ = command.Flags().GetBool("stale")
		nodeClient.OnRetry = s.reportRetry
		if err = s.checkCounterparty(); err == nil {
			err = action(s, arguments)
		}
		return explainNodeError(ctx, location, err)
	}
	return location
}

// explainNodeError gives err an exit code and, where the cause is known, a next step.
func explainNodeError(ctx context.Context, location *nodeLocation, err error) error {
	if _, hasCode := errors.AsType[*exitError](err); err == nil || hasCode {
		return err
	}
	if ctx.Err() != nil {
		return &exitError{exitCodeIncomplete, context.Cause(ctx)}
	}
	if errors.Is(err, client.ErrForeignResponse) {
		return &exitError{exitCodeNoAccess, fmt.Errorf("no answer from the node at %s: %w\nCheck the address, the proxy, and that 'meridian member' is running", location.url, err)}
	}
	switch client.GetStatusCode(err) {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge:
		return &exitError{exitCodeInvalidInput, err}
	case http.StatusUnauthorized:
		return &exitError{exitCodeNoAccess, fmt.Errorf("the node at %s refused the token in %s: use the file that its api_token_file names", location.url, location.tokenPath)}
	case http.StatusForbidden:
		return &exitError{exitCodeNoAccess, err}
	case http.StatusConflict:
		return &exitError{exitCodeRefused, err}
	case http.StatusNotFound:
		return &exitError{exitCodeNotFound, err}
	case http.StatusGone:
		return &exitError{exitCodeNotFound, fmt.Errorf("%w: use a node that retains the block", err)}
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return &exitError{exitCodeIncomplete, fmt.Errorf("%w: run the command again later", err)}
	}
	if failure, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return &exitError{exitCodeNoAccess, fmt.Errorf("the node at %s is not trusted: %w\nPass its certificate authority as --ca-file", location.url, failure.Err)}
	}
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return &exitError{exitCodeNoAccess, fmt.Errorf("no answer from the node at %s: %w\nCheck the address, and that 'meridian member' is running", location.url, failure.Err)}
	}
	return err
}

// callNode repeats request while the node is busy.
func callNode[T any](s *memberSession, request func() (T, error)) (T, error) {
	return batch.RetryWhileBusy(s.ctx, s.reportRetry, request)
}

func (s *memberSession) reportRetry(err error) {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	if time.Since(s.retryNoticeTime) >= retryNoticeInterval {
		s.retryNoticeTime = time.Now()
		s.printNotice("Waiting for the node: %v", err)
	}
}

// printNotice writes one line to standard error, so standard output holds only results.
func (s *memberSession) printNotice(format string, arguments ...any) {
	fmt.Fprintln(s.command.ErrOrStderr(), display.EscapeLine(fmt.Sprintf(format, arguments...)))
}

// printResult writes value as a line of JSON if --json is set, and otherwise text.
func (s *memberSession) printResult(value any, text string) error {
	if s.isJSON {
		return writeJSONLine(s.command.OutOrStdout(), value)
	}
	return printReport(s.command, text)
}

// ignoreSignal returns nil if a signal ended the command, and otherwise err.
func (s *memberSession) ignoreSignal(err error) error {
	select {
	case <-s.command.Context().Done():
		return nil
	default:
		return err
	}
}
