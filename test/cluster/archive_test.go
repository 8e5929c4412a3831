package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store/backup"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// startObjectStore runs SeaweedFS on loopback, and returns the URL of an empty bucket and a file with its credentials.
func startObjectStore(t *testing.T) (_ *devnet.Process, bucketURL, credentialsFile string) {
	if _, err := exec.LookPath("weed"); err != nil && os.Getenv("CI") == "" {
		t.Skip("weed, the program of SeaweedFS, is not on PATH")
	}
	var ports devnet.PortReservation
	t.Cleanup(ports.Release)
	directory, address := t.TempDir(), ""
	identities := `{"identities": [{"name": "replica", "credentials": [{"accessKey": "access", "secretKey": "secret"}], "actions": ["Admin"]}]}`
	command := []string{"weed", "server", "-ip=127.0.0.1", "-dir=" + directory, "-master.volumeSizeLimitMB=64", "-volume.max=32", "-master.telemetry=false",
		"-s3", "-s3.port.iceberg=0", "-s3.config=" + testutil.WriteTemporaryFile(t, identities)}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			address = must.Get(ports.ReserveAddress())
			_, port, _ := net.SplitHostPort(address)
			command = append(command, fmt.Sprintf("-%s.%s=%s", service, flag, port))
		}
	}
	store := &devnet.Process{Name: "weed", Command: command, LogFile: filepath.Join(directory, "log")}
	testutil.RequireSuccess(t, store.Start())
	t.Cleanup(func() { testutil.RequireSuccess(t, store.Kill()) })
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	s3 := must.Get(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4("access", "secret", "")}))
	testutil.RequireSuccess(t, devnet.Processes{store}.WaitUntil(ctx, func() bool { return s3.MakeBucket(ctx, "history", minio.MakeBucketOptions{}) == nil }))
	return store, "http://" + address + "/history/north", testutil.WriteTemporaryFile(t, "[default]\naws_access_key_id = access\naws_secret_access_key = secret\n")
}

// readAdminPage returns "" unless the status is 200.
func (c *processCluster) readAdminPage(server *devnet.Server, path string) string {
	response, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+server.Addresses.Admin+path, nil)))
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return string(body)
	}
	return ""
}

// readMetric returns -1 if the server does not have the metric.
func (c *processCluster) readMetric(server *devnet.Server, name string) float64 {
	if match := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindStringSubmatch(c.readAdminPage(server, "/metrics")); match != nil {
		return must.Get(strconv.ParseFloat(match[1], 64))
	}
	return -1
}

func (c *processCluster) runStoreCommand(name string, arguments ...string) (report backup.Report) {
	c.t.Helper()
	command := exec.CommandContext(c.ctx, executablePath, append([]string{"store", name, "--json", "--genesis", c.GetGenesisPath()}, arguments...)...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("%s: %v\n%s%s", command, err, output, &errorOutput)
	}
	c.requireSuccess(json.Unmarshal(output, &report))
	return report
}

func (c *processCluster) requireWholeHistory(report backup.Report) {
	c.t.Helper()
	if report.Archive == nil || report.Ledger.FirstHeight == 1 || report.Archive.BlockCount+1 < report.Ledger.FirstHeight {
		c.t.Fatalf("the window is %+v and the archive %+v, expected all pruned blocks there", report.Ledger, report.Archive)
	}
}

// This follows "A replica's cold archive" in docs/storage.md. Group 0 shares a bucket, and the others have the default directory.
func TestReplicasKeepAWindowAndAColdArchive(t *testing.T) {
	testutil.SkipIfShort(t)
	const firstHeightMetric, missingMetric = "meridian_window_first_height", "meridian_archive_missing_objects"
	objectStore, bucketURL, credentialsFile := startObjectStore(t)
	shape := newShape(3, 0)
	shape.Parameters = shape.Parameters.WithRoundDuration(testutil.ScaleRoundDuration(t, 100*time.Millisecond, 200*time.Millisecond))
	c := openProcesses(t, shape, 4*hangTimeout)
	for _, server := range c.Servers {
		settings := must.Get(config.LoadServerSettings(server.SettingsFile))
		if settings.RetainBlocks = config.MinReplicaWindow; server.ID.Group == 0 {
			settings.Archive, settings.ArchiveCredentialsFile = bucketURL, credentialsFile
		}
		c.requireSuccess(config.SaveSettings(server.SettingsFile, settings))
	}
	c.startAndWait()
	shared, separate, recipient := c.GetServer(ledger.ServerID{}), c.GetServer(ledger.ServerID{Group: 1}), c.Members[1]
	queued := must.Get(c.Members[0].Client.Submit(c.ctx, client.Submission{Payload: []byte("an early record"), Recipients: []string{recipient.Name}}))
	saved := must.Get(c.Members[0].Client.WaitUntilSaved(c.ctx, queued.ID))

	t.Log("An unreachable archive stops pruning, and no round.")
	c.requireSuccess(objectStore.Kill())
	c.waitUntil(func() bool {
		return c.readMetric(separate, firstHeightMetric) > float64(saved.Height) && c.getHealth().Height > 660
	})
	c.waitUntil(func() bool {
		return c.readMetric(shared, `meridian_alarms_total\{group="unknown",kind="cold_archive"\}`) > 0
	})
	testutil.RequireEqual(t, "first height without the archive", c.readMetric(shared, firstHeightMetric), 1)
	c.requireSuccess(objectStore.Start())
	for _, server := range c.Servers {
		c.waitUntil(func() bool { return c.readMetric(server, firstHeightMetric) > float64(saved.Height) })
	}
	c.requireWholeHistory(c.runStoreCommand("check", "--archive", bucketURL, "--archive-credentials", credentialsFile, shared.DataDirectory))

	t.Log("A replica with an empty disk votes without the history, and then fills its archive.")
	c.requireSuccess(separate.Kill())
	c.requireSuccess(os.RemoveAll(separate.DataDirectory))
	lostHeight := c.getHealth().Height
	c.requireSuccess(separate.Start())
	c.waitUntil(func() bool { return c.readAdminPage(separate, "/readyz") != "" })
	if firstHeight := c.readMetric(separate, firstHeightMetric); firstHeight+config.MinReplicaWindow < float64(lostHeight) {
		t.Errorf("the replica fetched the chain from height %v of %d before it was ready", firstHeight, lostHeight)
	}
	c.killServers(1, 1) // Every quorum now needs the replica.
	c.submitEntries()
	c.checkLedger()
	c.waitUntil(func() bool { return c.readMetric(separate, missingMetric) == 0 })

	t.Log("Backups, restores and imports reach through the archive.")
	directory := t.TempDir()
	c.runStoreCommand("backup", separate.DataDirectory, directory+"/first")
	c.runStoreCommand("backup", "--base", directory+"/first", separate.DataDirectory, directory+"/second")
	c.requireWholeHistory(c.runStoreCommand("restore", directory+"/second", directory+"/restored"))
	testutil.RequireEqual(t, "first imported height", c.runStoreCommand("import", directory+"/second", directory+"/imported").Ledger.FirstHeight, 1)

	t.Log("A member with an empty disk finds its record and its receipt in blocks that only archives have.")
	c.requireSuccess(recipient.KillWithChildren())
	for _, name := range []string{datadir.LedgerName, datadir.InboxName} {
		c.requireSuccess(os.RemoveAll(filepath.Join(recipient.DataDirectory, name)))
	}
	c.requireSuccess(recipient.Start())
	c.waitUntil(func() bool {
		receipt, err := recipient.Client.GetReceipt(c.ctx, saved.ID)
		return err == nil && receipt.Verify(c.Genesis) == nil
	})
}
