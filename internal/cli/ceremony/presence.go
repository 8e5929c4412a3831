package ceremony

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/ledger"
)

// ErrNoPresence reports a replica that cannot tell which members are connected.
var ErrNoPresence = errors.New("the replica does not know which members are connected")

// presenceTimeoutRounds covers the audits that an aggregator needs after a change or its election.
const presenceTimeoutRounds = 14

// FetchPresence returns the replica's view of the members of c. It waits for an aggregator that
// has audited too few rounds. If that loses its role meanwhile, its provisional view is the result.
func (a *AdminClient) FetchPresence(ctx context.Context, c *ledger.Configuration) (*admin.Presence, error) {
	var latest *admin.Presence
	for roundCount := 0; ; roundCount++ {
		presence, err := a.requestPresence(ctx, c)
		latest = cmp.Or(presence, latest)
		if isEarly := errors.Is(err, errUnavailable) || err == nil && presence.IsProvisional; !isEarly || roundCount == presenceTimeoutRounds {
			if latest != nil {
				return latest, nil
			}
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(c.Parameters.RoundDuration):
		}
	}
}

func (a *AdminClient) requestPresence(ctx context.Context, c *ledger.Configuration) (*admin.Presence, error) {
	text, err := a.sendRequest(ctx, http.MethodGet, "v1/presence", nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoPresence, err)
	}
	presence := new(admin.Presence)
	if err := json.Unmarshal(text, presence); err != nil {
		return nil, fmt.Errorf("decode the presence of members: %w", err)
	}
	if presence.ConfigurationSequence != c.Sequence {
		return nil, fmt.Errorf("%w: its latest round has configuration %d, expected %d; try again", ErrNoPresence, presence.ConfigurationSequence, c.Sequence)
	}
	return presence, nil
}

// State is what a change is proposed and reviewed against.
type State struct {
	Configuration *ledger.Configuration
	// PastGroups is the result of config.ListPastGroups.
	PastGroups []ledger.Group
	// PastMemberKeys is the result of CollectMemberKeys.
	PastMemberKeys map[ledger.PublicKey]bool
	// Presence is nil if it is unknown. Every member then counts as connected.
	Presence *admin.Presence
}

// countConnected returns how many active members of next are connected now, with their keys of next.
func (s State) countConnected(next *ledger.Configuration) (count int) {
	isListed := make(map[string]bool)
	if s.Presence != nil {
		for _, names := range [][]string{s.Presence.Absent, s.Presence.ConnectedPending} {
			for _, name := range names {
				isListed[name] = true
			}
		}
		// One missed round must not change the result of a review.
		for _, name := range s.Presence.BrieflyAbsent {
			delete(isListed, name)
		}
	}
	for index, before := range s.Configuration.Members {
		after := next.Members[index]
		isConnected := s.Presence == nil || isListed[before.Name] == before.Pending
		if isConnected && after.IsActive() && after.PublicKey == before.PublicKey && after.SealKey == before.SealKey {
			count++
		}
	}
	return count
}
