package cli

import (
	"os"
	"strings"
	"testing"

	"meridian.example/meridian/internal/config"
)

func TestGenesisCeremony(parent *testing.T) {
	t := newOperatorTest(parent)
	for _, group := range []string{"north", "east", "south"} {
		t.requireSuccess(os.Mkdir(group, 0o700))
		t.runCommand("key generate operator %[1]s/operator.key --name %[1]s", group)
		t.runCommand("key generate group %[1]s/group.key --name %[1]s", group)
		for index := range 3 {
			t.runCommand("key generate replica %[1]s/%[2]d.key --name %[1]s-%[2]d --group %[1]s --address %[1]s-%[2]d.example:7000", group, index)
		}
	}
	t.runCommand("key generate member insurer.key --name insurer")
	fields := strings.Fields(t.runCommand("key generate member port.key --name port"))
	t.writeFile("port.pub", "\ufeff"+strings.ReplaceAll(t.readFile("port.pub"), "\n", "\r\n\r\n"))

	const create = "genesis create --name freight --start-time 2027-01-01T01:00:00+01:00 --round-duration 2s --send-window 5ms "
	t.runCommand(create + "north east south port.pub insurer.pub")
	genesis, err := config.LoadGenesis("genesis.json")
	t.requireSuccess(err)
	ledgerID := genesis.LedgerID().String()
	t.expectText(t.runCommand(create+"-o reproduced.json ."), ledgerID)
	t.expectText(t.runCommand("genesis show genesis.json"), ledgerID, "2027-01-01T00:00:00Z", "--cell-count=128 --write-count=8 --round-capacity=140",
		"--send-window=5ms --submission-deadline=800ms", "member port "+fields[len(fields)-1], "replica east-2 east east-2.example:7000")
	t.expectText(t.runCommand("genesis show genesis.json --json"), `"ledger_id":"`+ledgerID)
	t.runCommand("genesis check genesis.json north port.pub --ledger-id %s", ledgerID)

	t.runCommand(create + "--name staging -o staging.json .")
	staging, err := config.LoadGenesis("staging.json")
	if t.requireSuccess(err); staging.Configuration.Hash() == genesis.Configuration.Hash() {
		t.Error("ledgers with different names share a configuration hash")
	}
	const settings = "key_files = ['north/0.key']\nlisten_address = ':7000'\n"
	t.writeFile("server.toml", settings+"genesis = 'genesis.json'")
	t.expectFailure("store init --config server.toml", "no data_dir")
	t.writeFile("server.toml", settings+"genesis = 'genesis.json'\ndata_dir = 'data'")
	t.expectText(t.runCommand("store init --config server.toml"), ledgerID)
	t.writeFile("server.toml", settings+"genesis = 'staging.json'\ndata_dir = 'data'")
	t.expectFailure("store init --config server.toml", "another ledger")

	t.expectFailure("genesis check staging.json north --ledger-id "+ledgerID, "--ledger-id")
	t.expectFailure(create+".", "already exists")
	t.expectFailure(create+"north east port.pub", "expected one of each for 3 groups")
	t.expectFailure(create+"north east south port.pub", "member count is 1")
	t.expectFailure(create+". port.pub", `duplicate member name "port"`)
	t.expectFailure(create+". port.key", `unknown field "secret_signing_keys"`)
	t.expectFailure(create+"--write-count 33 .", "write_count is 33")

	t.runCommand("key generate worker extra.key --name extra --group north --address extra.example:7000")
	t.runCommand("key generate member other.key --name port")
	t.runCommand(create + "-o altered.json north east south insurer.pub other.pub extra.pub")
	t.expectFailure("genesis check altered.json north", `worker "extra"`)
	t.expectFailure("genesis check altered.json port.pub", `member "port"`)
}

func TestKeyCommandsKeepExistingFiles(parent *testing.T) {
	t := newOperatorTest(parent)
	t.runCommand("key generate member port.key --name port")
	secretText, publicText := t.readFile("port.key"), t.readFile("port.pub")
	t.expectFailure("key generate member port.key --name port", "already exists")
	t.requireSuccess(os.Remove("port.pub"))
	t.expectFailure("key generate member port.key --name port", "port.key already exists")
	t.expectFailure("key rotate port.key", "key export")
	t.expectFailure("key export operator port.key --name port", `role "operator"`)
	t.expectFailure("key generate client a.key --name a", `role is "client"`)
	t.expectFailure("key generate member a.key --name a,b", `"a,b"`)
	t.expectFailure("key generate member a.key --name a --group north", "does not apply")
	t.expectFailure("key generate replica a.key --name a --group north", "HOST:PORT")
	t.expectFailure("key generate replica a.key --name a --address a.example:1", "group of replica")
	t.expectFailure("key create", "unknown command")
	if files, _ := os.ReadDir("."); len(files) != 1 {
		t.Errorf("failed commands left the files %v", files)
	}
	t.runCommand("key export member port.key --name port")
	t.runCommand("key generate member other.key --name port")
	t.writeFile("other.pub", publicText)
	t.expectFailure("key rotate other.key", "does not belong")
	if t.readFile("port.key") != secretText || t.readFile("port.pub") != publicText {
		t.Error("port.key or port.pub changed")
	}
}
