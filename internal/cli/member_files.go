package cli

// Documents and file hashes in the member commands.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/cli/batch"
)

const directTransferWarning = "The record has only the file's salted hash. Sending the file itself by other means is observable, and shows who deals with whom."

func (f *submitFlags) addFileFlags(command *cobra.Command) {
	flags := command.Flags()
	selectKind := func(name string, kind document.Kind, usage string) {
		flags.BoolFunc(name, usage, func(text string) error {
			if text != "true" {
				return errors.New("expected no value")
			}
			f.File.Kind = kind
			return nil
		})
	}
	selectKind("document", document.KindDocument, "post each file with its name and media type, whatever its size")
	selectKind("hash-only", document.KindFileHash, "post only the name, size and salted hash of each file, of any size")
	flags.StringVar(&f.File.Name, "name", "", "file `NAME` of a document (default: that of FILE)")
	flags.StringVar(&f.File.MediaType, "media-type", "", "media `TYPE` of a document (default: by the extension of its name)")
	command.MarkFlagsMutuallyExclusive("document", "hash-only")
	for _, name := range []string{"document", "hash-only", "name", "media-type"} {
		for _, other := range []string{"public", "split", "jsonl"} {
			command.MarkFlagsMutuallyExclusive(name, other)
		}
	}
}

// announceFiles says how the files of builder are posted.
func (f *submitFlags) announceFiles(s *memberSession, builder *batch.Builder) {
	if f.File.Kind == document.KindFileHash {
		s.printNotice(directTransferWarning)
	}
	for index, source := range builder.Sources {
		if _, isFile := builder.Files[index]; isFile && f.File.Kind == "" && slices.Contains([]string{".csv", ".json"}, strings.ToLower(filepath.Ext(source))) {
			s.printNotice("%s is posted as one document, whose content no search reads. --split posts each row or event as a record.", source)
		}
	}
}

// announceTransfers says how long the pending documents among statuses take. The node sends the largest last.
func (s *memberSession) announceTransfers(statuses []client.EntryStatus) {
	var last client.EntryStatus
	var unsavedSize int64
	for _, status := range statuses {
		if p := status.Progress; p != nil {
			if unsavedSize += p.Size - p.SavedSize; last.Progress == nil || p.Size >= last.Progress.Size {
				last = status
			}
		}
	}
	if last.Progress == nil {
		return
	}
	if current, err := s.client.GetEntry(s.ctx, last.ID, 0); err == nil && current.Progress != nil { // It covers the later documents too.
		last = current
	}
	s.printNotice("Sending %s takes about %s. The node continues if this command stops, until 'meridian cancel'.",
		formatFileSize(unsavedSize), formatSeconds(last.Progress.RemainingSeconds))
}

func formatSeconds(seconds int64) string { return (time.Duration(seconds) * time.Second).String() }

func formatFileSize(size int64) string {
	switch {
	case size < 10_000:
		return fmt.Sprintf("%d bytes", size)
	case size < 1_000_000:
		return fmt.Sprintf("%.0f KB", float64(size)/1e3)
	}
	return fmt.Sprintf("%.1f MB", float64(size)/1e6)
}

// waitUntilFinal updates statuses until none is pending. If there are documents, the bar counts their bytes.
func (s *memberSession) waitUntilFinal(statuses []client.EntryStatus) (err error) {
	var totalSize int64
	for _, status := range statuses {
		totalSize += cmp.Or(status.Progress, new(client.Progress)).Size
	}
	if totalSize == 0 {
		s.runWithProgress("Saving", len(statuses), func(sender batch.Sender) { err = sender.WaitWhilePending(s.ctx, statuses) })
		return err
	}
	s.runWithProgress("Bytes saved", int(totalSize), func(sender batch.Sender) {
		showSize := sender.OnProgress
		sender.OnProgress = func(int) {
			savedSize := totalSize - 1 // A full bar would vanish before the record is saved.
			for _, status := range statuses {
				if p := status.Progress; p != nil {
					savedSize -= p.Size - p.SavedSize
				}
			}
			showSize(int(max(savedSize, 0)))
		}
		err = sender.WaitWhilePending(s.ctx, statuses)
	})
	return err
}

// formatProgress returns the suffix of a pending document's state, or "".
func formatProgress(progress *client.Progress) string {
	if progress == nil {
		return ""
	}
	return fmt.Sprintf(" (%d%% saved, about %s left)", 100*progress.SavedSize/progress.Size, formatSeconds(progress.RemainingSeconds))
}

// describeBody returns unescaped text for the body of a record of that kind.
func describeBody(kind document.Kind, body []byte) string {
	manifest, err := document.ParseManifest(kind, body)
	if err != nil {
		return describePayload(body)
	}
	label := map[document.Kind]string{document.KindDocument: "Document", document.KindFileHash: "Salted hash of the file", document.KindShare: "Shared records"}[kind]
	return fmt.Sprintf("%s: %s (%s, %d bytes)", label, manifest.Name, manifest.MediaType, manifest.Size)
}

// formatOrigin returns a line feed and a line for each fact about how record arrived.
func formatOrigin(record client.Record) (text string) {
	if record.SharedBy != "" {
		text = "\nShared by " + record.SharedBy
	}
	switch {
	case record.IsIncomplete && record.Kind == document.KindShare:
		text += "\nWarning: some of the shared records have not arrived or are not proved, and are not listed."
	case record.IsIncomplete:
		text += "\nWarning: the document's content has not arrived whole. Ask its sender to send it again."
	}
	return text
}

// writeBody writes the content of a document, or the body of any other record.
func (s *memberSession) writeBody(output io.Writer, record client.Record) error {
	if !record.Kind.HasContent() {
		_, err := output.Write(record.Body)
		return err
	}
	if record.IsIncomplete && record.Kind == document.KindDocument {
		return &exitError{exitCodeNotFound, fmt.Errorf("the content of record %s has not arrived whole: ask its sender to send it again", record.ID)}
	}
	// A refusal precedes all output, so a repetition writes nothing twice.
	_, err := callNode(s, func() (any, error) { return nil, s.client.WriteContent(s.ctx, output, record) })
	return err
}
