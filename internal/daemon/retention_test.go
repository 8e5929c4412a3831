package daemon

import (
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRetentionSettings(t *testing.T) {
	genesis := ledgertest.New(ledgertest.Options{Parameters: ledger.DefaultParameters()}).Genesis
	for line, expected := range map[string]uint64{"": 98_477, "retain_gb = 1": 3939, "retain_blocks = 7": 7, "retain_blocks = 0": 0} {
		path := testutil.WriteTemporaryFile(t, "genesis = 'g'\nkey_file = 'k'\ndata_dir = 'd'\napi_token_file = 't'\n"+line)
		var options MemberOptions
		options.setRetention(must.Get(config.LoadMemberSettings(path)))
		blocks := must.Get(store.Open(memfs.New(1), store.Options{Genesis: genesis, RetainBlocks: options.RetainBlocks, SizeLimit: options.SizeLimit}))
		testutil.RequireEqual(t, "retained blocks with "+line, blocks.GetRetainBlocks(), expected)
	}
}
