package ceremony

import (
	"crypto/rand"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestProposalMarksOnlyANewlyGeneratedKeyFile(t *testing.T) {
	base, keyPath, subject := ledgertest.New(ledgertest.Options{}).NewChain().Tip.Configuration, filepath.Join(t.TempDir(), "member.key"), Subject{Role: RoleMember, Name: "member-1"}
	listReplacedNames := func(Identity) string {
		proposal := Proposal{Update: []Identity{must.Get(LoadIdentity(GetPublicPath(keyPath)))}}
		return strings.Join(must.Get(proposal.buildIdentityChange(base)).Replace, ",")
	}
	testutil.RequireEqual(t, "names after GenerateKey", listReplacedNames(must.Get(GenerateKey(keyPath, subject, rand.Reader))), "member-1")
	testutil.RequireEqual(t, "names after RotateKey", listReplacedNames(must.Get(RotateKey(keyPath, rand.Reader))), "")
	testutil.RequireEqual(t, "names after ExportKey", listReplacedNames(must.Get(ExportKey(keyPath, subject))), "")
}
