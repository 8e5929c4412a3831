package inbox_test

import (
	"testing"

	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

func TestCheckFindsDamageInAVersion1Inbox(t *testing.T) {
	for _, name := range []string{"trie", "sequence"} {
		l, disk, _ := loadVersion1Inbox(t)
		testutil.RequireSuccess(t, inbox.CheckVersion1(disk, l.Genesis.LedgerID()))
		altered := must.Get(vfs.ReadFile(disk, name))
		altered[len(altered)/2]++
		for _, damaged := range [][]byte{altered, altered[:len(altered)/2]} {
			must.Succeed(vfs.WriteFile(disk, name, damaged))
			testutil.RequireErrorContains(t, inbox.CheckVersion1(disk, l.Genesis.LedgerID()), name)
		}
		must.Succeed(disk.Remove(name))
		testutil.RequireErrorContains(t, inbox.CheckVersion1(disk, l.Genesis.LedgerID()), name)
	}
}
