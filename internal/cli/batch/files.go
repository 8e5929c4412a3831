package batch

// An input that is posted as a file has a submission whose payload is its manifest. The node gets the content.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/ledger"
)

// FileOptions describe the inputs that are posted as files.
type FileOptions struct {
	// Kind is that of every input, and defaults to a document. With no option at all, only a large input is a file.
	Kind document.Kind
	// Name replaces the input's. An empty MediaType follows from the name.
	Name, MediaType string
}

// addFile adds an input of which prefix has been read.
func (b *Builder) addFile(input Input, prefix []byte) error {
	options := b.options.File
	kind, content := cmp.Or(options.Kind, document.KindDocument), io.MultiReader(bytes.NewReader(prefix), input.Reader)
	if field := cmp.Or(b.options.OrderingField, b.options.SubjectField); field != "" {
		return fmt.Errorf("the field %q cannot be read from a file that is posted whole: pass --split", field)
	}
	var buffer bytes.Buffer
	if input.Reopen == nil && kind.HasContent() {
		content = io.TeeReader(content, &buffer)
		input.Reopen = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(buffer.Bytes())), nil }
	}
	manifest := document.Manifest{Name: cmp.Or(options.Name, filepath.Base(input.Name)), MediaType: options.MediaType}
	var err error
	switch manifest.Size, manifest.SHA256, err = document.ComputeDigest(io.LimitReader(content, kind.GetMaxSize()+1)); {
	case err != nil:
		return err
	case manifest.Size == 0:
		return errors.New("input is empty")
	case manifest.Size > kind.GetMaxSize():
		return fmt.Errorf("size exceeds %d bytes, the limit of a document: --hash-only records its salted hash, and --split posts its rows, events or lines", kind.GetMaxSize())
	}
	if err := (&document.Manifest{Name: manifest.Name, MediaType: document.DefaultMediaType}).ValidateLabels(); err != nil {
		return fmt.Errorf("%w: pass --name", err)
	}
	if b.totalSize += buffer.Len(); b.totalSize > maxTotalSize {
		return fmt.Errorf("input exceeds %d MiB: submit it in parts", maxTotalSize>>20)
	}
	if err := b.addPayload(input.Name, manifest.Encode(), nil); err != nil {
		return err
	}
	b.Submissions[len(b.Submissions)-1].Kind = kind
	b.Files[len(b.Submissions)-1], b.contents[manifest.SHA256] = manifest, input.Reopen
	return nil
}

// contentTable opens the content of a document by its digest.
type contentTable map[ledger.Hash]func() (io.ReadCloser, error)

// queueFile queues a submission from addFile.
func (s Sender) queueFile(ctx context.Context, b *Builder, index int) (client.EntryStatus, error) {
	submission, manifest := b.Submissions[index], b.Files[index]
	kind := submission.Kind
	submission.Kind, submission.Payload = "", nil
	return RetryWhileBusy(ctx, s.OnRetry, func() (client.EntryStatus, error) {
		if !kind.HasContent() {
			return s.Client.SubmitFileHash(ctx, submission, manifest)
		}
		content, err := b.contents[manifest.SHA256]()
		if err != nil {
			return client.EntryStatus{}, err
		}
		defer content.Close()
		return s.Client.SubmitDocument(ctx, submission, client.File{Name: manifest.Name, MediaType: manifest.MediaType, Content: content})
	})
}

// queueRange queues the submissions of b from start to end, like QueueSubmissions.
func (s Sender) queueRange(ctx context.Context, b *Builder, start, end int) (statuses []client.EntryStatus, _ error) {
	for next := start; next < end; next = start + len(statuses) {
		if b.Submissions[next].Kind != "" {
			status, err := s.queueFile(ctx, b, next)
			if err != nil {
				return statuses, err
			}
			statuses = append(statuses, status)
			s.OnProgress(next + 1)
			continue
		}
		part, partEnd := s, next
		for partEnd < end && b.Submissions[partEnd].Kind == "" {
			partEnd++
		}
		part.OnProgress = func(count int) { s.OnProgress(next + count) }
		accepted, err := part.QueueSubmissions(ctx, b.Submissions[next:partEnd])
		if statuses = append(statuses, accepted...); err != nil {
			return statuses, err
		}
	}
	return statuses, nil
}
