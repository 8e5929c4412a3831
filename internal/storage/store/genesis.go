package store

import "meridian.example/meridian/ledger"

// Genesis returns Options.Genesis.
func (s *Store) Genesis() *ledger.Genesis { return s.options.Genesis }
