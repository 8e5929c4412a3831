// Package catchup transfers certified blocks in bulk from replicas to any node
// that is behind or has a damaged block.
package catchup

import (
	"cmp"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// minTimeout is the time allowed for one response. It doubles, up to
	// maxTimeout, each time that every replica has failed in turn.
	minTimeout = time.Second
	maxTimeout = 32 * time.Second
	// The timeout grows by setupRoundTrips for the handshakes and their retransmissions, and once a
	// response has begun, by transferRoundTrips: eight padded blocks at 0.5% loss. A round trip
	// counts as at most maxRoundTrip, because the replica can lengthen it.
	setupRoundTrips, transferRoundTrips = 12, 48
	maxRoundTrip                        = 500 * time.Millisecond
	// hedgeDelay is the time after which a request may also go to the next replica.
	hedgeDelay = 250 * time.Millisecond
	// maxSourceDuration is how long one replica gets requests. A replica that is no
	// faster than the chain could otherwise keep a member behind indefinitely.
	maxSourceDuration = 4 * time.Second
	// maxResponseSize bounds a response: a full batch and one more block.
	maxResponseSize = 16 << 20
)

// FetcherOptions are the dependencies of a Fetcher.
type FetcherOptions struct {
	Host   node.Host
	Logger *slog.Logger
	// Keys are the node's signing keys, newest last.
	Keys []ed25519.PrivateKey
	// BootstrapAddresses are replicas to try when none of the known configuration answers.
	BootstrapAddresses []string
	// Seed selects the first replica, so that nodes spread over all of them.
	Seed uint64
	// IsPreferred, if set, reports whether a replica is known to have the block at
	// height. Poll calls it, and tries such replicas before the others.
	IsPreferred func(replica ledger.ServerID, height uint64) bool
	// ListResponsive, if set, returns the replicas that answer on other connections. Poll
	// calls it without the fetcher's mutex, and sends every second dial to one of them.
	ListResponsive func() []ledger.Server
	// CanHedge, if set, reports whether a request may go to several replicas at once. It must
	// be false for most members, who could overload them. Poll calls it without the mutex.
	CanHedge func() bool
	// AcceptsAnyKey, if set, reports whether replicas may have keys that the node does not know yet,
	// although others answer. Poll calls it.
	AcceptsAnyKey func() bool
	// GetEvidence, if set, is witness.Monitor.GetEvidence. Replicas that were rolled back across the
	// rotation of their keys are reachable only by a fetcher, so it presents them the node's tip.
	GetEvidence func(peerHeight uint64) []node.Frame
	// Apply verifies and stores a response. It runs on the connection's goroutine.
	Apply func(response *protocol.BlockResponse) error
}

// Fetcher requests blocks over a connection of its own, so that bulk data never
// delays a round's frames. It keeps one request outstanding and moves to the next
// replica after any failure, and after maxSourceDuration. It is safe for concurrent use.
type Fetcher struct {
	options FetcherOptions
	failure atomic.Pointer[string]

	mutex   sync.Mutex
	current *source
	// hedged are earlier connections with an outstanding request. The first response wins.
	hedged []*source
	// sourceIndex selects the replica of the next connection.
	sourceIndex uint64
	// failureCount is the number of connections since the latest response.
	failureCount int
	keyChooser   *rand.Rand
	// preferredDialCount is the number of preferred replicas dialed for dialHeight.
	dialHeight         uint64
	preferredDialCount int
	// dialCount is the number of connections since the start.
	dialCount uint64
	// lagHeight is nil, or the height in the latest response if that was below the node's own.
	lagHeight *uint64
}

// NewFetcher returns an idle fetcher.
func NewFetcher(options FetcherOptions) *Fetcher {
	return &Fetcher{options: options, sourceIndex: options.Seed, keyChooser: rand.New(rand.NewPCG(options.Seed, 0))}
}

// IsActive reports whether the fetcher has a connection.
func (f *Fetcher) IsActive() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.current != nil || len(f.hedged) > 0
}

// GetFailure returns the address and the cause of the latest failed connection, or "" if a
// response has followed it. It never blocks.
func (f *Fetcher) GetFailure() string {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return ""
}

// NeedsRetry reports whether the latest connection has had no response, and some
// replica of configuration has not been tried since. The caller then repeats its
// request at every Poll, so that a failed replica costs no more than its timeout.
func (f *Fetcher) NeedsRetry(configuration *ledger.Configuration) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.failureCount > 0 && f.failureCount < len(configuration.ListReplicas())
}

// GetSourceHeight returns the height that the connected replica claims, or 0.
func (f *Fetcher) GetSourceHeight() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current == nil {
		return 0
	}
	return f.current.height
}

// Poll sends request to a replica of configuration unless one is outstanding. A
// nil request ends the connection once it is idle. Requests leave only from Poll,
// so their timing is the caller's schedule.
func (f *Fetcher) Poll(configuration *ledger.Configuration, request *protocol.BlockRequest) {
	var responsive []ledger.Server
	if request != nil && f.options.ListResponsive != nil {
		responsive = f.options.ListResponsive()
	}
	canHedge := f.options.CanHedge != nil && f.options.CanHedge()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.options.Host.Now()
	if canHedge && f.isHedgeDue(len(configuration.ListReplicas()), now) {
		request = cmp.Or(request, &f.current.request)
		f.current, f.hedged = nil, append(f.hedged, f.current)
	}
	f.closeHedged(now)
	if s := f.current; s != nil {
		if s.isApplying || s.deadline != 0 && now < s.deadline+s.getPathDelay() {
			return
		}
		if s.deadline != 0 {
			s.recordTimeout()
		}
		// A repeated request means that the previous response was useless.
		if s.deadline != 0 || request == nil || *request == s.request || now-s.dialTime >= maxSourceDuration {
			s.close()
		}
	}
	if request == nil {
		return
	}
	if f.current == nil {
		isPreferred := f.skipToPreferred(configuration.ListReplicas(), request.FromHeight)
		f.dialReplica(configuration, responsive)
		f.current.isPreferred = isPreferred
		if f.lagHeight != nil && f.options.GetEvidence != nil {
			f.current.connection.Send(f.options.GetEvidence(*f.lagHeight)...)
		}
	}
	f.current.request, f.current.deadline = *request, now+f.current.timeout
	f.current.connection.Send(node.Frame{Kind: protocol.KindBlockRequest, Body: codec.Marshal(request)})
}

// isHedgeDue reports whether the current connection has been silent for hedgeDelay, and
// nothing suggests that its replica is alive. The caller holds the mutex.
func (f *Fetcher) isHedgeDue(replicaCount int, now time.Duration) bool {
	s := f.current
	return s != nil && !s.isPreferred && !s.isApplying && f.failureCount > 0 && len(f.hedged) < replicaCount-1 && now-s.dialTime >= hedgeDelay
}

// closeHedged ends the connections of f.hedged whose deadline is at most limit.
func (f *Fetcher) closeHedged(limit time.Duration) {
	for _, s := range slices.Clone(f.hedged) {
		if s.deadline+s.getPathDelay() <= limit {
			s.recordTimeout()
			s.close()
		}
	}
}

// skipToPreferred selects the next preferred replica, and reports whether there is one. It
// does so for one pass per height, so that false claims cannot exclude a replica.
func (f *Fetcher) skipToPreferred(replicas []ledger.ServerID, height uint64) bool {
	if height != f.dialHeight {
		f.dialHeight, f.preferredDialCount = height, 0
	}
	if f.options.IsPreferred == nil || f.preferredDialCount >= len(replicas) {
		return false
	}
	// Only a match changes sourceIndex, because the rotation can include the bootstrap addresses.
	for offset := range uint64(len(replicas)) {
		index := (f.sourceIndex + offset) % uint64(len(replicas))
		if f.options.IsPreferred(replicas[index], height) {
			f.sourceIndex = index
			f.preferredDialCount++
			return true
		}
	}
	return false
}

// takeNextEndpoint advances the rotation over the replicas. Once all of them have failed,
// the node's configuration may be outdated, so it also tries the bootstrap addresses
// and accepts any server key. Blocks prove themselves, whoever serves them.
func (f *Fetcher) takeNextEndpoint(configuration *ledger.Configuration) node.Endpoint {
	var endpoints []node.Endpoint
	for _, id := range configuration.ListReplicas() {
		replica, _ := configuration.GetServer(id)
		endpoints = append(endpoints, node.Endpoint{Address: replica.Address, RemoteKey: replica.PublicKey})
	}
	haveAllFailed := f.failureCount >= len(endpoints)
	if haveAllFailed {
		for _, address := range f.options.BootstrapAddresses {
			endpoints = append(endpoints, node.Endpoint{Address: address})
		}
	}
	endpoint := endpoints[f.sourceIndex%uint64(len(endpoints))]
	if f.sourceIndex++; haveAllFailed || f.options.AcceptsAnyKey != nil && f.options.AcceptsAnyKey() {
		endpoint.RemoteKey = ledger.PublicKey{}
	}
	return endpoint
}

// selectResponsive prefers the group after that of the rotation's next replica. With groups
// of one size, any three consecutive dials then include the honest group.
func (f *Fetcher) selectResponsive(configuration *ledger.Configuration, responsive []ledger.Server) ledger.Server {
	replicas := configuration.ListReplicas()
	group := &configuration.Groups[(replicas[f.sourceIndex%uint64(len(replicas))].Group+1)%ledger.GroupCount]
	isOutside := func(server ledger.Server) bool { return !slices.Contains(group.Replicas, server) }
	if preferred := slices.DeleteFunc(slices.Clone(responsive), isOutside); len(preferred) > 0 {
		responsive = preferred
	}
	return responsive[(f.options.Seed+f.dialCount/2)%uint64(len(responsive))]
}

// dialReplica alternates between the responsive replicas, which saves the timeouts of
// dead ones, and the rotation, which keeps dishonest ones from serving every request.
func (f *Fetcher) dialReplica(configuration *ledger.Configuration, responsive []ledger.Server) {
	var endpoint node.Endpoint
	if f.dialCount%2 == 0 && len(responsive) > 0 {
		replica := f.selectResponsive(configuration, responsive)
		endpoint = node.Endpoint{Address: replica.Address, RemoteKey: replica.PublicKey}
	} else {
		endpoint = f.takeNextEndpoint(configuration)
	}
	passCount := f.failureCount / len(configuration.ListReplicas())
	keys := f.options.Keys
	if endpoint.LocalKey = keys[len(keys)-1]; f.failureCount > 0 {
		endpoint.LocalKey = keys[f.keyChooser.IntN(len(keys))]
	}
	f.dialCount++
	f.failureCount++
	f.current = &source{fetcher: f, address: endpoint.Address, dialTime: f.options.Host.Now(), timeout: min(minTimeout<<min(passCount, 8), maxTimeout)}
	f.current.connection = f.options.Host.Dial(endpoint, f.current)
}

// ResetBackoff abandons a connection attempt that follows repeated failures. The
// caller calls it when it learns that the network works again.
func (f *Fetcher) ResetBackoff() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current != nil && f.failureCount > 1 {
		f.current.close()
	}
	f.failureCount = 0
}

// Close ends all connections. A later Poll opens a new one.
func (f *Fetcher) Close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, s := range append(slices.Clone(f.hedged), f.current) {
		if s != nil {
			s.close()
		}
	}
}
