package cli

import (
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestDevPrintsReadableEntries(t *testing.T) {
	block := client.Block{EntryCount: 2, Entries: []client.Entry{{Payload: []byte("Container\x1b discharged\n")}}}
	testutil.RequireEqual(t, "output", formatDevBlock(block),
		"round 0 saved: height 0, entries 2 (1 readable), participants 0, hash 000000000000\n  000000000000  Container\\x1b discharged\n")
}

func TestDevHasFullParametersFrom200Members(t *testing.T) {
	flags := newShapeFlags()
	flags.IntVar(&flags.shape.MemberCount, "members", 12, "")
	flags.shape.SwarmMemberCount = 188
	testutil.RequireSuccess(t, flags.scaleDefaults(newDevCommand()))
	testutil.RequireEqual(t, "parameters", flags.shape.Parameters, ledger.DefaultParameters().WithRosterSize(6000))
}
