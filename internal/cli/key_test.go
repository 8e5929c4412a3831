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
