package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

const nameCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-"

// ValidateName checks the name of a group, server or member. The character set
// keeps names safe in URLs, comma-separated lists, file names and terminals.
func ValidateName(name string) error {
	if len(name) > MaxNameSize || !isIdentifier(name) {
		return fmt.Errorf("name %.80q must be 1 to %d ASCII letters, digits, '.', '_' or '-', and start with a letter or digit", name, MaxNameSize)
	}
	return nil
}

func isIdentifier(text string) bool {
	return text != "" && strings.Trim(text, nameCharacters) == "" && !strings.ContainsAny(text[:1], "._-")
}

// Validate checks the server's name, address and key.
func (s Server) Validate() error {
	if err := cmp.Or(ValidateName(s.Name), validateAddress(s.Address), s.PublicKey.ValidateSigningKey()); err != nil {
		return fmt.Errorf("server %.80q: %w", s.Name, err)
	}
	return nil
}

func validateAddress(address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	isValidHost := isIdentifier(host)
	if ip, err := netip.ParseAddr(host); err == nil {
		isValidHost = !ip.IsUnspecified() && ip.Zone() == ""
	}
	if splitErr != nil || portErr != nil || port == 0 || !isValidHost || len(address) > MaxAddressSize {
		return fmt.Errorf("address %.300q must be the HOST:PORT that other nodes connect to, in at most %d bytes", address, MaxAddressSize)
	}
	return nil
}

// Validate checks the member's name and keys.
func (m Member) Validate() error {
	if err := cmp.Or(ValidateName(m.Name), m.PublicKey.ValidateSigningKey(), m.SealKey.ValidateSealKey()); err != nil {
		return fmt.Errorf("member %.80q: %w", m.Name, err)
	}
	return nil
}

// Validate checks the group's name, keys and servers.
func (g *Group) Validate() error {
	err := cmp.Or(
		ValidateName(g.Name), g.OperatorKey.ValidateSigningKey(), g.EncryptionKey.Verify(),
		checkRange("replica count", len(g.Replicas), MinReplicaCount, MaxReplicaCount),
		checkRange("worker count", len(g.Workers), 0, MaxWorkerCount),
		validateAll(g.Replicas), validateAll(g.Workers),
	)
	if err != nil {
		return fmt.Errorf("group %.80q: %w", g.Name, err)
	}
	return nil
}

func validateAll[T interface{ Validate() error }](items []T) error {
	for _, item := range items {
		if err := item.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// Validate checks every limit, name and key. All keys must be distinct, and so
// must, ignoring case, the addresses and the names of groups, of servers and of
// members.
func (c *Configuration) Validate() error { return c.validateWithMembers(c.Members) }

// validateWithMembers is Validate for a configuration in which all members
// except newMembers have passed Member.Validate before.
func (c *Configuration) validateWithMembers(newMembers []Member) error {
	if err := cmp.Or(
		c.Parameters.Validate(),
		checkRange("year of start_time", c.StartTime.UTC().Year(), 1970, 2261),
		checkRange("member count", len(c.Members), 1, MaxMemberCount),
	); err != nil {
		return err
	}
	if c.StartRound == 0 {
		return errors.New("start round is 0, expected at least 1")
	}
	if !slices.ContainsFunc(c.Members, Member.IsActive) {
		return fmt.Errorf("all %d members are revoked or pending", len(c.Members))
	}
	for index := range c.Groups {
		if err := c.Groups[index].Validate(); err != nil {
			return err
		}
	}
	_, jointKeyErr := c.computeJointKey()
	return cmp.Or(validateAll(newMembers), c.checkDistinctNames(), c.checkDistinctKeys(), jointKeyErr)
}

func (c *Configuration) checkDistinctNames() error {
	var groupNames, serverNames, addresses []string
	for _, group := range c.Groups {
		groupNames = append(groupNames, strings.ToLower(group.Name))
		for _, server := range slices.Concat(group.Replicas, group.Workers) {
			serverNames = append(serverNames, strings.ToLower(server.Name))
			addresses = append(addresses, strings.ToLower(server.Address))
		}
	}
	memberNames := make([]string, len(c.Members))
	for index := range c.Members {
		memberNames[index] = strings.ToLower(c.Members[index].Name)
	}
	return cmp.Or(
		checkDistinct("group name", groupNames, strings.Compare),
		checkDistinct("server name", serverNames, strings.Compare),
		checkDistinct("server address", addresses, strings.Compare),
		checkDistinct("member name", memberNames, strings.Compare),
	)
}

func (c *Configuration) checkDistinctKeys() error {
	var keys []PublicKey
	for _, group := range c.Groups {
		// An encryption key starts with its point; a proof of possession follows.
		keys = append(keys, group.OperatorKey, PublicKey(group.EncryptionKey[:]))
		for _, server := range slices.Concat(group.Replicas, group.Workers) {
			keys = append(keys, server.PublicKey)
		}
	}
	keys = slices.Grow(keys, 2*len(c.Members))
	for index := range c.Members {
		keys = append(keys, c.Members[index].PublicKey, c.Members[index].SealKey)
	}
	return checkDistinct("key", keys, compareKeys)
}

// checkDistinct sorts values in place and reports the first duplicate.
func checkDistinct[T any](kind string, values []T, compare func(T, T) int) error {
	slices.SortFunc(values, compare)
	for index := 1; index < len(values); index++ {
		if compare(values[index-1], values[index]) == 0 {
			return fmt.Errorf("duplicate %s %q", kind, fmt.Sprint(values[index]))
		}
	}
	return nil
}
