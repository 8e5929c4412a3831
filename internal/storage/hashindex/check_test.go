package hashindex

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestCheckPagesFindsDamage(t *testing.T) {
	disk := memfs.New(1)
	index := must.Get(Open(disk, Options{}))
	must.Succeed(index.Add([]Entry{{Value: 1}}, 1))
	must.Succeed(index.Sync())
	testutil.RequireSuccess(t, CheckPages(disk))
	name := must.Get(disk.List())[0]
	must.Succeed(vfs.WriteFileAt(disk, name, []byte("damage"), 100))
	testutil.RequireErrorContains(t, CheckPages(disk), name)
}
