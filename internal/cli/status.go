package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/batch"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/ledger"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [ID...]",
		Short: "Show the node's health, or the state of submitted records",
		Long: `Without an ID, show the verified height, the anonymity set, the connection to each
group and the alarms. With IDs, show the state of those submissions of this node;
the exit code is then 0 only if all are saved.`,
		Args:              cobra.ArbitraryArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	shouldWait := command.Flags().Bool("wait", false, "wait until every ID is saved")
	command.Flags().Bool("json", false, "print JSON, one object per ID")
	setMemberAction(command, func(s *memberSession, arguments []string) error {
		ids, err := parseEntryIDs(arguments)
		switch {
		case err != nil:
			return err
		case len(ids) > 0:
			return s.printEntryStatuses(ids, *shouldWait)
		case *shouldWait:
			return newInputError("--wait needs at least one ID")
		}
		return s.printNodeStatus()
	})
	return command
}

func parseEntryIDs(arguments []string) (ids []ledger.Hash, _ error) {
	for _, argument := range arguments {
		id, err := ledger.ParseHash(argument)
		if err != nil {
			return nil, newInputError("ID is %.100q, expected 64 lowercase hexadecimal digits as printed by submit or inbox", argument)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func isUnknownStatus(status client.EntryStatus) bool { return status.State == client.StateUnknown }

// fetchStatuses waits, if shouldWait, only when the outbox has all ids.
func (s *memberSession) fetchStatuses(ids []ledger.Hash, shouldWait bool) (statuses []client.EntryStatus, err error) {
	for chunk := range slices.Chunk(ids, client.MaxBatchItemCount) {
		current, err := callNode(s, func() ([]client.EntryStatus, error) { return s.client.GetEntries(s.ctx, chunk, 0) })
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, current...)
	}
	if shouldWait && !slices.ContainsFunc(statuses, isUnknownStatus) {
		s.runWithProgress("Saving", len(ids), func(sender batch.Sender) { err = sender.WaitWhilePending(s.ctx, statuses) })
	}
	return statuses, err
}

// fillEntryIDs fetches, for --json, the entry IDs of a packed record, which a list of statuses omits.
func (s *memberSession) fillEntryIDs(status *client.EntryStatus) error {
	if !s.isJSON || len(status.EntryIDs) > 0 || status.State != client.StateSaved {
		return nil
	}
	staleClient := *s.client
	staleClient.AllowsStaleReads = true
	single, err := staleClient.GetEntry(s.ctx, status.ID, 0)
	status.EntryIDs = single.EntryIDs
	return err
}

func (s *memberSession) printEntryStatus(status client.EntryStatus) error {
	return s.printResult(status, fmt.Sprintf("%s  %s\n", status.ID, formatState(status)+formatResealedID(status.RecordID)))
}

func (s *memberSession) printEntryStatuses(ids []ledger.Hash, shouldWait bool) error {
	statuses, err := s.fetchStatuses(ids, shouldWait)
	for _, status := range statuses {
		if err == nil {
			err = s.fillEntryIDs(&status)
		}
		err = cmp.Or(err, s.printEntryStatus(status))
	}
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(statuses, isUnknownStatus); index >= 0 {
		return &exitError{exitCodeNotFound, fmt.Errorf("%s was not submitted to this node: 'meridian receipt ID' finds a saved entry of any author", statuses[index].ID)}
	}
	if err := checkAbandoned(statuses); err != nil {
		return err
	}
	if unsavedCount := len(statuses) - countSaved(statuses); unsavedCount > 0 {
		return &exitError{exitCodeIncomplete, fmt.Errorf("%d of %d not saved yet: pass --wait to wait", unsavedCount, len(statuses))}
	}
	return nil
}

// printNodeStatus prints the health even if the node cannot report its status.
func (s *memberSession) printNodeStatus() error {
	health, err := s.client.GetHealth(s.ctx)
	if err != nil {
		return err
	}
	result := struct {
		*client.Status
		Health client.Health `json:"health"`
	}{Health: health}
	s.client.AllowsStaleReads = true // The output says whether the node is caught up.
	status, statusErr := s.client.GetStatus(s.ctx)
	if statusErr == nil {
		result.Status = &status
	}
	switch err := s.printResult(result, formatNodeStatus(result.Status, health)); {
	case err != nil:
		return err
	case len(health.Alarms) > 0:
		return &exitError{exitCodeAlarm, fmt.Errorf("alarm %s is active: docs/members.md lists the remedies", health.Alarms[0].Kind)}
	case !health.IsCaughtUp:
		return &exitError{exitCodeIncomplete, errors.New("the node has not caught up with the ledger yet")}
	}
	return statusErr
}

func describeReadiness(health client.Health) string {
	switch {
	case health.Membership == client.MembershipPending:
		return "pending: it receives records, and writes once the operators activate it"
	case !health.IsCaughtUp:
		return health.BehindCause
	case health.Membership != client.MembershipActive:
		return string(health.Membership)
	case slices.ContainsFunc(health.Groups, func(group client.GroupHealth) bool { return group.IsPausingRounds }):
		return "rounds are paused; submissions are queued"
	case !health.IsWritable:
		return "starting; submissions are queued"
	}
	return "ready"
}

func describeGroup(group client.GroupHealth) string {
	text := "connected to " + group.Worker
	if !group.IsConnected {
		text = strings.TrimSuffix("disconnected: "+group.ConnectionError, ": ")
	} else if !group.HasStandby {
		text += ", no standby"
	}
	if group.IsPausingRounds {
		text += "; has no quorum, which pauses rounds"
	}
	return text
}

// formatNodeStatus accepts a nil status.
func formatNodeStatus(status *client.Status, health client.Health) (text string) {
	addRow := func(label, format string, arguments ...any) {
		text += display.EscapeLine(label) + ":\t" + display.EscapeLine(fmt.Sprintf(format, arguments...)) + "\n"
	}
	addRow("Member", "%s (%s)", cmp.Or(health.Name, "not in the roster"), describeReadiness(health))
	addRow("Version", "%s", health.Version)
	if status != nil {
		addRow("Ledger ID", "%s", status.LedgerID)
		addRow("Verified", "height %d, round %d, %s; retained from height %d", status.Height, status.Round, formatLedgerTime(status.Time), status.FirstHeight)
	}
	if status != nil && status.QueuedCount >= 0 {
		addRow("Queued entries", "%d", status.QueuedCount)
	}
	addRow("Anonymity set", "%d of %d members", health.ParticipantCount, health.RosterSize)
	for _, group := range health.Groups {
		addRow("Group "+group.Name, "%s; missed %d of %d rounds", describeGroup(group), group.MissCount, len(health.Traffic))
	}
	for _, alarm := range health.Alarms {
		addRow("ALARM "+alarm.Kind, "%s", alarm.Message)
	}
	if len(health.Alarms) == 0 {
		addRow("Alarms", "none")
	}
	return text
}

func newRosterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "roster",
		Short:             "List the names of all members",
		Long:              "List the members of the configuration in force, in order of admission.",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	command.Flags().Bool("json", false, "print one JSON object per member")
	addStaleFlag(command)
	setMemberAction(command, func(s *memberSession, _ []string) error {
		members, err := callNode(s, func() ([]client.Member, error) { return s.client.ListMembers(s.ctx) })
		for _, member := range members {
			text := display.EscapeLine(member.Name)
			if member.IsRevoked {
				text += " (revoked)"
			} else if member.IsPending {
				text += " (pending)"
			}
			err = cmp.Or(err, s.printResult(member, text+"\n"))
		}
		return err
	})
	return command
}
