package inbox

import (
	"context"
	"errors"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

// These names are being replaced by Scanner and package archive.
type (
	Inbox  struct{ *Scanner }
	Cursor = archive.Cursor
)

var (
	ErrDamaged  = archive.ErrDamaged
	ParseCursor = archive.ParseCursor
)

func Open(options Options) (*Inbox, error) {
	s, err := OpenReceived(options)
	return &Inbox{s}, err
}

func (b *Inbox) ReadPage(after Cursor, maxCount, maxSize int) (client.InboxPage, error) {
	return b.readPage(archive.Query{Cursor: after}, maxCount, maxSize)
}

func (b *Inbox) ReadPageBefore(before Cursor, maxCount, maxSize int) (client.InboxPage, error) {
	if before == (Cursor{}) {
		maxCount = 0
	}
	return b.readPage(archive.Query{Cursor: before, IsDescending: true}, maxCount, maxSize)
}

func (b *Inbox) readPage(query archive.Query, maxCount, maxSize int) (client.InboxPage, error) {
	page, err := b.Scanner.ReadPage(context.Background(), query, maxCount, maxSize)
	result := client.InboxPage{Records: []client.Record{}, Cursor: page.Cursor.String(), ScannedHeight: page.ScannedHeight}
	for _, r := range page.Records {
		result.Records = append(result.Records, client.Record{
			ID: r.ID, EntryIDs: r.EntryIDs, Body: r.Body, Author: r.Author, IsAuthorKeyRetired: r.IsAuthorKeyRetired,
			Height: r.Cursor.Height, Round: r.Round, Cursor: r.Cursor.String(),
		})
	}
	return result, err
}

func (b *Inbox) FindEntryIDs(id ledger.Hash) ([]ledger.Hash, error) {
	record, err := b.GetRecord(id)
	if errors.Is(err, archive.ErrNotFound) {
		err = nil
	}
	return record.EntryIDs, err
}
