package operations

import (
	"fmt"
	"io/fs"
	"os"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

// checkBackupPolicies requires that a backup either copies or knowingly omits each file of each node.
func (d *deployment) checkBackupPolicies() {
	for name := range d.nodes {
		d.requireSuccess(vfs.IgnoreNotExist(fs.WalkDir(os.DirFS(d.getPath(name+"/data")), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && datadir.GetBackupPolicy(path) == datadir.PolicyUnknown {
				d.Errorf("%s has the file %s, which package datadir lists neither as copied nor as omitted", name, path)
			}
			return err
		})))
	}
}

// The blocks that a member missed are pruned, so only its pruned index shows that a key is new.
func TestRestoredMemberKnowsItsPrunedBlocks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := createDeployment(t)
	d.addSettings("carrier", "retain_blocks = 1")
	d.startFoundingNodes()
	d.saveEntry("carrier", "before the restart")
	d.restartNodes("carrier")
	height, member := d.saveEntry("carrier", "after the restart").Height, d.nodes["carrier"].client
	d.waitUntil(func() error {
		status, err := member.GetStatus(d.Context())
		if err == nil && status.FirstHeight <= height {
			err = fmt.Errorf("first_height is %d, expected more than %d", status.FirstHeight, height)
		}
		return err
	})
	d.stopNodes("carrier")
	d.runCommand("store backup --genesis genesis.json carrier/data carrier/backup")
	d.requireSuccess(os.RemoveAll(d.getPath("carrier/data")))
	d.runCommand("store restore --genesis genesis.json carrier/backup carrier/data")
	d.startNodes("carrier")
	d.waitForAllNodes()
	queued, err := member.Submit(d.Context(), client.Submission{IsPublic: true, Payload: []byte("after the restore"), IdempotencyKey: "new"})
	d.requireSuccess(err)
	d.waitUntil(func() error {
		status, err := member.GetEntry(d.Context(), queued.ID, 0)
		if err == nil && status.State != client.StateSaved {
			err = fmt.Errorf("state is %s, expected saved", status.State)
		}
		return err
	})
}
