package cli

// How submit reads its files, and --dry-run, which stops there.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/batch"
	"meridian.example/meridian/internal/cli/display"
)

// assumedRequestAge is the age that a node assumes for a request without a first submission time.
const assumedRequestAge = 24 * time.Hour

// signalGracePeriod is the wait after the end of a pipe. Ctrl-C also ends the pipe's producer,
// and the end of its truncated output can arrive before the signal.
const signalGracePeriod = 100 * time.Millisecond

// flagNamesByFormat has the flags that apply to only one value of --split.
var flagNamesByFormat = map[batch.Format][]string{
	batch.FormatCSV:  {"delimiter", "quotes", "header-line", "columns", "summary-rows", "record-lines", "pad-rows", "trailing-delimiters"},
	batch.FormatJSON: {"envelope"},
}

func (f *submitFlags) addInputFlags(command *cobra.Command) {
	flags := command.Flags()
	addChoiceFlag(command, (*string)(&f.format), "split", "`FORMAT` by which each input is split into records", "csv", "json", "jsonl", "none")
	flags.BoolVar(&f.isJSONLines, "jsonl", false, "the same as --split jsonl")
	command.MarkFlagsMutuallyExclusive("split", "jsonl")
	flags.Func("delimiter", "for csv: `CHARACTER` between cells (default: the comma, semicolon, tab or | that fits the rows)", f.setDelimiter)
	addChoiceFlag(command, (*string)(&f.CSV.Quotes), "quotes", "for csv: `MODE` of doubtful quotes, which enclose cells or are all text", "enclose", "text")
	flags.Func("header-line", "for csv: line `NUMBER` of the header, or 0 for none; earlier lines are omitted", f.setHeaderLine)
	flags.StringSliceVar(&f.CSV.Columns, "columns", nil, "for csv: comma-separated `NAMES` for a file without a header, or in place of those in --header-line")
	addChoiceFlag(command, (*string)(&f.CSV.SummaryRows), "summary-rows", "for csv: `ACTION` for rows that may be totals, notes or units", "keep", "omit")
	flags.IntSliceVar(&f.CSV.RecordLines, "record-lines", nil, "for one csv file: comma-separated line `NUMBERS` of records that resemble a total or a header")
	flags.BoolVar(&f.CSV.ShouldPadRows, "pad-rows", false, "for csv: add empty cells at the end of short rows")
	flags.BoolVar(&f.CSV.HasTrailingDelimiters, "trailing-delimiters", false, "for csv: empty cells after the last column never come from an unquoted delimiter in a value")
	addChoiceFlag(command, (*string)(&f.Envelope), "envelope", "for json: `ACTION` for the document around the events, such as epcisHeader", "keep", "omit")
}

func (f *submitFlags) setDelimiter(text string) error {
	characters := []rune(strings.ReplaceAll(text, `\t`, "\t"))
	if len(characters) != 1 {
		return errors.New("expected one character")
	}
	f.CSV.Delimiter = characters[0]
	return nil
}

func (f *submitFlags) setHeaderLine(text string) error {
	lineNumber, err := strconv.Atoi(text)
	if err != nil || lineNumber < 0 {
		return errors.New("expected a line number from 1, or 0 for a file without a header")
	}
	f.CSV.HeaderLine = &lineNumber
	return nil
}

// readInputs reads in a goroutine, because a signal does not interrupt a read of a pipe.
func (f *submitFlags) readInputs(s *memberSession, paths []string) (*batch.Builder, error) {
	for format, names := range flagNamesByFormat {
		if index := slices.IndexFunc(names, s.command.Flags().Changed); index >= 0 && f.format != format {
			return nil, newInputError("--%s needs --split %s", names[index], format)
		}
	}
	if len(f.CSV.RecordLines) > 0 && len(paths) > 1 {
		return nil, newInputError("--record-lines applies to one file, but %d are named", len(paths))
	}
	if f.File.Name != "" && len(paths) > 1 {
		return nil, newInputError("--name applies to one file, but %d are named", len(paths))
	}
	trimNames(f.CSV.Columns)
	if len(paths) == 0 {
		if isTerminal(s.command.InOrStdin()) {
			return nil, newInputError("no input: name a FILE, pipe data to the command, or pass - to type it")
		}
		paths = []string{"-"}
	}
	builder, err := batch.NewBuilder(f.Options)
	if err != nil {
		return nil, newInputError("%w", err)
	}
	result := make(chan error, 1)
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
		if err != nil {
			return nil, err
		}
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
	for _, omission := range builder.Omissions {
		s.printNotice("Omitted: %s.", omission)
	}
	for _, name := range builder.InvalidJSONNames {
		s.printNotice("%s is not valid JSON in UTF-8, so no event in it supplies a subject or a correction. --split json names the cause.", name)
	}
	for _, description := range builder.Copies {
		s.printNotice("%s, so they are posted once.", description)
	}
	return builder, nil
}

func (f *submitFlags) readInput(command *cobra.Command, builder *batch.Builder, path string) error {
	input := batch.Input{Name: "stdin", Reader: command.InOrStdin(), Format: f.selectFormat(command, path), FirstSubmissionTime: f.firstSubmissionTime}
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input.Name, input.Reader = path, file
	}
	if info := statRegularFile(input.Reader); info == nil {
		defer time.Sleep(signalGracePeriod)
	} else {
		input.FirstSubmissionTime = cmp.Or(input.FirstSubmissionTime, getStatedTime(info))
		if path != "-" {
			input.Reopen = func() (io.ReadCloser, error) { return os.Open(path) }
		}
	}
	return builder.AddInput(input)
}

func (f *submitFlags) selectFormat(command *cobra.Command, path string) batch.Format {
	hasExtension := slices.Contains([]string{".jsonl", ".ndjson"}, strings.ToLower(filepath.Ext(path)))
	if f.isJSONLines || hasExtension && !command.Flags().Changed("jsonl") && f.File == (batch.FileOptions{}) {
		return cmp.Or(f.format, batch.FormatJSONLines)
	}
	return cmp.Or(f.format, batch.FormatDocument)
}

// getStatedTime returns the first submission time to state for input, or zero. A copy of a
// file that was posted has a new modification time, so that time may only make a request
// older than the node assumes, never newer.
func getStatedTime(input fs.FileInfo) time.Time {
	if time.Since(input.ModTime()) > assumedRequestAge {
		return input.ModTime()
	}
	return time.Time{}
}

// statRegularFile returns nil unless input is a regular file.
func statRegularFile(input io.Reader) fs.FileInfo {
	if file, isFile := input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return info
		}
	}
	return nil
}

// previewOutput is the JSON form of a record of --dry-run.
type previewOutput struct {
	Source      string `json:"source"`
	OrderingKey string `json:"ordering_key"`
	client.Fields
	Body []byte `json:"body"`
	// Text is the result of display.DecodeText.
	Text string `json:"text,omitempty"`
}

// previewFiles prints the records that submitFiles would post. It does not use s.client.
func (f *submitFlags) previewFiles(s *memberSession, paths []string) error {
	builder, err := f.readInputs(s, paths)
	if err != nil {
		return err
	}
	defer s.printNotice("Dry run: nothing was posted. Records: %d.", len(builder.Submissions))
	return s.writeOutput("-", func(output io.Writer) (err error) {
		for index, submission := range builder.Submissions {
			source, body := builder.Sources[index], submission.Payload
			if manifest, isFile := builder.Files[index]; isFile && !s.isJSON {
				_, err = fmt.Fprintln(output, display.EscapeLine(fmt.Sprintf("%s  (%s %s, %d bytes)", source, submission.Kind, manifest.Name, manifest.Size)))
			} else if s.isJSON {
				err = writeJSONLine(output, previewOutput{source, submission.OrderingKey, submission.Fields, body, display.DecodeText(body)})
			} else {
				_, err = fmt.Fprintln(output, display.EscapeLine(source+"  "+describePayload(body)))
			}
			if err != nil || s.ctx.Err() != nil {
				return cmp.Or(err, s.ctx.Err())
			}
		}
		return nil
	})
}
