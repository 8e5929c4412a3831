package devnet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

// newKeySource returns the cryptographic random stream of one key owner.
func (l *Layout) newKeySource(owner string) io.Reader {
	return rand.NewChaCha8(ledger.ComputeHash("devnet/key", l.Seed[:], []byte(owner)))
}

func getMemberName(index int) string { return fmt.Sprintf("member-%d", index) }
func getGroupName(group int) string  { return fmt.Sprintf("group-%d", group) }

// GetServerName returns replica-GROUP-INDEX or worker-GROUP-INDEX.
func (l *Layout) GetServerName(id ledger.ServerID) string {
	role := "worker"
	if int(id.Index) < l.Shape.ReplicaCount {
		role = "replica"
	}
	return fmt.Sprintf("%s-%d-%d", role, id.Group, id.Index)
}

// DeriveMemberKeyring returns the genesis keys of the member with a roster index.
func (l *Layout) DeriveMemberKeyring(index int) (*config.Keyring, error) {
	return config.GenerateMemberKeyring(l.newKeySource(getMemberName(index)))
}

// DeriveOperatorKeyring returns the genesis key that signs changes for group.
func (l *Layout) DeriveOperatorKeyring(group int) (*config.Keyring, error) {
	return config.GenerateSigningKeyring(l.newKeySource("operator/" + getGroupName(group)))
}

// DeriveServerKeyring returns a server's genesis signing key and its group's
// decryption key. A stand-alone worker gets no decryption key.
func (l *Layout) DeriveServerKeyring(id ledger.ServerID) (*config.Keyring, error) {
	keyring, err := config.GenerateSigningKeyring(l.newKeySource(l.GetServerName(id)))
	if err != nil || int(id.Index) >= l.Shape.ReplicaCount {
		return keyring, err
	}
	group, err := config.GenerateGroupKeyring(l.newKeySource(getGroupName(int(id.Group))))
	if err != nil {
		return nil, err
	}
	keyring.GroupKeys = group.GroupKeys
	return keyring, nil
}

func (l *Layout) deriveGenesis(startTime time.Time) (*ledger.Genesis, error) {
	configuration := &ledger.Configuration{
		StartTime: startTime, StartRound: 1, Parameters: l.Shape.Parameters,
		Members: make([]ledger.Member, l.Shape.GetRosterSize()),
	}
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for group := range configuration.Groups {
		tasks.Go(func() error { return l.deriveGroup(group, &configuration.Groups[group]) })
	}
	for index := range configuration.Members {
		tasks.Go(func() error { return l.deriveMember(index, &configuration.Members[index]) })
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return &ledger.Genesis{Name: "devnet", Configuration: configuration}, configuration.Validate()
}

func (l *Layout) deriveMember(index int, member *ledger.Member) error {
	keyring, err := l.DeriveMemberKeyring(index)
	if err != nil {
		return err
	}
	member.Name = getMemberName(index)
	member.PublicKey = ledger.GetPublicKey(keyring.SigningKeys[0])
	member.SealKey = ledger.PublicKey(keyring.SealKeys[0].PublicKey().Bytes())
	return nil
}

func (l *Layout) deriveGroup(groupIndex int, group *ledger.Group) error {
	operator, err := l.DeriveOperatorKeyring(groupIndex)
	if err != nil {
		return err
	}
	group.Name, group.OperatorKey = getGroupName(groupIndex), ledger.GetPublicKey(operator.SigningKeys[0])
	for index, addresses := range l.Addresses.Servers[groupIndex] {
		id := ledger.ServerID{Group: uint8(groupIndex), Index: uint8(index)}
		keyring, err := l.DeriveServerKeyring(id)
		if err != nil {
			return err
		}
		server := ledger.Server{Name: l.GetServerName(id), Address: addresses.Advertised, PublicKey: ledger.GetPublicKey(keyring.SigningKeys[0])}
		if index < l.Shape.ReplicaCount {
			group.Replicas = append(group.Replicas, server)
			group.EncryptionKey = keyring.GroupKeys[0].PublicKey()
		} else {
			group.Workers = append(group.Workers, server)
		}
	}
	return nil
}
