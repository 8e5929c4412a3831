package cli

import (
	"crypto/rand"
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/config"
)

func newKeyCommand() *cobra.Command {
	generate := newSubjectCommand("generate", "Create a secret key file and its public file",
		func(keyPath string, subject ceremony.Subject) (ceremony.Identity, error) {
			return ceremony.GenerateKey(keyPath, subject, rand.Reader)
		})
	generate.Example = `  meridian key generate operator operator.key --name north
  meridian key generate group group.key --name north
  meridian key generate replica north-1.key --name north-1 --group north --address north-1.example:7000
  meridian key generate member member.key --name port-of-example`
	export := newSubjectCommand("export", "Recreate a public file, for example with a new address", ceremony.ExportKey)
	rotate := &cobra.Command{
		Use:   "rotate KEY_FILE",
		Short: "Append a new key to a key file and update its public file",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			identity, err := ceremony.RotateKey(arguments[0], rand.Reader)
			if err != nil {
				return err
			}
			return printReport(command, formatKeyFiles(arguments[0], identity)+
				"Install the key file on each node that uses it and restart that node. Then pass the\n"+
				"public file to `meridian change propose --update`.\n")
		},
	}
	return newParentCommand("key", "Generate and rotate keys", generate, rotate, export, newKeyPruneCommand())
}

func newKeyPruneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prune KEY_FILE --genesis FILE (--admin HOST:PORT | --checkpoint FILE)",
		Short: "Erase the retired keys of an operator, a group or a server from a key file",
		Long:  "Erase the keys that a saved change has replaced. A running server does this to its own\nkey files. Use this command for operator keys and for every other copy, such as backups.",
		Args:  cobra.ExactArgs(1),
	}
	return setChainAction(command, func(chain verifiedChain, arguments []string) error {
		count, err := config.EraseRetiredKeys(arguments[0], chain.tip.Configuration, config.ListPastGroups(chain.genesis, chain.checkpoint.Transitions))
		if err != nil {
			return err
		}
		return printReport(command, fmt.Sprintf("Configuration:\t%d\nErased keys:\t%d\n", chain.tip.Configuration.Sequence, count))
	})
}

func newSubjectCommand(name, description string, run func(string, ceremony.Subject) (ceremony.Identity, error)) *cobra.Command {
	var subject ceremony.Subject
	command := &cobra.Command{
		Use:   name + " operator|group|replica|worker|member KEY_FILE --name NAME",
		Short: description,
		Args:  cobra.ExactArgs(2),
		ValidArgsFunction: func(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(arguments) > 0 {
				return nil, cobra.ShellCompDirectiveDefault
			}
			return []string{"operator", "group", "replica", "worker", "member"}, cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			subject.Role = ceremony.Role(arguments[0])
			identity, err := run(arguments[1], subject)
			if err != nil {
				return err
			}
			return printReport(command, formatKeyFiles(arguments[1], identity))
		},
	}
	addRequiredFlag(command, &subject.Name, "name", "`NAME` of the member or server; for an operator or group key, of the group")
	command.Flags().StringVar(&subject.Group, "group", "", "`NAME` of a replica's or worker's group")
	command.Flags().StringVar(&subject.Address, "address", "", "`HOST:PORT` at which other nodes reach a replica or worker")
	return command
}

func formatKeyFiles(keyPath string, identity ceremony.Identity) string {
	return fmt.Sprintf("Secret file:\t%s\nPublic file:\t%s\nFingerprint:\t%s\n", keyPath, ceremony.GetPublicPath(keyPath), identity.Fingerprint())
}
