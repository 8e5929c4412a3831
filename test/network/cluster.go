//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/network/emulator"
)

const (
	serverPort = 7000
	// adminAddress is on the loopback interface of each server's namespace.
	adminAddress   = "127.0.0.1:7001"
	startupTimeout = 2 * time.Minute
	statusTimeout  = 5 * time.Second
	drainTimeout   = time.Minute
	// exitTimeout counts from the end of the load. A member that lacks blocks outlasts drainTimeout.
	exitTimeout = 2 * drainTimeout
)

// server is a replica and its host.
type server struct {
	*emulator.Host
	*devnet.Process
}

// cluster runs the subcommands of `meridian bench` on emulated hosts.
type cluster struct {
	options   options
	scenario  scenario
	directory string
	router    emulator.Router
	servers   []server
	// farHost has the last third of the members.
	farHost         *emulator.Host
	memberProcesses devnet.Processes
}

func (c *cluster) getPath(names ...string) string {
	return filepath.Join(c.directory, filepath.Join(names...))
}

func (c *cluster) listProcesses() devnet.Processes {
	processes := slices.Clone(c.memberProcesses)
	for _, s := range c.servers {
		processes = append(processes, s.Process)
	}
	return processes
}

// formatCommand returns the command line of a subcommand of `meridian bench`.
func (c *cluster) formatCommand(subcommand string, arguments ...any) []string {
	command := []string{c.options.executable, "bench", subcommand, "--layout", c.getPath("layout")}
	for _, argument := range arguments {
		command = append(command, fmt.Sprint(argument))
	}
	return command
}

// runCommand returns the standard output of a subcommand that needs no network.
func (c *cluster) runCommand(ctx context.Context, subcommand string, arguments ...any) ([]byte, error) {
	command := exec.CommandContext(ctx, c.options.executable, c.formatCommand(subcommand, arguments...)[1:]...)
	command.Stderr = os.Stderr
	return command.Output()
}

func (c *cluster) newProcess(h *emulator.Host, name, subcommand string, arguments ...any) *devnet.Process {
	command := c.formatCommand(subcommand, append(arguments, "--data-dir", c.getPath("data"), "--results", c.getPath("results"))...)
	// The reference machines have four cores.
	return &devnet.Process{Name: name, Command: h.WrapCommand(command...), LogFile: c.getPath("logs", name+".log"), Environment: []string{"GOMAXPROCS=4"}}
}

// start returns once all members are writable. The network runs until ctx ends.
func (c *cluster) start(ctx context.Context) error {
	s := c.scenario
	arguments := []any{
		"--members", s.memberCount, "--replicas", s.replicaCount,
		"--rate", s.getEntryRate(), "--duration", s.duration, "--drain-timeout", drainTimeout, "--api-members", 0,
	}
	if s.load.PeakRate > 0 {
		arguments = append(arguments, "--peak-rate", s.load.PeakRate, "--member-rate", s.load.MemberRate)
	} else {
		arguments = append(arguments, "--write-count", s.getParameters().WriteCount)
	}
	for group := range ledger.GroupCount {
		addresses, err := c.addGroup(group)
		if err != nil {
			return err
		}
		arguments = append(arguments, "--servers", strings.Join(addresses, ","))
	}
	near, far := s.splitRoster()
	if _, err := c.addMembers(s.nearPath, near); err != nil {
		return err
	}
	var err error
	if c.farHost, err = c.addMembers(s.farPath, far); err != nil {
		return err
	}
	if _, err := c.runCommand(ctx, "prepare", arguments...); err != nil {
		return fmt.Errorf("run %s bench prepare: %w", c.options.executable, err)
	}
	c.setLinkRates(s.getLinkRates())
	c.router.Start(ctx)
	if err := c.listProcesses().Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, startupTimeout, fmt.Errorf("some member is not writable after %s", startupTimeout))
	defer cancel()
	return c.listProcesses().WaitUntil(ctx, func() bool {
		return !slices.ContainsFunc(c.memberProcesses, func(p *devnet.Process) bool {
			return !devnet.FileExists(devnet.GetReadyPath(c.getPath("data", p.Name)))
		})
	})
}

func (c *cluster) addGroup(group int) (addresses []string, err error) {
	for index := range c.scenario.replicaCount {
		h, err := c.router.AddHost(lanPath, true)
		if err != nil {
			return nil, err
		}
		egress, _ := c.scenario.getLinkRates()
		arguments := []any{"--group", group, "--index", index, "--admin-address", adminAddress, "--fanout-mbit-per-second", int(egress.MemberRate / bytesPerMegabit)}
		c.servers = append(c.servers, server{h, c.newProcess(h, fmt.Sprintf("replica-%d-%d", group, index), "server", arguments...)})
		addresses = append(addresses, netip.AddrPortFrom(h.Address, serverPort).String())
	}
	return addresses, nil
}

func (c *cluster) addMembers(hostPath emulator.Path, members devnet.MemberRange) (*emulator.Host, error) {
	h, err := c.router.AddHost(hostPath, false)
	if err != nil {
		return nil, err
	}
	for _, part := range members.Split(c.options.membersPerProcess) {
		c.memberProcesses = append(c.memberProcesses,
			c.newProcess(h, part.GetName(), "members", "--first", part.First, "--count", part.Count, "--start-file", c.getPath("start.json")))
	}
	return h, nil
}

func (c *cluster) setLinkRates(egress, ingress emulator.LinkRates) {
	for _, s := range c.servers {
		s.setLinkRates(egress, ingress)
	}
}

func (s server) setLinkRates(egress, ingress emulator.LinkRates) {
	s.Egress.SetRates(egress)
	s.Ingress.SetRates(ingress)
}

// measureLinks returns what both links of every server carry from now until endTime.
func (c *cluster) measureLinks(ctx context.Context, endTime time.Time) ([]emulator.LinkCounters, error) {
	var links []*emulator.Link
	for _, s := range c.servers {
		links = append(links, &s.Egress, &s.Ingress)
	}
	counters := make([]emulator.LinkCounters, len(links))
	for index, l := range links {
		counters[index] = l.GetCounters()
	}
	err := devnet.SleepUntil(ctx, endTime)
	for index, l := range links {
		counters[index] = l.GetCounters().Subtract(counters[index])
	}
	return counters, err
}

func (s server) getStatus(ctx context.Context) (status admin.Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+adminAddress+"/v1/status", nil)
	if err != nil {
		return status, err
	}
	httpClient := http.Client{Transport: &http.Transport{DialContext: s.DialInside, DisableKeepAlives: true}, Timeout: statusTimeout}
	response, err := httpClient.Do(request)
	if err != nil {
		return status, fmt.Errorf("get the status of %s: %w", s.Name, err)
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

// close stops the processes and removes their data. Logs and results remain.
func (c *cluster) close() error {
	err := c.listProcesses().Stop()
	c.router.Close()
	return errors.Join(err, os.RemoveAll(c.getPath("data")))
}
