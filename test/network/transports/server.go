//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/internal/transport/datagram"
	"meridian.example/meridian/ledger"
)

// serverArgument makes the program the server, which stands for the workers of all three groups.
// It reads a serverInput, writes `true` once it listens, and at the end the delays of the uploads.
const serverArgument = "serve"

type serverInput struct {
	Transport transport
	Schedule  schedule
}

// greeting is the first data of a connection.
type greeting struct{ Member, Group uint16 }

func runServer(ctx context.Context) error {
	var input serverInput
	if err := json.NewDecoder(os.Stdin).Decode(&input); err != nil {
		return err
	}
	s, output := input.Schedule, json.NewEncoder(os.Stdout)
	own, sideErr := newSide(ctx, input.Transport, false)
	listener, err := net.Listen("tcp4", fmt.Sprint(":", serverPort))
	if err := errors.Join(sideErr, err, output.Encode(true)); err != nil {
		return err
	}
	defer listener.Close()
	connections, err := acceptConnections(listener, input)
	if err != nil {
		return err
	}
	uploads, links := newUploadLog(s), make([]sendFunction, s.MemberCount)
	for member := range links {
		if links[member], err = own.startLink(connections[member], func(message []byte) { uploads.recordMessage(member, message) }); err != nil {
			return err
		}
	}
	var block *datagram.Message // the third that each group sends
	err = s.runRounds(ctx, s.getBlockTime, func(member, round int) (err error) {
		if member == 0 {
			block, err = datagram.EncodeMessage(generateMessage(round, blockSize/ledger.GroupCount))
		}
		if err != nil {
			return err
		}
		return links[member](block, time.Now().Add(deadline))
	})
	if err := errors.Join(err, devnet.SleepUntil(ctx, s.getEndTime())); err != nil {
		return err
	}
	delays, err := uploads.getDelays()
	return errors.Join(err, output.Encode(delays))
}

// acceptConnections returns the connections by member.
func acceptConnections(listener net.Listener, input serverInput) ([][]*tls.Conn, error) {
	config, err := newTLSConfig()
	if err := errors.Join(err, listener.(*net.TCPListener).SetDeadline(input.Schedule.StartTime)); err != nil {
		return nil, err
	}
	connections := make([][]*tls.Conn, input.Schedule.MemberCount)
	for member := range connections {
		connections[member] = make([]*tls.Conn, ledger.GroupCount)
	}
	var tasks errgroup.Group
	for range len(connections) * ledger.GroupCount {
		socket, err := listener.Accept()
		if err != nil {
			return nil, err
		}
		tasks.Go(func() error {
			connection, g := tls.Server(socket, config), greeting{}
			err := binary.Read(connection, binary.BigEndian, &g)
			connections[g.Member][g.Group] = connection
			return err
		})
	}
	return connections, tasks.Wait()
}
