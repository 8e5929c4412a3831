package member

// A member on several machines. Package replication keeps the outbox and the subscriptions equal, and each change of
// this machine's role replaces its Writer.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/machines"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/replication"
	"meridian.example/meridian/internal/member/private/subscription"
	"meridian.example/meridian/internal/member/private/writer"
)

// AlarmReplication means that a machine of the member is unreachable or not up to date.
const AlarmReplication = "replication"

// alarmDelay exceeds a failover and a start, which raise no alarm by themselves.
const alarmDelay = 15 * time.Second

// More than maxLeaderCount leaders within leaderCountWindow raise the alarm, since each change stops the member's writes.
const maxLeaderCount, leaderCountWindow = 3, 10 * time.Minute

// MachineOptions make a Member one of several machines.
type MachineOptions struct {
	// Addresses and Index are those of the link, whose datagrams pass through Queues.
	Addresses     []string
	Index         int
	IsLinkPrivate bool
	Queues        *machines.Queues
}

// Machines is the private half's view of all machines of its member. It is safe for concurrent use.
type Machines struct {
	member  *Member
	options *MachineOptions
	// node is nil until Run has opened it.
	node       atomic.Pointer[replication.Node]
	handleCall atomic.Pointer[func(context.Context, []byte) []byte]
	watermark  atomic.Pointer[writer.Watermark]
	// epoch is that in which the Writer leads, or 0.
	epoch atomic.Uint64
	// firstStatus is nil until this machine has had a leader's state.
	firstStatus atomic.Pointer[replication.NodeStatus]
	// minBarrierRound is that of the next writer.Replica.
	minBarrierRound atomic.Uint64
	// leaderTime is the monotonic time until which there was a leader, and healthyTime that without any failure.
	leaderTime, healthyTime atomic.Int64
	// probeErr is the result of the latest probeDisk.
	probeErr atomic.Pointer[error]
	// leaderStartTimes are those of the latest leaders, in ascending order. Only the node's goroutine uses them.
	leaderStartTimes []time.Duration
}

func newMachines(m *Member) *Machines {
	s := &Machines{member: m, options: m.options.Machines}
	s.leaderTime.Store(int64(m.options.Host.Now()))
	s.healthyTime.Store(int64(m.options.Host.Now()))
	m.subscriptions.BeginChange = func() subscription.Replicator {
		epoch := s.epoch.Load()
		return func(file []byte, commit func() error) error {
			return s.commitDelta(epoch, delta{Subscriptions: file}, commit)
		}
	}
	return s
}

// Machines returns nil for a member on one machine.
func (m *Member) Machines() *Machines { return m.machines }

// Subscriptions returns the member's subscriptions.
func (m *Member) Subscriptions() *subscription.Store { return m.subscriptions }

// newReplica returns writer.Options.Replica for the current role.
func (s *Machines) newReplica() *writer.Replica {
	epoch := s.epoch.Load()
	return &writer.Replica{
		IsLeader: epoch > 0, MinBarrierRound: s.minBarrierRound.Load(), GetWatermark: s.watermark.Load,
		Replicate: func(changes *outbox.Delta, commit func() error) error {
			return s.commitDelta(epoch, delta{Outbox: changes}, commit)
		},
		GetConfirmedHeight: func() uint64 {
			if status := s.getStatus(); status.Epoch == epoch {
				return status.ConfirmedHeight
			}
			return 0
		},
	}
}

func (s *Machines) getStatus() *replication.NodeStatus {
	if node := s.node.Load(); node != nil {
		return node.GetStatus()
	}
	return &replication.NodeStatus{Status: replication.Status{LeaderIndex: replication.NoMachine, Err: s.member.GetFailure(AlarmOutbox)}}
}

func (s *Machines) commitDelta(epoch uint64, changes delta, commit func() error) error {
	err := replication.ErrNotLeader
	if node := s.node.Load(); node != nil {
		err = node.Commit(epoch, codec.Marshal(changes), commit)
	}
	if errors.Is(err, replication.ErrNotLeader) || errors.Is(err, replication.ErrNoFollower) {
		return fmt.Errorf("%w: %w", outbox.ErrNotReplicated, cmp.Or(s.CheckReady(), err))
	}
	return err
}

// SetCallHandler precedes Run. handle serves the requests that followers pass to CallLeader.
func (s *Machines) SetCallHandler(handle func(ctx context.Context, request []byte) (reply []byte)) {
	s.handleCall.Store(&handle)
}

// Run replicates until ctx ends. It follows a successful OpenPrivateHalf, and may be repeated after an error.
func (s *Machines) Run(ctx context.Context) error {
	m := s.member
	directory, err := m.options.Directory.Sub(outboxDirectoryName)
	if err != nil {
		return err
	}
	if m.split.isReplacement {
		s.recordOffers()
	}
	node, err := replication.OpenNode(replication.NodeOptions{
		Options: replication.Options{
			Index: s.options.Index, MachineCount: len(s.options.Addresses), Directory: directory, ReadFileIdentity: m.getIdentityReader(),
			State: sharedState{m.Writer, m.subscriptions}, Now: m.options.Host.Now,
		},
		Queues: s.options.Queues, IsLinkPrivate: s.options.IsLinkPrivate, GetChanged: m.Changed, IsChosen: s.isChosen, SetRole: s.setRole, HandleStatus: s.handleStatus,
		GetHeight:     func() uint64 { return max(m.mailbox.GetView().Tip.Height, m.Store().Tip().Height) },
		GetAnnotation: func() []byte { return codec.Marshal(m.Writer().GetWatermark()) },
		HandleCall:    *s.handleCall.Load(),
	})
	if err != nil {
		return err
	}
	s.node.Store(node)
	m.announceChange()
	node.Run(ctx)
	return nil
}

// isChosen lets the first machine lead a member that sends no shares, as before its activation. It also updates the alarm.
func (s *Machines) isChosen(status *replication.Status) bool {
	s.updateAlarm()
	if view := s.member.mailbox.GetView(); view.Tip.Configuration != nil && view.Membership != mailbox.MembershipActive {
		return !slices.Contains(status.IsConnected[:s.options.Index], true)
	}
	return s.member.GetMachineFlags()&machines.FlagChosen != 0
}

// recordOffers makes the next leader wait for the attempts that a Writer may have offered until now.
func (s *Machines) recordOffers() {
	if view := s.member.mailbox.GetView(); view.Tip.Configuration != nil {
		s.minBarrierRound.Store(view.GetWindowEnd())
	}
}

func (s *Machines) setRole(epoch uint64) error {
	m := s.member
	m.private.mutex.Lock()
	defer m.private.mutex.Unlock()
	if s.epoch.Swap(epoch) > 0 {
		s.recordOffers()
	}
	s.watermark.Store(nil)
	return m.reopenWriter(m.Writer(), false)
}

func (s *Machines) handleStatus(previous, status *replication.NodeStatus) {
	m := s.member
	if previous.LeaderIndex != replication.NoMachine {
		s.leaderTime.Store(int64(m.options.Host.Now()))
	}
	for index, wasConnected := range previous.IsConnected {
		if wasConnected && !status.IsConnected[index] {
			m.options.Logger.Info("the session with another machine has ended", "machine_index", index)
		}
	}
	if mark := new(writer.Watermark); !slices.Equal(status.Annotation, previous.Annotation) && codec.Unmarshal(status.Annotation, mark) == nil {
		s.watermark.Store(mark)
		m.signalWork()
	}
	if status.ConfirmedHeight != previous.ConfirmedHeight {
		m.signalWork()
	}
	if status.LeaderIndex == previous.LeaderIndex || status.LeaderIndex == replication.NoMachine {
		return
	}
	s.firstStatus.CompareAndSwap(nil, status)
	s.leaderStartTimes = append(s.leaderStartTimes[max(0, len(s.leaderStartTimes)-maxLeaderCount):], m.options.Host.Now())
	m.options.Logger.Info("the member has a new leader", "machine_index", status.LeaderIndex)
	m.announceChange()
}

// inspectOutbox completes state, and returns false until the outbox has the leader's requests. What it lacks then is lost.
func (s *Machines) inspectOutbox(state *inbox.OutboxState) bool {
	status, w := s.firstStatus.Load(), s.member.Writer()
	if status == nil || status.HasIntactSource && w.IsIncomplete() && w.ClearIncomplete() != nil {
		return false
	}
	state.HadRecordAtStart = state.HasRecord
	if w.HasSubmissions() && !w.IsIncomplete() {
		state.IsNew, state.DescribeLoss = false, nil
	}
	return true
}

// retireReplica returns the Writer of a former one of several machines, after it has applied its last slot.
func (m *Member) retireReplica(opened *writer.Writer) (*writer.Writer, error) {
	directory, err := m.options.Directory.Sub(outboxDirectoryName)
	isChanged := false
	if err == nil {
		err = replication.Retire(directory, func(encoded []byte) error {
			isChanged = true
			return sharedState{func() *writer.Writer { return opened }, m.subscriptions}.Merge(encoded)
		})
	}
	if err == nil && !isChanged {
		return opened, nil
	} else if err := errors.Join(err, opened.Close()); err != nil {
		return nil, err
	}
	return m.openWriter(m.split.isReplacement)
}

// GetRole also returns a channel that is closed when the role may have changed.
func (s *Machines) GetRole() (client.Role, <-chan struct{}) {
	changed := s.member.Changed()
	switch status := s.getStatus(); {
	case status.Changed == nil:
		return client.RoleNone, changed
	case status.LeaderIndex == replication.NoMachine:
		return client.RoleNone, status.Changed
	case status.LeaderIndex == s.options.Index:
		return client.RoleLeader, status.Changed
	default:
		return client.RoleFollower, status.Changed
	}
}

// GetLeaderlessDuration returns for how long this machine has had client.RoleNone.
func (s *Machines) GetLeaderlessDuration() time.Duration {
	if s.getStatus().LeaderIndex != replication.NoMachine {
		return 0
	}
	return s.member.options.Host.Now() - time.Duration(s.leaderTime.Load())
}

// describeMissingMachines returns "" if all others are connected and, as far as this one knows, up to date.
func (s *Machines) describeMissingMachines(status *replication.NodeStatus) string {
	var causes []string
	for index, address := range s.options.Addresses {
		switch {
		case index == s.options.Index:
		case !status.IsConnected[index]:
			causes = append(causes, fmt.Sprintf("machine %d (%s) is unreachable, or has another key_file or another number of machines", index, address))
		case status.LeaderIndex == s.options.Index && !status.IsSynchronized[index]:
			causes = append(causes, fmt.Sprintf("machine %d (%s) is not up to date", index, address))
		}
	}
	return strings.Join(causes, "; ")
}

// CheckReady fails, with the cause and the remedy, unless a request can be acknowledged.
func (s *Machines) CheckReady() error {
	status := s.getStatus()
	switch missing := s.describeMissingMachines(status); {
	case s.hasFailed():
		return s.describeProbeFailure()
	case status.HasSecondCopy:
		return nil
	case status.Err != nil && isDiverged(status.Err):
		return fmt.Errorf("%w; stop the machine whose changes are not needed, and move its outbox, sent and subscriptions-v1 away", status.Err)
	case status.Err != nil:
		return fmt.Errorf("this machine cannot replicate: %w", status.Err)
	case missing != "":
		return fmt.Errorf("a request is acknowledged only once two machines have it, and %s. Start that machine, or one with an empty data_dir in its place. "+
			"To go on without it, remove it from the setting machines on all others, or remove that setting on the last one, and restart them", missing)
	}
	return errors.New("the machines have no leader yet: this one is catching up, or the servers have accepted the shares of none")
}

func (s *Machines) updateAlarm() {
	err, now := s.CheckReady(), s.member.options.Host.Now()
	if missing := s.describeMissingMachines(s.getStatus()); err == nil && missing != "" {
		err = fmt.Errorf("%s; the member stops if another machine fails", missing)
	}
	if times := s.leaderStartTimes; len(times) > maxLeaderCount && now < times[0]+leaderCountWindow {
		err = cmp.Or(err, fmt.Errorf("the member has had %d leaders within %v; check the link between its machines", len(times), leaderCountWindow))
	}
	if err == nil {
		s.healthyTime.Store(int64(now))
	} else if now < time.Duration(s.healthyTime.Load())+alarmDelay && !s.hasFailed() {
		err = nil
	}
	s.member.ReportFailure(AlarmReplication, err)
}

// IsLinkPrivate is MachineOptions.IsLinkPrivate.
func (s *Machines) IsLinkPrivate() bool { return s.options.IsLinkPrivate }

// CallLeader is as in replication.Node.
func (s *Machines) CallLeader(ctx context.Context, request []byte) (reply []byte, _ error) {
	if node := s.node.Load(); node != nil {
		return node.CallLeader(ctx, request)
	}
	return nil, replication.ErrNotLeader
}

// WaitForBarrier returns once this machine has every request that any had acknowledged before the call.
func (s *Machines) WaitForBarrier(ctx context.Context) error {
	if node := s.node.Load(); node != nil {
		return node.WaitForBarrier(ctx)
	}
	return replication.ErrNotLeader
}

// NewFlagUpdater returns the transport.MachineLinkOptions.UpdateFlags of the public half.
func (m *Member) NewFlagUpdater() func(time.Duration, *[machines.MaxCount]machines.Peer) machines.Flags {
	rule := &machines.Succession{Index: m.options.Machines.Index, Count: len(m.options.Machines.Addresses)}
	return func(now time.Duration, peers *[machines.MaxCount]machines.Peer) machines.Flags {
		own := m.GetMachineFlags()
		if m.options.Machines.Queues.Probes.HasFailed() {
			own |= machines.FlagFailed
		}
		flags, cause := rule.Update(now, own, peers)
		if m.SetChosenPeer(rule.HasChosenPeer()); cause != machines.CauseNone {
			m.Preempt()
			m.options.Logger.Info("this machine takes over", "cause", cause)
		}
		return flags
	}
}
