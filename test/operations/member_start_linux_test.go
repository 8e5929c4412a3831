package operations

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

func (d *deployment) waitForHealthResponse() {
	d.Helper()
	d.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(d.Context(), 10*time.Second)
		defer cancel()
		_, err := d.nodes["carrier"].client.GetHealth(ctx)
		return err
	})
}

// endPrivateProcess signals the child of "carrier", and waits for its exit.
func (d *deployment) endPrivateProcess(signal syscall.Signal) {
	carrier := d.nodes["carrier"]
	carrier.privateExitCount++
	pid := carrier.ListPIDs()[1]
	d.requireSuccess(syscall.Kill(pid, signal))
	d.waitForExit(pid)
}

func TestAPIAddressStaysBoundWithoutPrivateProcess(t *testing.T) {
	t.Parallel()
	d := createDeployment(t)
	carrier := d.nodes["carrier"]
	d.startNodes("carrier")
	d.waitForHealthResponse()
	d.requireSuccess(carrier.PauseAndWait())
	d.endPrivateProcess(syscall.SIGKILL)
	if _, err := net.Listen("tcp", carrier.httpAddress); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("listening on api_address returns %v, expected EADDRINUSE", err)
	}
	d.requireSuccess(carrier.Resume())
	d.waitForHealthResponse()
}

// The listener stands for a killed private process, whose lock was in a replaced data_dir.
func TestStartWaitsForTheAddressOfAPredecessorWithoutLock(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := createDeployment(t)
	listener := must.Get(net.Listen("tcp", d.nodes["carrier"].httpAddress))
	defer listener.Close()
	var dialCount atomic.Int32
	for _, name := range listReplicaNames(groupNames...) {
		server := must.Get(net.Listen("tcp", d.nodes[name].listenAddress))
		defer server.Close()
		go func() {
			if connection, err := server.Accept(); err == nil {
				dialCount.Add(1)
				connection.Close()
			}
		}()
	}
	d.startNodes("carrier")
	d.waitForLogText("api_address is in use", "carrier")
	// The predecessor's exit depends on its outbox, so the first packet must not wait for it.
	d.waitUntil(func() error {
		if dialCount.Load() == 0 {
			return errors.New("the node has dialed no server while api_address is in use")
		}
		return nil
	})
	d.requireSuccess(listener.Close())
	d.waitForHealthResponse()
}

func TestWaitForPredecessorIsLoggedAndAddressConflictIsFatal(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := createDeployment(t)
	carrier, path := d.nodes["carrier"], d.getPath("carrier/data")
	d.requireSuccess(os.MkdirAll(path, 0o700))
	lock := must.Get(vfs.LockAttachment(t.Context(), path))
	defer must.Get(net.Listen("tcp", carrier.httpAddress)).Close()
	d.startNodes("carrier")
	d.waitForLogText("private process of the previous run", "carrier")
	d.requireSuccess(lock.Close())
	ctx, cancel := context.WithTimeout(t.Context(), timeoutRounds*roundDuration)
	defer cancel()
	d.requireSuccess(devnet.WaitUntil(ctx, func() bool { return !carrier.IsRunning() }))
	testutil.RequireErrorContains(t, carrier.GetFailure(), "address already in use")
}

func TestMemberStartsWithInheritedDescriptorsAndLimits(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, c := range []struct{ name, script, file, path string }{
		{"token on a pipe", `mkfifo -m 600 pipe; (cat api.token >pipe &); exec "$@"`, "api.token", "pipe"},
		{"token on descriptor 3", `exec "$@" 3<api.token`, "api.token", "/dev/fd/3"},
		{"key on standard input", `exec "$@" <node.key`, "node.key", "/dev/stdin"},
		{"key on a pipe", `mkfifo -m 600 pipe; (cat node.key >pipe &); exec "$@"`, "node.key", "pipe"},
		{"file size limit", `ulimit -f 200000; exec "$@"`, "", ""},
		{"flock on data_dir", `exec "$@"`, "", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := createDeployment(t)
			carrier := d.nodes["carrier"]
			if c.name == "flock on data_dir" {
				lock := flock.New(d.getPath("carrier/data"), flock.SetFlag(os.O_RDONLY))
				d.requireSuccess(errors.Join(os.MkdirAll(lock.Path(), 0o700), lock.Lock()))
				defer lock.Close()
			}
			d.writeFile("carrier/settings.toml", strings.Replace(d.readFile("carrier/settings.toml"), c.file, c.path, 1))
			carrier.Command = append([]string{"sh", "-c", `cd "$0"; ` + c.script, d.getPath("carrier")}, carrier.Command...)
			d.startNodes("carrier")
			d.waitForHealthResponse()
			d.endPrivateProcess(syscall.SIGKILL)
			d.waitForHealthResponse()
		})
	}
}

func TestReplacementKeepsTheLatestValidToken(t *testing.T) {
	t.Parallel()
	d := createDeployment(t)
	carrier, path := d.nodes["carrier"], d.getPath("carrier/api.token")
	d.startNodes("carrier")
	d.waitForHealthResponse()
	revokedClient := carrier.client
	d.requireSuccess(vfs.WriteFileAtomically(path, []byte("second-token"), 0o600))
	carrier.client = must.Get(client.New("http://"+carrier.httpAddress, "second-token"))
	d.waitForHealthResponse()
	d.requireSuccess(os.Chmod(path, 0o644))
	d.endPrivateProcess(syscall.SIGKILL)
	d.waitForHealthResponse()
	_, err := revokedClient.GetHealth(t.Context())
	testutil.RequireEqual(t, "status for the revoked token", client.GetStatusCode(err), http.StatusUnauthorized)
}

func TestFrozenPublicProcessFailsTheLivenessProbe(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	carrier := d.nodes["carrier"]
	waitForLiveness := func(expectedCode int) {
		d.waitUntil(func() error {
			response, err := http.Get("http://" + carrier.httpAddress + "/healthz")
			d.requireSuccess(err)
			defer response.Body.Close()
			if response.StatusCode != expectedCode {
				return fmt.Errorf("/healthz has status %d, expected %d", response.StatusCode, expectedCode)
			}
			return nil
		})
	}
	d.saveEntry("carrier", "before the freeze")
	d.requireSuccess(syscall.Kill(carrier.GetPID(), syscall.SIGSTOP))
	waitForLiveness(http.StatusServiceUnavailable)
	health := must.Get(carrier.client.GetHealth(t.Context()))
	hasAlarm := slices.ContainsFunc(health.Alarms, func(alarm client.Alarm) bool { return alarm.Kind == "stalled" })
	if !hasAlarm || health.IsWritable || health.Groups[0].IsConnected {
		t.Errorf("health is %+v, expected the alarm stalled, no connection and IsWritable false", health)
	}
	d.requireSuccess(carrier.Resume())
	waitForLiveness(http.StatusOK)
}

func TestAPIRefusesRequestsWhileThePrivateProcessCannotOpenItsDirectory(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	carrier, path := d.nodes["carrier"], d.getPath("carrier/data")
	d.saveEntry("carrier", "before the move")
	d.requireSuccess(os.Rename(path, path+".moved"))
	d.endPrivateProcess(syscall.SIGKILL)
	sendRequest := func(method, target, token string) (statusCode int, body string) {
		d.waitUntil(func() error {
			request := must.Get(http.NewRequestWithContext(t.Context(), method, "http://"+carrier.httpAddress+target, nil))
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := (&http.Client{Timeout: 10 * time.Second}).Do(request)
			if err == nil {
				defer response.Body.Close()
				statusCode, body = response.StatusCode, string(must.Get(io.ReadAll(response.Body)))
			}
			return err
		})
		return statusCode, body
	}
	for _, c := range []struct{ method, target, token string }{
		{http.MethodPost, "/v1/entries", carrier.token},
		{http.MethodGet, "/v1/health", carrier.token},
		{http.MethodGet, "/v1/health", "invalid"},
		{http.MethodGet, "/healthz", ""},
	} {
		statusCode, body := sendRequest(c.method, c.target, c.token)
		testutil.RequireEqual(t, "status of "+c.target, statusCode, http.StatusServiceUnavailable)
		testutil.RequireEqual(t, "presence of the cause in "+body, strings.Contains(body, vfs.ErrDetached.Error()), c.token == carrier.token)
	}
	d.waitForFullBlocks(3)
	d.requireSuccess(os.Rename(path+".moved", path))
	d.waitForAllNodes()
	d.saveEntry("carrier", "after the move")
	d.checkLedger()
}

func TestConnectionsAreRefusedWhileThePrivateProcessCannotBeExecuted(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := createDeployment(t)
	carrier, program := d.nodes["carrier"], d.getPath("carrier/meridian")
	// A concurrent fork would inherit a descriptor of this process, which causes ETXTBSY.
	d.requireSuccess(exec.CommandContext(t.Context(), "cp", executable, program).Run())
	carrier.Command[0] = program
	d.startNodes("carrier")
	d.waitForHealthResponse()
	d.requireSuccess(os.Chmod(program, 0o600))
	d.endPrivateProcess(syscall.SIGKILL)
	countFailedStarts := func() int { return strings.Count(d.readFile("carrier/log"), "permission denied") }
	d.waitUntil(func() error {
		if countFailedStarts() == 0 {
			return errors.New("the log has no failed start")
		}
		connection, err := net.Dial("tcp", carrier.httpAddress)
		if errors.Is(err, syscall.ECONNREFUSED) {
			return nil
		} else if err == nil {
			connection.Close()
		}
		return errors.Join(errors.New("expected ECONNREFUSED from api_address"), err)
	})
	if _, err := net.Listen("tcp", carrier.httpAddress); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("listening on api_address returns %v, expected EADDRINUSE", err)
	}
	d.requireSuccess(os.Chmod(program, 0o700))
	d.waitForHealthResponse()
	d.stopNodes("carrier")
	carrier.privateExitCount += countFailedStarts()
}

func TestTokenIsReplacedWhileAnotherIsOnAPipe(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, c := range []struct{ name, script, path string }{
		{"named pipe", `mkfifo -m 600 pipe; (echo read-token >pipe &); exec "$@"`, "pipe"},
		{"removed pipe", `mkfifo -m 600 pipe; (echo read-token >pipe &); exec "$@"`, "pipe"},
		{"standard input", `exec "$@" < <(echo read-token)`, "/dev/stdin"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			d := createDeployment(t)
			carrier := d.nodes["carrier"]
			d.addSettings("carrier", "api_read_token_file = '"+c.path+"'")
			carrier.Command = append([]string{"bash", "-c", `cd "$0"; ` + c.script, d.getPath("carrier")}, carrier.Command...)
			d.startNodes("carrier")
			d.waitForHealthResponse()
			if c.name == "removed pipe" {
				d.requireSuccess(os.Remove(d.getPath("carrier/pipe")))
			}
			for index, token := range []string{"second-token", "third-token"} {
				if index > 0 {
					d.endPrivateProcess(syscall.SIGKILL)
				}
				revokedClient := carrier.client
				d.requireSuccess(vfs.WriteFileAtomically(d.getPath("carrier/api.token"), []byte(token), 0o600))
				for _, validToken := range []string{"read-token", token} {
					carrier.client = must.Get(client.New("http://"+carrier.httpAddress, validToken))
					d.waitForHealthResponse()
				}
				_, err := revokedClient.GetHealth(t.Context())
				testutil.RequireEqual(t, "status for the revoked token", client.GetStatusCode(err), http.StatusUnauthorized)
			}
		})
	}
}
