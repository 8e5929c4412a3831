package ledger_test

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestPendingMembersCountOnlyAfterActivation(t *testing.T) {
	chain, admission := ledgertest.New(ledgertest.Options{MemberCount: 2}).NewChain(), new(ledger.Change)
	for index := 2; index < 6; index++ {
		member, _ := chain.NewMember(fmt.Sprintf("member-%d", index), 0)
		member.Pending = true
		admission.Admit = append(admission.Admit, member)
	}
	chain.AppendChange(admission)
	rotated, keys := chain.NewMember("member-2", 1)
	chain.AppendChange(&ledger.Change{Rotate: []ledger.Member{rotated}, Revoke: []string{"member-3"}})
	c := chain.Tip.Configuration
	testutil.RequireEqual(t, "active members and minimum", fmt.Sprint(c.ListActiveMembers(), c.MinParticipants()), "[0 1] 2")
	testutil.RequireEqual(t, "pending member's index", fmt.Sprint(c.FindMember(rotated.PublicKey)), "2 true")

	deactivated, _ := chain.NewMember("member-0", 1)
	deactivated.Pending = true
	for expectedText, change := range map[string]*ledger.Change{
		"activate member index 0":          {Activate: []uint32{0}},
		"activate member index 3":          {Activate: []uint32{3}},
		"activate member index 4":          {Activate: []uint32{4}, Revoke: []string{"member-4"}},
		"activate member index 4294967295": {Activate: []uint32{1<<32 - 1}},
		"index 2 is repeated":              {Activate: []uint32{2, 2}},
		"marked as pending":                {Rotate: []ledger.Member{deactivated}},
		"revoked or pending":               {Revoke: []string{"member-0", "member-1"}},
	} {
		_, err := c.Apply(chain.SignChange(c, change), 3)
		testutil.RequireErrorContains(t, err, expectedText)
	}

	block := chain.AppendChange(&ledger.Change{Activate: []uint32{2, 5}}, ledgertest.NewEntry("early"))
	c = chain.Tip.Configuration
	testutil.RequireEqual(t, "active members and minimum", fmt.Sprint(c.ListActiveMembers(), c.MinParticipants()), "[0 1 2 5] 3")
	receipt, err := ledger.ParseReceipt(encodeJSON(t, chain.GetReceipt(3, 0)))
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, receipt.Verify(chain.Genesis))
	receipt.AddAuthorship(ledgertest.DeriveEntryKey("early"), keys.SigningKey, "member-2", "")
	testutil.RequireErrorContains(t, receipt.Verify(chain.Genesis), "not an active member")

	encoded, _ := cloneBlock(t, block).Change.MarshalBinary()
	checkVector(t, "change-2.hex", hex.AppendEncode(nil, encoded))
	downgraded := strings.Replace(string(encodeJSON(t, admission)), `"version": 2`, `"version": 1`, 1)
	testutil.RequireErrorContains(t, new(ledger.Change).UnmarshalJSON([]byte(downgraded)), "expected 2")
}
