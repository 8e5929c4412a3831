package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Genesis is the root of trust of one ledger.
type Genesis struct {
	// Name is printable text of at most MaxNameSize bytes.
	Name string
	// Configuration has Sequence 0 and StartRound 1.
	Configuration *Configuration

	// trustedTransitions are those of the trusted checkpoint.
	trustedTransitions []*Block
}

// ParseGenesis decodes and validates a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) {
	g := new(Genesis)
	if err := g.UnmarshalJSON(data); err != nil {
		return nil, err
	}
	return g, nil
}

// LedgerID returns the hash of the genesis. It does not depend on how the file
// is formatted.
func (g *Genesis) LedgerID() Hash {
	hash := g.Configuration.Hash()
	return ComputeHash("genesis", []byte(g.Name), hash[:])
}

// Tip returns the chain position before the first block.
func (g *Genesis) Tip() Tip {
	id := g.LedgerID()
	return Tip{LedgerID: id, Hash: id, Configuration: g.Configuration}
}

// Validate checks the name and the configuration.
func (g *Genesis) Validate() error {
	isUnprintable := func(r rune) bool { return r == utf8.RuneError || !unicode.IsPrint(r) }
	if g.Name == "" || len(g.Name) > MaxNameSize || strings.ContainsFunc(g.Name, isUnprintable) {
		return fmt.Errorf("ledger name %.80q must be 1 to %d bytes of printable text", g.Name, MaxNameSize)
	}
	c := g.Configuration
	if c == nil {
		return errors.New("genesis has no configuration")
	}
	if c.Sequence != 0 || c.StartRound != 1 {
		return fmt.Errorf("genesis has sequence %d and start round %d, expected 0 and 1", c.Sequence, c.StartRound)
	}
	return c.Validate()
}

type genesisJSON struct {
	Version    int               `json:"version"`
	Name       string            `json:"name"`
	Salt       Hash              `json:"salt"`
	StartTime  time.Time         `json:"start_time"`
	Parameters Parameters        `json:"parameters"`
	Groups     groupArray[Group] `json:"groups"`
	Members    []Member          `json:"members"`
}

// MarshalJSON implements [json.Marshaler]. It refuses an invalid genesis.
func (g Genesis) MarshalJSON() ([]byte, error) {
	if err := g.Validate(); err != nil {
		return nil, err
	}
	c := g.Configuration
	return json.Marshal(genesisJSON{FormatVersion, g.Name, c.Salt, c.StartTime.UTC(), c.Parameters, c.Groups, c.Members})
}

// UnmarshalJSON implements [json.Unmarshaler]. It refuses an invalid genesis.
func (g *Genesis) UnmarshalJSON(data []byte) error {
	var form genesisJSON
	if err := decodeDocument("genesis", data, &form, &form.Version, FormatVersion); err != nil {
		return err
	}
	genesis := Genesis{Name: form.Name, Configuration: &Configuration{
		Salt: form.Salt, StartTime: form.StartTime.UTC(), StartRound: 1,
		Parameters: form.Parameters, Groups: form.Groups, Members: form.Members,
	}}
	if err := genesis.Validate(); err != nil {
		return fmt.Errorf("invalid genesis: %w", err)
	}
	*g = genesis
	return nil
}
