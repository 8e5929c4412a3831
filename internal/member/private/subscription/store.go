// Package subscription keeps named positions in a member's inbox, and pushes the records after them to webhooks.
package subscription

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"sync"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
)

// Errors of a Store. Repeating the call does not help.
var (
	ErrNotFound = errors.New("subscription does not exist")
	ErrInvalid  = errors.New("subscription is invalid")
	ErrConflict = errors.New("subscription cannot be created")
)

// ErrUnavailable reports that the file is unreadable. The next call reads it again.
var ErrUnavailable = errors.New("subscriptions are unavailable")

var (
	// The file is one frame with a snapshot in JSON.
	fileFormat  = framing.Format{Kind: 'U', Version: 1, MaxPayloadSize: 1 << 20}
	namePattern = regexp.MustCompile(fmt.Sprintf(`^[A-Za-z0-9][A-Za-z0-9._-]{0,%d}$`, client.MaxSubscriptionNameSize-1))
)

type table = map[string]client.Subscription

// Replicator calls commit once a second machine has file. It fails if this machine has not been the leader since its creation.
type Replicator func(file []byte, commit func() error) error

// Store holds the subscriptions in one file. Every change is durable when its method returns.
// It is safe for concurrent use.
type Store struct {
	// BeginChange, if not nil, precedes the read on which a change rests. It is set before the first use.
	BeginChange func() Replicator

	directory vfs.FS
	// changed is signalled when a webhook may have been added, replaced or removed.
	changed chan struct{}

	// editMutex serializes updateTable, which waits for a Replicator without mutex.
	editMutex, mutex sync.Mutex
	// stored is nil until the file is read, and after a write with an unknown outcome.
	stored *snapshot
	// ownBranchID is that of this process's latest change, or 0 if that has failed. editMutex guards it.
	ownBranchID uint64
}

// NewStore returns the store of a data directory. It reads the file at the first use.
func NewStore(directory vfs.FS) *Store {
	return &Store{directory: directory, changed: make(chan struct{}, 1)}
}

func (s *Store) loadFile() error {
	if s.stored != nil {
		return nil
	}
	loaded := &snapshot{Subscriptions: table{}}
	data, err := vfs.ReadFile(s.directory, datadir.SubscriptionsName)
	if err == nil {
		loaded, err = decodeFile(data)
	}
	if err == nil {
		err = s.directory.Sync() // A process that ended before its sync may have renamed the file.
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: file %q: %w; restore it, or delete it and subscribe again", ErrUnavailable, datadir.SubscriptionsName, err)
	}
	s.stored = loaded
	return nil
}

func (s *Store) getSnapshot() (*snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.loadFile()
	return s.stored, err
}

// List returns all subscriptions, sorted by name.
func (s *Store) List() ([]client.Subscription, error) {
	stored, err := s.getSnapshot()
	if err != nil {
		return nil, err
	}
	list := []client.Subscription{}
	for _, name := range slices.Sorted(maps.Keys(stored.Subscriptions)) {
		list = append(list, stored.Subscriptions[name])
	}
	return list, nil
}

// Get returns one subscription.
func (s *Store) Get(name string) (client.Subscription, error) {
	stored, err := s.getSnapshot()
	if err != nil {
		return client.Subscription{}, err
	}
	return findSubscription(stored.Subscriptions, name)
}

func findSubscription(subscriptions table, name string) (client.Subscription, error) {
	found, exists := subscriptions[name]
	if !exists {
		return found, fmt.Errorf("%w: %.100q; create it with PUT /v1/subscriptions/{name}", ErrNotFound, name)
	}
	return found, nil
}

// updateTable stores what edit makes of a copy of the table, unless edit fails or changes nothing.
func (s *Store) updateTable(edit func(table) (client.Subscription, error)) (client.Subscription, error) {
	s.editMutex.Lock()
	defer s.editMutex.Unlock()
	replicate := func(_ []byte, commit func() error) error { return commit() }
	if s.BeginChange != nil {
		replicate = s.BeginChange()
	}
	stored, err := s.getSnapshot()
	if err != nil {
		return client.Subscription{}, err
	}
	edited := maps.Clone(stored.Subscriptions)
	result, err := edit(edited)
	if err != nil || slices.Equal(must.Get(json.Marshal(edited)), must.Get(json.Marshal(stored.Subscriptions))) {
		return result, err
	}
	next := stored.deriveSnapshot(edited, s.ownBranchID)
	file := next.encodeFile()
	err = replicate(file, func() error { return s.Merge(file) })
	// Another machine may keep a failed change, so no other one gets its revision.
	if s.ownBranchID = 0; err == nil {
		s.ownBranchID = next.getRevision().BranchID
	}
	return result, err
}

// replaceFile stores file, which encodes next. The caller holds the mutex.
func (s *Store) replaceFile(next *snapshot, file []byte) error {
	if !maps.Equal(listWebhooks(s.stored.Subscriptions), listWebhooks(next.Subscriptions)) {
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
	s.stored = nil
	if err := vfs.ReplaceFile(s.directory, datadir.SubscriptionsName, file); err != nil {
		return fmt.Errorf("store the subscriptions: %w", err)
	}
	s.stored = next
	return nil
}

func listWebhooks(subscriptions table) map[string]client.Webhook {
	webhooks := map[string]client.Webhook{}
	for name, s := range subscriptions {
		if s.Webhook != nil {
			webhooks[name] = *s.Webhook
		}
	}
	return webhooks
}

// Put creates a subscription, or sets the webhook of one with the same filter.
func (s *Store) Put(name string, settings client.SubscriptionSettings) (client.Subscription, error) {
	if !namePattern.MatchString(name) {
		return client.Subscription{}, fmt.Errorf(`%w: name is %.100q, expected 1 to %d letters, digits, ".", "_" and "-", with a letter or digit first`,
			ErrInvalid, name, client.MaxSubscriptionNameSize)
	}
	settings.Since, settings.Until = settings.Since.UTC(), settings.Until.UTC()
	return s.updateTable(func(subscriptions table) (client.Subscription, error) {
		existing, exists := subscriptions[name]
		switch {
		case exists && existing.SubscriptionFilter != settings.SubscriptionFilter:
			return existing, fmt.Errorf("%w: %q exists with the filter %s; delete it, or choose another name", ErrConflict, name, must.Get(json.Marshal(existing.SubscriptionFilter)))
		case !exists && len(subscriptions) >= client.MaxSubscriptionCount:
			return existing, fmt.Errorf("%w: the node has the limit of %d subscriptions", ErrConflict, client.MaxSubscriptionCount)
		case !exists:
			existing = client.Subscription{Name: name, Cursor: archive.Cursor{}.String()}
		}
		existing.SubscriptionSettings = settings
		subscriptions[name] = existing
		return existing, nil
	})
}

// Delete removes a subscription, and returns its last state.
func (s *Store) Delete(name string) (client.Subscription, error) {
	return s.updateTable(func(subscriptions table) (client.Subscription, error) {
		defer delete(subscriptions, name)
		return findSubscription(subscriptions, name)
	})
}

// Acknowledge raises a subscription's cursor. An earlier cursor changes nothing, so requests may be repeated and reordered.
func (s *Store) Acknowledge(name string, cursor archive.Cursor) (client.Subscription, error) {
	return s.updateTable(func(subscriptions table) (client.Subscription, error) {
		found, err := findSubscription(subscriptions, name)
		if err != nil {
			return found, err
		}
		previous, err := archive.ParseCursor(found.Cursor)
		if err == nil && cursor.Compare(previous) > 0 {
			found.Cursor = cursor.String()
			subscriptions[name] = found
		}
		return found, err
	})
}
