package reduction

import (
	"crypto/subtle"
	"fmt"
	"io"
	"slices"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// CollectorOptions describe one round of an aggregator.
type CollectorOptions struct {
	*protocol.Identity
	Round        uint64
	AcceptedHash ledger.Hash
	// Contributors are distinct indices in the group of Self.
	Contributors []uint8
	// CanReduce reports whether a server is ready, and not slower than its peers.
	CanReduce func(ledger.ServerID) bool
	// Random must be a CSPRNG.
	Random io.Reader
	Send   protocol.SendFunc
}

// Collector is the aggregator's end of one round. It is not safe for concurrent use.
type Collector struct {
	options CollectorOptions
	// reducers and maskKeys are empty if the contributors send whole tables.
	reducers []uint8
	maskKeys map[uint8]*protocol.MaskKey
	// missing[i] has the contributors whose part of slice i is not in table.
	missing [][]uint8
	table   []byte
	// requested[i] has the contributors that have been asked for slice i.
	requested [][]uint8
	// activityTime is the arrival of the latest part that was not requested.
	activityTime time.Time
}

// NewCollector chooses the reducers. It panics if options.Random fails.
func NewCollector(options CollectorOptions) *Collector {
	c := &Collector{options: options, maskKeys: map[uint8]*protocol.MaskKey{}}
	c.reducers = c.selectReducers()
	if len(c.reducers) > 0 {
		for _, index := range options.Contributors {
			c.maskKeys[index] = new(protocol.MaskKey)
			must.Get(io.ReadFull(options.Random, c.maskKeys[index][:]))
		}
	}
	for range max(1, len(c.reducers)) {
		c.missing, c.requested = append(c.missing, slices.Clone(options.Contributors)), append(c.requested, nil)
	}
	return c
}

// selectReducers prefers the other replicas if they serve no members. Their links take longer, but a round
// then waits for the slowest of the busy workers once, and not twice in a row.
func (c *Collector) selectReducers() (reducers []uint8) {
	o := &c.options
	if len(o.Contributors) <= maxDirectCount {
		return nil
	}
	for _, replica := range o.ListGroupReplicas(o.Self.Group) {
		if replica != o.Self && o.CanReduce(replica) && o.IsIdleReplica(replica) {
			reducers = append(reducers, replica.Index)
		}
	}
	if len(reducers) > 1 && len(o.Contributors) <= maxReplicaTableCount*len(reducers) {
		return reducers
	}
	return slices.DeleteFunc(slices.Clone(o.Contributors), func(index uint8) bool { return !o.CanReduce(c.getServer(index)) })
}

func (c *Collector) getServer(index uint8) ledger.ServerID {
	return ledger.ServerID{Group: c.options.Self.Group, Index: index}
}

// GetRoute returns the route for the verdict of worker. It must precede PrepareTable.
func (c *Collector) GetRoute(worker uint8) protocol.TableRoute {
	key := c.maskKeys[worker]
	if key == nil {
		return protocol.TableRoute{}
	}
	return protocol.TableRoute{Reducers: c.reducers, ContributorCount: uint8(len(c.options.Contributors)), MaskKey: *key}
}

// PrepareTable computes the masks while the parts are in transit. It must precede Add.
func (c *Collector) PrepareTable() {
	c.table = make([]byte, submission.GetCellGeometry(c.options.Configuration.Parameters).GetTableSize())
	for _, key := range c.maskKeys {
		toggleMask(c.table, key)
		*key = protocol.MaskKey{}
	}
	c.maskKeys = nil
}

// Add adds part, which sender has sent at now, unless the table already has some of it. The call
// that completes the table returns it, and the caller then owns it.
func (c *Collector) Add(sender ledger.ServerID, part *protocol.WorkerTable, now time.Time) (table []byte, err error) {
	index := int(part.SliceIndex)
	if c.table == nil || part.AcceptedHash != c.options.AcceptedHash || sender.Group != c.options.Self.Group {
		return nil, nil
	}
	if index >= len(c.missing) {
		return nil, fmt.Errorf("table for round %d has SliceIndex %d, expected less than %d", part.Round, index, len(c.missing))
	}
	if isReducer := len(c.reducers) > 0 && c.reducers[index] == sender.Index; !isReducer && !slices.Equal(part.Contributors, []uint8{sender.Index}) {
		return nil, fmt.Errorf("table for round %d has Contributors %v, expected only its sender %d", part.Round, part.Contributors, sender.Index)
	}
	remaining := slices.DeleteFunc(slices.Clone(c.missing[index]), func(worker uint8) bool { return slices.Contains(part.Contributors, worker) })
	if len(part.Contributors) == 0 || len(remaining)+len(part.Contributors) != len(c.missing[index]) {
		return nil, nil
	}
	sum := getSlice(c.table, index, len(c.missing))
	if len(part.Cells) != len(sum) {
		return nil, fmt.Errorf("table for round %d has %d bytes, expected %d", part.Round, len(part.Cells), len(sum))
	}
	subtle.XORBytes(sum, sum, part.Cells)
	c.missing[index] = remaining
	if !slices.Contains(c.requested[index], part.Contributors[0]) {
		c.activityTime = now
	}
	if !slices.ContainsFunc(c.missing, func(workers []uint8) bool { return len(workers) > 0 }) {
		table, c.table = c.table, nil
	}
	c.RequestMissingParts(now)
	return table, nil
}

// ListMissingWorkers returns the contributors of which the table lacks the most parts.
func (c *Collector) ListMissingWorkers() (workers []ledger.ServerID) {
	mostCount := 1
	for _, worker := range c.options.Contributors {
		count := len(c.listMissingSlices(worker))
		if count > mostCount {
			workers, mostCount = nil, count
		}
		if count == mostCount {
			workers = append(workers, c.getServer(worker))
		}
	}
	return workers
}

func (c *Collector) listMissingSlices(worker uint8) (indices []uint8) {
	for index, workers := range c.missing {
		if slices.Contains(workers, worker) {
			indices = append(indices, uint8(index))
		}
	}
	return indices
}

// RequestMissingParts bypasses the reducers once their sums have stopped arriving. The cause may be
// busy links, so it waits until half of them have sent something, and until earlier requests are answered.
func (c *Collector) RequestMissingParts(now time.Time) {
	if c.table == nil || len(c.reducers) == 0 || now.Sub(c.activityTime) < 2*getFlushTimeout(c.options.Configuration.Parameters) {
		return
	}
	startedCount := 0
	for index, workers := range c.missing {
		if slices.ContainsFunc(workers, func(worker uint8) bool { return slices.Contains(c.requested[index], worker) }) {
			return
		}
		if len(workers) < len(c.options.Contributors) {
			startedCount++
		}
	}
	if 2*startedCount < len(c.reducers) {
		return
	}
	partCount := 0
	for _, worker := range c.options.Contributors {
		if indices := c.listMissingSlices(worker); len(indices) > 0 && partCount < maxRequestedTableCount*len(c.reducers) {
			for _, index := range indices {
				c.requested[index] = append(c.requested[index], worker)
			}
			partCount += len(indices)
			request := &protocol.TableRequest{Round: c.options.Round, AcceptedHash: c.options.AcceptedHash, SliceIndices: indices}
			c.options.Send(&protocol.Message{TableRequest: request}, c.getServer(worker))
		}
	}
}

// Erase overwrites the incomplete table. Add does nothing afterwards.
func (c *Collector) Erase() {
	clear(c.table)
	c.table = nil
}
