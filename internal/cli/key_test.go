package cli

import (
	"net/http"
	"os"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestUnusedKeyBetweenTwoRotationsStaysUsable(parent *testing.T) {
	t := newOperatorTest(parent)
	online := t.startEndpoint(&mockAdminEndpoint{savedStatus: http.StatusAccepted})
	updateKey := func(changePath, publicPath string) {
		t.proposeAndSign(changePath, "--update "+publicPath, online)
		t.runCommand("change submit %s %s", changePath, online)
	}
	t.runCommand("key export operator operator-0.key --name group-0")
	t.runCommand("key generate group group.key --name group-0")
	updateKey("first.json", "group.pub")
	for _, name := range []string{"group", "operator-0"} {
		t.runCommand("key rotate %s.key", name)
		t.requireSuccess(os.WriteFile("middle.pub", []byte(testutil.ReadFile(t, name+".pub")), 0o600))
		t.runCommand("key rotate %s.key", name)
		for _, publicPath := range []string{name + ".pub", "middle.pub"} {
			updateKey(name+"-"+publicPath+".json", publicPath)
			t.runCommand("key prune %s.key %s", name, online)
		}
		keyring, middle := must.Get(config.LoadKeyring(name+".key")), t.loadIdentity("middle.pub")
		hasSecret := keyring.FindSigningKey(middle.PublicKey) != nil || keyring.FindGroupKey(middle.EncryptionKey) != nil
		testutil.RequireEqual(t, name+".key has the key in force", hasSecret, true)
		testutil.RequireEqual(t, "key count", len(keyring.SigningKeys)+len(keyring.GroupKeys), 1)
	}
}

func TestServerKeyIsErasedOnlyIfItCannotReturn(parent *testing.T) {
	t := newOperatorTest(parent)
	online := t.startEndpoint(&mockAdminEndpoint{savedStatus: http.StatusAccepted})
	applyChange := func(changePath, flags string) {
		t.proposeAndSign(changePath, flags, online)
		t.runCommand("change submit %s %s", changePath, online)
		t.runCommand("key prune extra.key %s", online)
	}
	t.runCommand("key generate replica extra.key --name extra --group group-0 --address 127.0.0.1:7400")
	applyChange("add.json", "--add extra.pub")
	for _, publicPath := range []string{"first.pub", "middle.pub"} {
		t.requireSuccess(os.WriteFile(publicPath, []byte(testutil.ReadFile(t, "extra.pub")), 0o600))
		t.runCommand("key rotate extra.key")
	}
	applyChange("newest.json", "--update extra.pub")
	t.expectFailure("change propose return.json --allow-pause --update first.pub"+online, "used before")
	applyChange("middle.json", "--update middle.pub")
	keyring := must.Get(config.LoadKeyring("extra.key"))
	testutil.RequireEqual(t, "extra.key has the key in force", keyring.FindSigningKey(t.loadIdentity("middle.pub").PublicKey) != nil, true)
	testutil.RequireEqual(t, "key count", len(keyring.SigningKeys), 1)
}
