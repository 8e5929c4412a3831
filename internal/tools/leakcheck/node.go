package leakcheck

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// Limits of NodeOptions.RoundCount.
const (
	MinRoundCount = 2 * MinPairCount
	MaxRoundCount = 100_000
)

// flowRefreshRounds is the number of rounds between two listings of the node's connections.
const flowRefreshRounds = 8

// NodeOptions selects a running member node on this machine.
type NodeOptions struct {
	Genesis              *ledger.Genesis
	APIAddress, APIToken string
	// Interface carries the node's traffic. If empty, it is the one with the node's address.
	Interface string
	// RoundCount is rounded down to an even number.
	RoundCount int
	// ReportProgress is called before each round.
	ReportProgress func(roundIndex int, schedule Schedule)
}

// NodeObservation is the result of ObserveNode.
type NodeObservation struct {
	// Each pair is two consecutive rounds.
	Pairs []Pair
	// OnTimeCount is the number of entries that were saved in their write round. The
	// others, and entries of other clients, make the check less sensitive.
	OnTimeCount int
}

// nodeObserver is the state of one call of ObserveNode.
type nodeObserver struct {
	NodeOptions
	api           *client.Client
	configuration *ledger.Configuration
	clockOffset   time.Duration
	groups        map[netip.AddrPort]uint8
	ports         []uint16

	// A round of schedule starts sendLead before the ledger's, and so with the node's late parts.
	sendLead   time.Duration
	schedule   Schedule
	firstRound uint64
	// The entry ids[i] was posted for the round writeIndices[i] of schedule.
	writeIndices []int
	ids          []ledger.Hash
}

// ObserveNode captures a node's packets while it posts one entry of random bytes in
// a random one of every two rounds.
func ObserveNode(ctx context.Context, options NodeOptions) (*NodeObservation, error) {
	address, err := net.ResolveTCPAddr("tcp", options.APIAddress)
	if err := errors.Join(err, devnet.CheckRange("rounds", options.RoundCount, MinRoundCount, MaxRoundCount)); err != nil {
		return nil, err
	}
	o := &nodeObserver{NodeOptions: options, groups: map[netip.AddrPort]uint8{}}
	if o.api, err = client.New("http://"+address.String(), o.APIToken); err != nil {
		return nil, err
	}
	defer o.api.Close()
	if err := o.readNodeState(ctx); err != nil {
		return nil, err
	}
	process, err := findSender(address)
	if err != nil {
		return nil, err
	}
	tracker := &flowTracker{process, o.groups, map[Flow]bool{}, map[string]bool{}}
	if err = tracker.refreshFlows(); err == nil && o.Interface == "" {
		o.Interface, err = findInterface(tracker.flows)
	}
	if err != nil {
		return nil, err
	}
	packets, err := o.runRounds(ctx, tracker)
	if err != nil {
		return nil, err
	}
	return o.buildObservation(ctx, packets)
}

// readNodeState requires an idle, writable node and resolves its servers' addresses.
func (o *nodeObserver) readNodeState(ctx context.Context) error {
	health, err := o.api.GetHealth(ctx)
	if err != nil {
		return fmt.Errorf("query the member node, which must be running: %w", err)
	}
	status, statusErr := o.api.GetStatus(ctx)
	checkpoint, checkpointErr := o.api.GetCheckpoint(ctx)
	if err := errors.Join(statusErr, checkpointErr); err != nil {
		return err
	}
	if !health.IsWritable || status.QueuedCount > 0 {
		return fmt.Errorf("the node has is_writable %t and queued_count %d, expected true and 0: wait until it is idle", health.IsWritable, status.QueuedCount)
	}
	tip, err := checkpoint.Verify(o.Genesis)
	if err != nil {
		return err
	}
	o.configuration, o.clockOffset = tip.Configuration, time.Duration(health.ClockOffsetSeconds*float64(time.Second))
	for group := range uint8(ledger.GroupCount) {
		for _, id := range o.configuration.ListServers(group) {
			// The configuration is validated, and the node cannot dial an unresolvable name either.
			server, _ := o.configuration.GetServer(id)
			host, portText, _ := net.SplitHostPort(server.Address)
			port, _ := strconv.ParseUint(portText, 10, 16)
			ips, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
			for _, ip := range ips {
				o.groups[convertAddress(ip, port)] = group
			}
			o.ports = append(o.ports, uint16(port))
		}
	}
	return nil
}

// runRounds posts the entries and returns the packets of flows.
func (o *nodeObserver) runRounds(ctx context.Context, tracker *flowTracker) (packets []Packet, err error) {
	capture, err := StartCapture(o.Interface, o.ports, func(flow Flow) bool {
		_, isServer := o.groups[flow.Server]
		return isServer
	})
	if err != nil {
		return nil, err
	}
	defer capture.Close()
	o.firstRound = o.configuration.RoundAt(time.Now().Add(o.clockOffset)) + 2
	o.schedule = Schedule{o.configuration.RoundStart(o.firstRound).Add(-o.clockOffset), o.configuration.Parameters.RoundDuration, o.RoundCount &^ 1}
	if err := o.followSendLead(ctx); err != nil {
		return nil, err
	}
	for index := 0; index < o.schedule.RoundCount; index += 2 {
		o.writeIndices = append(o.writeIndices, index+mathrand.IntN(2))
	}
	collectPackets := func() error {
		captured, captureErr := capture.TakePackets()
		err := errors.Join(captureErr, tracker.refreshFlows())
		packets = append(packets, slices.DeleteFunc(captured, func(packet Packet) bool { return !tracker.flows[packet.Flow] })...)
		return err
	}
	// A slow listing of connections must not delay an entry.
	collector, ctx := errgroup.WithContext(ctx)
	collector.SetLimit(1)
	for index := 0; index < o.schedule.RoundCount && err == nil; index++ {
		o.ReportProgress(index, o.schedule)
		err = devnet.SleepUntil(ctx, o.schedule.GetTime(float64(index)-0.5))
		if err == nil && index == o.writeIndices[index/2] {
			err = o.postEntry(ctx)
		}
		if index%flowRefreshRounds == 0 {
			collector.TryGo(collectPackets)
			err = cmp.Or(err, o.followSendLead(ctx))
		}
	}
	if err == nil {
		err = devnet.SleepUntil(ctx, o.schedule.GetTime(float64(o.schedule.RoundCount)))
	}
	err = cmp.Or(collector.Wait(), err, collectPackets())
	return packets, err
}

// followSendLead moves the schedule to the longest send lead so far.
func (o *nodeObserver) followSendLead(ctx context.Context) error {
	health, err := o.api.GetHealth(ctx)
	if err != nil {
		return fmt.Errorf("query the node's send lead: %w", err)
	}
	lead := max(o.sendLead, time.Duration(health.SendLeadSeconds*float64(time.Second)))
	o.schedule.Start, o.sendLead = o.schedule.Start.Add(o.sendLead-lead), lead
	return nil
}

// postEntry submits an entry that looks like a decoy or a sealed record.
func (o *nodeObserver) postEntry(ctx context.Context) error {
	payload := make([]byte, ledger.MaxPayloadSize)
	rand.Read(payload)
	status, err := o.api.Submit(ctx, client.Submission{Payload: payload, IsPublic: true, OrderingKey: rand.Text()})
	o.ids = append(o.ids, status.ID)
	return err
}

func (o *nodeObserver) buildObservation(ctx context.Context, packets []Packet) (*NodeObservation, error) {
	if len(packets) == 0 {
		return nil, fmt.Errorf("interface %q carried no packet of the node: select another interface", o.Interface)
	}
	observation, samples := new(NodeObservation), ExtractSamples(packets, o.groups, o.schedule)
	for ids := range slices.Chunk(o.ids, client.MaxBatchItemCount) {
		statuses, err := o.api.GetEntries(ctx, ids, 0)
		if err != nil {
			return nil, err
		}
		for _, status := range statuses {
			index := o.writeIndices[len(observation.Pairs)]
			observation.Pairs = append(observation.Pairs, Pair{Unit: index / 2, Active: Period{Samples: samples[index:][:1]}, Idle: Period{Samples: samples[index^1:][:1]}})
			if status.Round == o.firstRound+uint64(index) {
				observation.OnTimeCount++
			}
		}
	}
	return observation, nil
}
