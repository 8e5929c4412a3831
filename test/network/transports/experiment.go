//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/internal/transport/datagram"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/network/emulator"
)

const (
	mtu = 1500
	// connectDuration is the time for all handshakes, some of which lose packets.
	connectDuration = 10 * time.Second
)

// experiment runs the members and the router in this process, and the server in another.
type experiment struct {
	options
	transport  transport
	schedule   schedule
	serverCore int
	router     emulator.Router
	serverHost *emulator.Host
	// memberHosts is indexed by member. nearHost is for competing traffic.
	memberHosts []*emulator.Host
	nearHost    *emulator.Host
}

// outcome holds the delays by measured round and member, and the figures of the scenario.
type outcome struct {
	uploads, downloads [][]time.Duration
	serverCores        float64
	congestion         *congestionFigures
}

func (e *experiment) createHosts(ctx context.Context) (err error) {
	if e.serverHost, err = e.router.AddHost(emulator.Path{MTU: mtu}, true); err != nil {
		return err
	}
	if e.nearHost, err = e.router.AddHost(emulator.Path{MTU: mtu, RoundTrip: 30 * time.Millisecond}, false); err != nil {
		return err
	}
	path := emulator.Path{MTU: mtu, RoundTrip: 250 * time.Millisecond, LossProbability: 0.005}
	if e.scenario == scenarioLossBursts {
		path.LossProbability = 0
	}
	for range e.memberCount {
		h := e.serverHost
		if e.scenario != scenarioLoopback {
			if h, err = e.router.AddHost(path, false); err != nil {
				return err
			}
			setLinkRate(&h.Egress, e.accessMbitPerSecond*1e6/8)
			setLinkRate(&h.Ingress, e.accessMbitPerSecond*1e6/8)
		}
		e.memberHosts = append(e.memberHosts, h)
	}
	e.router.Start(ctx)
	// The kernel's work on the server's incoming packets must run on its core, and not in the router.
	script := fmt.Sprintf("ip link set lo mtu %d && mount -t sysfs sysfs /sys && echo %s > /sys/class/net/uplink/queues/rx-0/rps_cpus", mtu, formatCoreMask(e.serverCore))
	command := e.serverHost.WrapCommand("unshare", "--mount", "sh", "-c", script)
	if output, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("steer the server's packets to core %d: %w: %s", e.serverCore, err, output)
	}
	return nil
}

func setLinkRate(link *emulator.Link, rate float64) {
	link.SetRates(emulator.LinkRates{MemberRate: rate, ServerRate: rate})
}

// startServer returns once the server listens. readUploads waits for its end.
func (e *experiment) startServer(ctx context.Context) (readUploads func() ([][]time.Duration, error), err error) {
	executable, executableErr := os.Executable()
	input, inputErr := json.Marshal(serverInput{e.transport, e.schedule})
	arguments := e.serverHost.WrapCommand("taskset", "--cpu-list", strconv.Itoa(e.serverCore), executable, serverArgument)
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	output, err := command.StdoutPipe()
	if err := errors.Join(executableErr, inputErr, err); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(output)
	return func() (delays [][]time.Duration, err error) {
		err = decoder.Decode(&delays)
		return delays, errors.Join(err, command.Wait())
	}, decoder.Decode(new(bool))
}

// connectMember returns the member's side and its connections, which stay open until ctx ends.
func (e *experiment) connectMember(ctx context.Context, member int, config *tls.Config) (own *side, connections []*tls.Conn, err error) {
	h, address := e.memberHosts[member], netip.AddrPortFrom(e.serverHost.Address, serverPort).String()
	if err := h.RunInside(func() (err error) { own, err = newSide(ctx, e.transport, true); return err }); err != nil {
		return nil, nil, err
	}
	connections = make([]*tls.Conn, ledger.GroupCount)
	var tasks errgroup.Group
	for index := range connections {
		tasks.Go(func() error {
			socket, err := dialInside(ctx, h, address, nil)
			if err != nil {
				return err
			}
			connections[index] = tls.Client(socket, config)
			return binary.Write(connections[index], binary.BigEndian, greeting{uint16(member), uint16(index)})
		})
	}
	return own, connections, tasks.Wait()
}

// dialInside returns a connection that stays open until ctx ends. The dials of one host run in turn.
func dialInside(ctx context.Context, h *emulator.Host, address string, control func(_, _ string, raw syscall.RawConn) error) (connection net.Conn, err error) {
	err = h.RunInside(func() (err error) {
		connection, err = (&net.Dialer{Control: control}).DialContext(ctx, "tcp4", address)
		return err
	})
	if err == nil {
		context.AfterFunc(ctx, func() { connection.Close() })
	}
	return connection, err
}

// runMembers returns the delays of the blocks.
func (e *experiment) runMembers(ctx context.Context) ([][]time.Duration, error) {
	s := e.schedule
	config, err := newTLSConfig()
	if err != nil {
		return nil, err
	}
	downloads, links := newArrivalLog(s, blockSize, s.getBlockTime), make([]sendFunction, s.MemberCount)
	var tasks errgroup.Group
	for member := range links {
		tasks.Go(func() error {
			own, connections, err := e.connectMember(ctx, member, config)
			if err == nil {
				links[member], err = own.startLink(connections, func(message []byte) { downloads.recordMessage(member, message) })
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	err = s.runRounds(ctx, s.getUploadTime, func(member, round int) error {
		late, lateErr := datagram.EncodeMessage(generateMessage(round, latePartSize))
		early, earlyErr := datagram.EncodeMessage(generateMessage(round+1, earlyPartSize))
		if err := errors.Join(lateErr, earlyErr); err != nil {
			return err
		}
		return errors.Join(links[member](late, time.Now().Add(deadline)), links[member](early, time.Now().Add(deadline)))
	})
	if err := errors.Join(err, devnet.SleepUntil(ctx, s.getEndTime())); err != nil {
		return nil, err
	}
	return downloads.getDelays()
}

func (e *experiment) run(ctx context.Context) (o outcome, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer e.router.Close()
	defer cancel()
	if err := e.createHosts(ctx); err != nil {
		return o, err
	}
	e.schedule = schedule{time.Now().Add(connectDuration), e.memberCount, warmUpRoundCount + e.roundCount}
	tasks, ctx := errgroup.WithContext(ctx)
	readUploads, err := e.startServer(ctx)
	if err != nil {
		return o, err
	}
	startTime, endTime := e.schedule.getUploadTime(0, warmUpRoundCount), e.schedule.getUploadTime(0, e.schedule.RoundCount)
	tasks.Go(func() (err error) { o.uploads, err = readUploads(); return err })
	tasks.Go(func() (err error) { o.downloads, err = e.runMembers(ctx); return err })
	tasks.Go(func() (err error) {
		o.serverCores, err = measureCore(ctx, e.serverCore, startTime, endTime)
		return err
	})
	switch e.scenario {
	case scenarioLossBursts:
		for member, h := range e.memberHosts {
			tasks.Go(func() error { return injectLossBursts(ctx, h, uint64(member), endTime) })
		}
	case scenarioCongestion:
		tasks.Go(func() (err error) { o.congestion, err = e.injectCongestion(ctx); return err })
	}
	err = tasks.Wait()
	return o, err
}
