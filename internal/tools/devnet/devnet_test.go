package devnet

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestConcurrentReservationsAreDisjoint(t *testing.T) {
	var addresses sync.Map
	var tasks sync.WaitGroup
	for range 4 {
		var reservation PortReservation
		t.Cleanup(reservation.Release)
		tasks.Go(func() {
			for range 150 {
				address, err := reservation.ReserveAddress()
				if _, isTaken := addresses.LoadOrStore(address, true); err != nil || isTaken {
					t.Errorf("address %q was reserved twice or failed: %v", address, err)
				} else if int(netip.MustParseAddrPort(address).Port()) >= getFirstEphemeralPort() {
					t.Errorf("address %s is in the ephemeral range", address)
				}
			}
		})
	}
	tasks.Wait()
}

func TestListeningPortIsNotReserved(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireSuccess(t, err)
	defer listener.Close()
	if err := new(PortReservation).lockAddress(listener.Addr().String()); err == nil {
		t.Error("lockAddress succeeded")
	}
}

func TestProcessLifeCycle(t *testing.T) {
	exits := make(chan error, 8)
	process := &Process{Name: "child", Command: []string{"sleep", "60"}, LogFile: filepath.Join(t.TempDir(), "log"), OnExit: func(err error) { exits <- err }}
	testutil.RequireSuccess(t, process.Start())
	firstPID := process.GetPID()
	if process.Start() == nil {
		t.Error("a running process started again")
	}
	testutil.RequireSuccess(t, process.Kill())
	testutil.RequireSuccess(t, process.Start())
	testutil.RequireSuccess(t, process.Pause())
	testutil.RequireSuccess(t, process.Stop())
	if process.IsRunning() || process.GetPID() == firstPID || process.GetFailure() != nil {
		t.Errorf("after a restart and Stop: running %t, PID %d, failure %v", process.IsRunning(), process.GetPID(), process.GetFailure())
	}
	process.Command = []string{"sh", "-c", "echo disk full; exit 3"}
	testutil.RequireSuccess(t, process.Start())
	for _, err := range []error{Processes{process}.WaitUntil(t.Context(), func() bool { return false }), <-exits} {
		if message := fmt.Sprint(err); !strings.Contains(message, "exit status 3") || !strings.Contains(message, "disk full") {
			t.Errorf("error is %q, expected the exit status and the last log line", message)
		}
	}
}

func TestClusterResumesWithSameKeysAndPorts(t *testing.T) {
	directory, options := t.TempDir(), Options{Shape: DefaultShape()}
	options.WorkerCount, options.SwarmMemberCount = 1, MaxSwarmSize+1
	options.AdvertiseAddress = func(id ledger.ServerID, _ string) string {
		return fmt.Sprintf("proxy-%d-%d.invalid:1", id.Group, id.Index)
	}
	created, err := Open(directory, options)
	testutil.RequireSuccess(t, err)
	if _, err := Open(directory, options); err == nil {
		t.Error("an open cluster was opened again")
	}
	testutil.RequireSuccess(t, created.Close())
	wipedDirectory := created.Servers[0].DataDirectory
	testutil.RequireSuccess(t, os.RemoveAll(wipedDirectory))

	resumed, err := Open(directory, Options{})
	testutil.RequireSuccess(t, err)
	defer resumed.Close()
	if resumed.Genesis.LedgerID() != created.Genesis.LedgerID() || !reflect.DeepEqual(resumed.Addresses, created.Addresses) {
		t.Error("the resumed cluster has another ledger or other addresses")
	}
	if len(resumed.Servers) != 12 || len(resumed.Members) != 12 || len(resumed.Swarms) != 2 {
		t.Errorf("cluster has %d servers, %d members, %d swarms, expected 12, 12, 2", len(resumed.Servers), len(resumed.Members), len(resumed.Swarms))
	}
	if FileExists(wipedDirectory) {
		t.Error("a lost disk was initialized as a new replica")
	}
	configuration := resumed.Genesis.Configuration
	if address := configuration.Groups[2].Workers[0].Address; address != "proxy-2-3.invalid:1" {
		t.Errorf("advertised address is %s", address)
	}
	derived, err := resumed.deriveGenesis(configuration.StartTime)
	testutil.RequireSuccess(t, err)
	operator, err := config.LoadKeyring(resumed.getOperatorKeyFile(1))
	testutil.RequireSuccess(t, err)
	if derived.LedgerID() != resumed.Genesis.LedgerID() || ledger.GetPublicKey(operator.SigningKeys[0]) != configuration.Groups[1].OperatorKey {
		t.Error("the derived or saved keys differ from the genesis")
	}
}
