package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/batch"
	"meridian.example/meridian/internal/cli/display"
)

// slowBatchLength is the length from which a batch with one ordering key gets a notice.
const slowBatchLength = 20

type submitFlags struct {
	batch.Options
	isJSONLines, shouldWait bool
}

// submitOutput is the JSON form of one submission's result.
type submitOutput struct {
	client.EntryStatus
	Source string `json:"source"`
}

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit [FILE...]",
		Short: "Post files or JSON Lines batches as sealed records or entries",
		Long: `Post each FILE, or standard input, as one record. A .jsonl or .ndjson file is a
batch with one record per line. Without --to, every member can read what you post.

All input is validated before anything is posted. Running the same command again
resumes it and posts nothing twice; to post equal input anew, pass a new --batch-id.

Records with one ordering key are saved in order, one per round. By default all
records share a key, so use --ordering-field or --unordered for large batches.
A fast batch shows in the entry counts, from which a dishonest server can find
its author.`,
		Example: `  meridian submit --to carrier,insurer --wait event.json
  meridian submit --to carrier --ordering-field container discharge.jsonl
  echo 'Berth 4 is closed' | meridian submit`,
		Args: cobra.ArbitraryArgs,
	}
	f, flags := new(submitFlags), command.Flags()
	flags.StringSliceVar(&f.Recipients, "to", nil, "seal to the members with these comma-separated `NAMES`")
	flags.BoolVar(&f.IsPublic, "public", false, "post unencrypted, for every member to read for ever")
	command.MarkFlagsMutuallyExclusive("to", "public")
	flags.BoolVar(&f.isJSONLines, "jsonl", false, "read one record per line (default: by file extension)")
	flags.StringVar(&f.BatchID, "batch-id", "", "`NAME` under which each record is posted once (default: each file's content)")
	flags.StringVar(&f.OrderingKey, "ordering-key", "", "ordering `KEY` of all records")
	flags.StringVar(&f.OrderingField, "ordering-field", "", "`PATH` of the JSON field with each record's ordering key, such as epcList.0")
	flags.BoolVar(&f.IsUnordered, "unordered", false, "save the records in any order")
	flags.BoolVar(&f.shouldWait, "wait", false, "wait until every record is saved")
	flags.Bool("json", false, "print one JSON object per record")
	command.MarkFlagsMutuallyExclusive("ordering-key", "ordering-field", "unordered")
	location := setMemberAction(command, f.submitFiles)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("to", location.completeRecipients))
	return command
}

func (f *submitFlags) submitFiles(s *memberSession, paths []string) error {
	if !f.IsPublic && !s.command.Flags().Changed("to") {
		return newInputError("no audience: pass --to NAMES to seal the records, or --public to let every member read them for ever")
	}
	if !f.IsPublic {
		if err := f.checkRecipients(s); err != nil {
			return err
		}
	}
	builder, err := f.readInputs(s, paths)
	if err != nil {
		return err
	}
	totalCount := len(builder.Submissions)
	if totalCount >= slowBatchLength && f.OrderingField == "" && !f.IsUnordered {
		s.printNotice("All %d records share one ordering key, so one is saved per round. --ordering-field and --unordered are faster.", totalCount)
	}
	var statuses []client.EntryStatus
	s.runWithProgress("Queueing", totalCount, func(sender batch.Sender) { statuses, err = sender.QueueSubmissions(s.ctx, builder.Submissions) })
	if repeatedCount := countSaved(statuses); repeatedCount > 0 {
		s.printNotice("%d of %d already saved by an earlier run. To post equal input again, pass a new --batch-id.", repeatedCount, totalCount)
	}
	if err == nil && f.shouldWait {
		s.runWithProgress("Saving", totalCount, func(sender batch.Sender) { err = sender.WaitUntilSaved(s.ctx, statuses) })
	}
	for index, status := range statuses {
		source := builder.Sources[index]
		if err := s.printResult(submitOutput{status, source}, fmt.Sprintf("%s  %s  %s\n", status.ID, formatState(status), display.EscapeLine(source))); err != nil {
			return err
		}
	}
	if len(statuses) > 0 {
		audience := "readable by every member"
		if f.Recipients != nil {
			audience = "sealed to " + strings.Join(f.Recipients, ", ")
		}
		s.printNotice("%d of %d accepted by the node, %d saved; %s.", len(statuses), totalCount, countSaved(statuses), audience)
	}
	if err != nil {
		s.printNotice("Run the same command again to resume; nothing is posted twice.")
	}
	return err
}

func countSaved(statuses []client.EntryStatus) (count int) {
	for _, status := range statuses {
		if status.State == client.StateSaved {
			count++
		}
	}
	return count
}

// checkRecipients refuses an empty --to, which an unset shell variable produces, so
// that a confidential record is not posted unencrypted. Revocation is left to the
// node, which accepts the repetition of an earlier request.
func (f *submitFlags) checkRecipients(s *memberSession) error {
	if count := len(f.Recipients); count == 0 || count > client.MaxRecipientCount {
		return newInputError("--to has %d names, expected 1 to %d", count, client.MaxRecipientCount)
	}
	members, err := callNode(s, func() ([]client.Member, error) { return s.client.ListMembers(s.ctx) })
	if err != nil {
		return err
	}
	for index := range f.Recipients {
		name := strings.TrimSpace(f.Recipients[index])
		if !slices.ContainsFunc(members, func(member client.Member) bool { return member.Name == name }) {
			return newInputError("--to names %.100q, which is not a member: 'meridian roster' lists all names", name)
		}
		f.Recipients[index] = name
	}
	return nil
}

// readInputs reads in a goroutine, because a signal does not interrupt a read of a pipe.
func (f *submitFlags) readInputs(s *memberSession, paths []string) (*batch.Builder, error) {
	if len(paths) == 0 {
		if isTerminal(s.command.InOrStdin()) {
			return nil, newInputError("no input: name a FILE, pipe data to the command, or pass - to type it")
		}
		paths = []string{"-"}
	}
	builder, result := batch.NewBuilder(f.Options), make(chan error, 1)
	go func() {
		defer close(result)
		for _, path := range paths {
			if err := f.readInput(s.command, builder, path); err != nil {
				result <- newInputError("%w\nNothing was posted", err)
				return
			}
		}
	}()
	select {
	case err := <-result:
		return builder, err
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

func (f *submitFlags) readInput(command *cobra.Command, builder *batch.Builder, path string) error {
	name, input := "stdin", command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		name, input = path, file
	}
	hasExtension := slices.Contains([]string{".jsonl", ".ndjson"}, strings.ToLower(filepath.Ext(path)))
	if f.isJSONLines || (hasExtension && !command.Flags().Changed("jsonl")) {
		return builder.AddLines(name, input)
	}
	return builder.AddDocument(name, input)
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// runWithProgress calls run with a sender that draws a progress bar if standard error
// is a terminal. A failure to draw does not affect the submissions.
func (s *memberSession) runWithProgress(description string, totalCount int, run func(batch.Sender)) {
	output := s.command.ErrOrStderr()
	if !isTerminal(output) {
		output = io.Discard
	}
	bar := progressbar.NewOptions(totalCount, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
		progressbar.OptionSetWidth(24), progressbar.OptionShowCount(), progressbar.OptionSetRenderBlankState(true), progressbar.OptionClearOnFinish())
	run(batch.Sender{
		Client:     s.client,
		OnProgress: func(completedCount int) { _ = bar.Set(completedCount) },
		OnRetry: func(err error) {
			_ = bar.Clear()
			s.reportRetry(err)
			_ = bar.RenderBlank()
		},
	})
	_ = bar.Clear()
}
