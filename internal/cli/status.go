package cli

import (
	"cmp"
	"fmt"
	"slices"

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
		s.runWithProgress("Saving", len(ids), func(sender batch.Sender) { err = sender.WaitUntilSaved(s.ctx, statuses) })
	}
	return statuses, err
}

func (s *memberSession) printEntryStatuses(ids []ledger.Hash, shouldWait bool) error {
	statuses, err := s.fetchStatuses(ids, shouldWait)
	for _, status := range statuses {
		err = cmp.Or(err, s.printResult(status, fmt.Sprintf("%s  %s\n", status.ID, formatState(status))))
	}
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(statuses, isUnknownStatus); index >= 0 {
		return &exitError{exitCodeNotFound, fmt.Errorf("%s was not submitted to this node: 'meridian receipt ID' finds a saved entry of any author", statuses[index].ID)}
	}
	if unsavedCount := len(statuses) - countSaved(statuses); unsavedCount > 0 {
		return &exitError{exitCodeIncomplete, fmt.Errorf("%d of %d not saved yet: pass --wait to wait", unsavedCount, len(statuses))}
	}
	return nil
}

func (s *memberSession) printNodeStatus() error {
	status, err := s.client.GetStatus(s.ctx)
	if err != nil {
		return err
	}
	health, err := s.client.GetHealth(s.ctx)
	if err != nil {
		return err
	}
	result := struct {
		client.Status
		Health client.Health `json:"health"`
	}{status, health}
	if err := s.printResult(result, formatNodeStatus(status, health)); err != nil || len(health.Alarms) == 0 {
		return err
	}
	return &exitError{exitCodeAlarm, fmt.Errorf("alarm %s is active: docs/members.md lists the remedies", health.Alarms[0].Kind)}
}

func formatNodeStatus(status client.Status, health client.Health) (text string) {
	addRow := func(label, format string, arguments ...any) {
		text += display.EscapeLine(label) + ":\t" + display.EscapeLine(fmt.Sprintf(format, arguments...)) + "\n"
	}
	state := "ready"
	if !health.IsWritable {
		state = "catching up; submissions are queued"
	}
	addRow("Member", "%s (%s)", cmp.Or(health.Name, "not in the roster"), state)
	addRow("Ledger ID", "%s", status.LedgerID)
	addRow("Verified", "height %d, round %d; retained from height %d", status.Height, status.Round, status.FirstHeight)
	addRow("Queued entries", "%d", status.QueuedCount)
	addRow("Anonymity set", "%d of %d members", health.ParticipantCount, health.RosterSize)
	for _, group := range health.Groups {
		connection := "connected to " + group.Worker
		if !group.IsConnected {
			connection = "disconnected"
		} else if !group.HasStandby {
			connection += ", no standby"
		}
		addRow("Group "+group.Name, "%s; missed %d of %d rounds", connection, group.MissCount, len(health.Traffic))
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
	setMemberAction(command, func(s *memberSession, _ []string) error {
		members, err := s.client.ListMembers(s.ctx)
		for _, member := range members {
			text := display.EscapeLine(member.Name)
			if member.IsRevoked {
				text += " (revoked)"
			}
			err = cmp.Or(err, s.printResult(member, text+"\n"))
		}
		return err
	})
	return command
}
