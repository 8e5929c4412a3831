package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
)

// Output files show what the member wrote or received, so only their owner reads them.
const (
	outputFileMode      = 0o600
	outputDirectoryMode = 0o700
)

// recordOutput is the JSON form of a record.
type recordOutput struct {
	client.Record
	// Text is the result of display.DecodeText.
	Text string `json:"text,omitempty"`
}

func newRecordOutput(record client.Record) recordOutput {
	return recordOutput{record, display.DecodeText(record.Body)}
}

func writeJSONLine(output io.Writer, value any) error {
	line, err := display.EncodeJSON(value)
	if err == nil {
		_, err = output.Write(line)
	}
	return err
}

// describePayload returns unescaped text, or the size of a payload that is not UTF-8.
func describePayload(payload []byte) string {
	return cmp.Or(display.DecodeText(payload), fmt.Sprintf("(%d bytes of binary data)", len(payload)))
}

// formatState returns a status without its ID.
func formatState(status client.EntryStatus) string {
	if status.State == client.StateSaved {
		return fmt.Sprintf("saved at height %d", status.Height)
	}
	return display.EscapeLine(strings.TrimSuffix(string(status.State)+formatProgress(status.Progress)+": "+status.Detail, ": "))
}

func addOutputFileFlag(command *cobra.Command) *string {
	return command.Flags().StringP("output", "o", "-", "new `FILE` to write, or - for standard output")
}

// writeOutput passes the destination of --output to write. A file appears only once
// it is complete.
func (s *memberSession) writeOutput(path string, write func(io.Writer) error) error {
	if path == "-" {
		return writeBuffered(s.command.OutOrStdout(), write)
	}
	if _, err := os.Lstat(path); err == nil {
		return newInputError("--output %s exists: remove it or choose another path", path)
	}
	return replaceFile("--output", path, write)
}

func writeBuffered(destination io.Writer, write func(io.Writer) error) error {
	output := bufio.NewWriter(destination)
	return cmp.Or(write(output), output.Flush())
}

// replaceFile writes the file at path, which follows from the flag flagName, atomically.
func replaceFile(flagName, path string, write func(io.Writer) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(outputFileMode))
	if err != nil {
		return newInputError("%s %s: %w", flagName, path, err)
	}
	defer func() { _ = file.Cleanup() }()
	if err := writeBuffered(file, write); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// downloadOutput is writeOutput for one long response. The node drops a client that stops reading, so
// standard output gets the response from a temporary file, and only if it is complete.
func (s *memberSession) downloadOutput(path string, download func(io.Writer) error) error {
	if path != "-" {
		return s.writeOutput(path, download)
	}
	file, err := createUnnamedFile()
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := bufio.NewWriter(file)
	if err := cmp.Or(download(buffer), buffer.Flush()); err != nil {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	_, err = io.Copy(s.command.OutOrStdout(), file)
	return err
}

// createUnnamedFile returns a temporary file that no exit of the process leaves behind.
func createUnnamedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "meridian-")
	if err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a writable directory", err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// writeInDirectory writes one file of --output-directory and returns its path.
func writeInDirectory(directory, name string, write func(io.Writer) error) (string, error) {
	if err := os.MkdirAll(directory, outputDirectoryMode); err != nil {
		return "", newInputError("--output-directory: %w", err)
	}
	path := filepath.Join(directory, name)
	return path, replaceFile("--output-directory", path, write)
}
