package ledger_test

import (
	"crypto/ecdh"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestValidateRefusesInvalidConfiguration(t *testing.T) {
	type configuration = ledger.Configuration
	base := ledgertest.New(ledgertest.Options{WorkerCount: 1, MemberCount: 2}).Genesis.Configuration
	for index, test := range []struct {
		expectedText string
		mutate       func(*configuration)
	}{
		{"round_duration is 0s", func(c *configuration) { c.Parameters.RoundDuration = 0 }},
		{"submission_deadline is 801ms", func(c *configuration) { c.Parameters.SubmissionDeadline = 801 * time.Millisecond }},
		{"release_offset is 1s", func(c *configuration) { c.Parameters.ReleaseOffset = time.Second }},
		{"send_window is 400ms", func(c *configuration) { c.Parameters.SendWindow = 400 * time.Millisecond }},
		{"release_interval is 0s", func(c *configuration) { c.Parameters.ReleaseInterval = 0 }},
		{"projection_count is 0", func(c *configuration) { c.Parameters.ProjectionCount = 0 }},
		{"cell_count is 7", func(c *configuration) { c.Parameters.CellCount = 7 }},
		{"write_count is 33", func(c *configuration) { c.Parameters.WriteCount = 33 }},
		{"round_capacity is -1", func(c *configuration) { c.Parameters.RoundCapacity = -1 }},
		{"min_decoy_roster_size is -1", func(c *configuration) { c.Parameters.MinDecoyRosterSize = -1 }},
		{"start_time", func(c *configuration) { c.StartTime = time.Time{} }},
		{"start round", func(c *configuration) { c.StartRound = 0 }},
		{"member count is 0", func(c *configuration) { c.Members = nil }},
		{"revoked", func(c *configuration) { c.Members[0].Revoked, c.Members[1].Revoked = true, true }},
		{"replica count is 2", func(c *configuration) { c.Groups[2].Replicas = c.Groups[2].Replicas[:2] }},
		{"envelope", func(c *configuration) { c.Groups[1].EncryptionKey[40]++ }},
		{"ASCII", func(c *configuration) { c.Members[1].Name = "a,b" }},
		{"ASCII", func(c *configuration) { c.Groups[1].Name = "-a" }},
		{"ASCII", func(c *configuration) { c.Groups[1].Workers[0].Name = strings.Repeat("a", 65) }},
		{"HOST:PORT", func(c *configuration) { c.Groups[0].Workers[0].Address = "host" }},
		{"HOST:PORT", func(c *configuration) { c.Groups[0].Replicas[0].Address = "0.0.0.0:7000" }},
		{"HOST:PORT", func(c *configuration) { c.Groups[0].Replicas[0].Address = "host:65536" }},
		{"small order", func(c *configuration) { c.Members[1].PublicKey = ledger.PublicKey{} }},
		{"small order", func(c *configuration) { c.Members[1].SealKey = ledger.PublicKey{} }},
		{"small order", func(c *configuration) { c.Groups[1].OperatorKey = ledger.PublicKey{} }},
		{"small order", func(c *configuration) { c.Groups[1].Workers[0].PublicKey = ledger.PublicKey{} }},
		{"duplicate member name", func(c *configuration) { c.Members[1].Name = "MEMBER-0" }},
		{"duplicate group name", func(c *configuration) { c.Groups[2].Name = c.Groups[0].Name }},
		{"duplicate server name", func(c *configuration) { c.Groups[2].Workers[0].Name = c.Groups[0].Replicas[0].Name }},
		{"duplicate server address", func(c *configuration) { c.Groups[2].Workers[0].Address = c.Groups[0].Replicas[0].Address }},
		{"duplicate key", func(c *configuration) { c.Members[1].SealKey = c.Members[0].SealKey }},
		{"duplicate key", func(c *configuration) { c.Members[1].PublicKey = c.Groups[0].Workers[0].PublicKey }},
		{"duplicate key", func(c *configuration) { c.Groups[1].OperatorKey = c.Groups[0].Replicas[0].PublicKey }},
		{"duplicate key", func(c *configuration) { c.Groups[1].EncryptionKey = c.Groups[0].EncryptionKey }},
	} {
		c := base.Clone()
		test.mutate(c)
		testutil.RequireErrorContains(t, c.Validate(), test.expectedText)
		if c.Hash() == base.Hash() {
			t.Errorf("case %d does not change the configuration hash", index)
		}
	}
	testutil.RequireSuccess(t, base.Validate())
}

func TestSmallOrderAndNoncanonicalKeysAreRefused(t *testing.T) {
	var encoded ledger.PublicKey
	testutil.RequireSuccess(t, encoded.UnmarshalText([]byte("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")))
	generator, err := new(edwards25519.Point).SetBytes(encoded[:]) // a point of order 8
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, encoded.UnmarshalText([]byte("ec"+strings.Repeat("ff", 30)+"7f"))) // p-1, on the twist
	sealKeys := map[ledger.PublicKey]bool{encoded: true}
	point := edwards25519.NewIdentityPoint()
	for range 8 {
		testutil.RequireErrorContains(t, ledger.PublicKey(point.Bytes()).ValidateSigningKey(), "small order")
		sealKeys[ledger.PublicKey(point.BytesMontgomery())] = true
		point.Add(point, generator)
	}
	if len(sealKeys) != 5 {
		t.Fatalf("found %d small-order u-coordinates, expected 5", len(sealKeys))
	}
	secretKey := ledgertest.New(ledgertest.Options{}).Members[0].SealKey
	for key := range sealKeys {
		publicKey, err := ecdh.X25519().NewPublicKey(key[:])
		testutil.RequireSuccess(t, err)
		_, err = secretKey.ECDH(publicKey)
		testutil.RequireErrorContains(t, err, "low order")
		testutil.RequireErrorContains(t, key.ValidateSealKey(), "small order")
		key[31] |= 0x80
		testutil.RequireErrorContains(t, key.ValidateSealKey(), "not a canonical")
	}
	for encoded[0]++; encoded[0] != 0; encoded[0]++ { // p to 2^255-1
		testutil.RequireErrorContains(t, encoded.ValidateSigningKey(), "not a canonical")
		testutil.RequireErrorContains(t, encoded.ValidateSealKey(), "not a canonical")
	}
	testutil.RequireErrorContains(t, ledger.PublicKey{2}.ValidateSigningKey(), "not a canonical")
}

func TestLookups(t *testing.T) {
	c := buildChain().Tip.Configuration
	for index, member := range c.Members {
		keyIndex, hasKey := c.FindMember(member.PublicKey)
		nameIndex, hasName := c.FindMemberByName(member.Name)
		if isActive := member.Name != "member-2"; hasKey != isActive || hasName != isActive || (isActive && (int(keyIndex) != index || int(nameIndex) != index)) {
			t.Errorf("%s: lookup by key is %d, %t and by name %d, %t", member.Name, keyIndex, hasKey, nameIndex, hasName)
		}
	}
	if c.MinParticipants() != 3 || len(c.Members) != 5 {
		t.Errorf("MinParticipants is %d with %d members, expected 3 with 5", c.MinParticipants(), len(c.Members))
	}
	for index, id := range c.ListServers(2) {
		server, _ := c.GetServer(id)
		if actual, isFound := c.FindServer(server.PublicKey); !isFound || actual != id || c.IsReplica(id) != (index < 3) {
			t.Errorf("server %s: FindServer is %s, %t and IsReplica %t", id, actual, isFound, c.IsReplica(id))
		}
	}
	for _, id := range []ledger.ServerID{{Group: 3}, {Index: 4}} {
		if _, isFound := c.GetServer(id); isFound || c.IsReplica(id) {
			t.Errorf("server %s exists", id)
		}
	}
	if actual := c.ListReplicas(); len(actual) != 9 || !slices.Equal(actual[:4], []ledger.ServerID{{}, {Group: 1}, {Group: 2}, {Index: 1}}) {
		t.Errorf("ListReplicas is %v", actual)
	}
}

func TestRoundClock(t *testing.T) {
	chain := buildChain()
	before, after := chain.Genesis.Configuration, chain.Tip.Configuration
	if actual := after.RoundStart(4).Sub(before.StartTime); actual != 2500*time.Millisecond {
		t.Errorf("round 4 starts at %v, expected 2.5s: two rounds of 1s and one of 500ms", actual)
	}
	for _, c := range []*ledger.Configuration{before, after} {
		for _, round := range []uint64{1, 2, 3, 4, 1 << 32} {
			start := c.RoundStart(round)
			if c.RoundAt(start) != round || c.RoundAt(start.Add(-1)) != round-1 {
				t.Errorf("rounds around the start of %d are %d and %d", round, c.RoundAt(start.Add(-1)), c.RoundAt(start))
			}
		}
		if c.RoundAt(time.Time{}) != 0 || c.RoundStart(math.MaxUint64).Before(c.RoundStart(1<<32)) {
			t.Error("round clock overflows")
		}
	}
	for _, duration := range []time.Duration{ledger.MinRoundDuration, ledger.MaxRoundDuration} {
		scaled := ledger.DefaultParameters().WithRoundDuration(duration)
		testutil.RequireSuccess(t, scaled.Validate())
		if scaled.ReleaseOffset != duration/10 || scaled.WithRoundDuration(time.Second) != ledger.DefaultParameters() {
			t.Errorf("parameters for %v are %+v", duration, scaled)
		}
	}
}

func TestApplyRefusesInvalidChange(t *testing.T) {
	chain := buildChain()
	c := chain.Tip.Configuration
	active, _ := chain.NewMember("member-3", 1)
	revoked, _ := chain.NewMember("member-2", 1)
	for expectedText, change := range map[string]*ledger.Change{
		`cannot revoke "member-2"`:     {Revoke: []string{"member-2"}},
		"cannot rotate":                {Rotate: []ledger.Member{revoked}},
		"duplicate member name":        {Admit: []ledger.Member{revoked}},
		"duplicate rotated or revoked": {Rotate: []ledger.Member{active}, Revoke: []string{active.Name}},
		"duplicate key":                {Admit: []ledger.Member{{Name: "new", PublicKey: c.Members[2].PublicKey, SealKey: active.SealKey}}},
		"small order":                  {Rotate: []ledger.Member{{Name: active.Name, PublicKey: active.PublicKey}}},
		"marked as revoked":            {Admit: []ledger.Member{{Revoked: true}}},
		"round_duration":               {Parameters: &ledger.Parameters{}},
		"are revoked":                  {Revoke: []string{"member-0", "member-1", "member-3", "insurer"}},
	} {
		_, err := c.Apply(chain.SignChange(c, change), 20)
		testutil.RequireErrorContains(t, err, expectedText)
	}
	if _, err := c.Apply(chain.Blocks[3].Change, 20); !errors.Is(err, ledger.ErrStaleChange) {
		t.Errorf("replay returned %v, expected ErrStaleChange", err)
	}
	for index, group := range c.Groups {
		change := chain.SignChange(c, &ledger.Change{Revoke: []string{"insurer"}})
		change.Signatures[index] = change.Signatures[(index+1)%ledger.GroupCount]
		_, err := c.Apply(change, 20)
		testutil.RequireErrorContains(t, err, group.Name)
	}
	if c.Clone().Hash() != c.Hash() {
		t.Error("Apply modified its receiver")
	}
}
