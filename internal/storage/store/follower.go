package store

import (
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Extent locates the blocks of a store in its files. With the transitions, it is all that
// another process needs to read them.
type Extent struct {
	// TipHeader is nil at height 0.
	TipHeader      *ledger.Header
	TipCertificate ledger.Certificate
	FirstHeight    uint64
	// Segments holds the first and the last height of each segment.
	Segments    [][2]uint64
	TailHeight  uint64
	TailOffsets [offsetsPerPage]int64
	MaxSize     int64
}

// GetExtent returns the present extent. It takes no lock and does no I/O.
func (s *Store) GetExtent() Extent {
	c := s.published.Load()
	extent := Extent{FirstHeight: c.firstHeight, TailHeight: c.tailPage.firstHeight, TailOffsets: c.tailPage.biasedOffsets, MaxSize: s.maxSize}
	if c.tipBlock != nil {
		extent.TipHeader, extent.TipCertificate = &c.tipBlock.Header, c.tipBlock.Certificate
	}
	for _, g := range c.segments {
		extent.Segments = append(extent.Segments, [2]uint64{g.first, g.last})
	}
	return extent
}

// NewFollower returns a reader of the store that another process has opened in directory with the
// same options. It is usable after the first SetExtent. It takes over the entry index, which that
// process must not use after Open, and its caller must not append, scrub or repair.
//
// A read that finds a file missing or damaged calls refresh, which passes the latest extent to
// SetExtent. Options.OnPrune lets the other process keep that ahead of its removals.
func NewFollower(directory vfs.FS, options Options, refresh func()) *Store {
	return &Store{directory: directory, options: options, prefix: formatPrefix(options.Genesis.LedgerID()), refresh: refresh}
}

// SetExtent moves a follower to a later extent. transitions holds at least those up to its tip.
// Calls must not overlap, and only the first does I/O.
func (s *Store) SetExtent(extent Extent, transitions []*ledger.Block) (err error) {
	isFirst := s.tip.Configuration == nil
	if isFirst {
		s.tip, s.maxSize = s.options.Genesis.Tip(), extent.MaxSize
	}
	next := contents{tip: s.tip, firstHeight: extent.FirstHeight, tailPage: offsetPage{extent.TailHeight, extent.TailOffsets}}
	for _, heights := range extent.Segments {
		next.segments = append(next.segments, segment{heights[0], heights[1]})
	}
	if header := extent.TipHeader; header != nil {
		next.tipBlock, next.transitions = &ledger.Block{Header: *header, Certificate: extent.TipCertificate}, selectTransitions(transitions, header.Height)
		r := recovery{Store: s, position: s.tip, candidates: next.transitions}
		if isFirst {
			r.loadSnapshot()
		}
		configuration, err := s.DeriveConfiguration(r.position.Configuration, transitions, header.Height)
		if err != nil {
			return err
		}
		next.tip = r.getTipAfter(header, configuration)
	}
	s.contents = next
	s.publishContents()
	return nil
}

// DeriveConfiguration returns the configuration after height. earlier is that or one of its
// predecessors, and transitions holds at least all those up to height.
func (s *Store) DeriveConfiguration(earlier *ledger.Configuration, transitions []*ledger.Block, height uint64) (_ *ledger.Configuration, err error) {
	position := s.options.Genesis.Tip()
	if earlier.Sequence > 0 {
		position = (&recovery{position: position}).getTipAfter(&transitions[earlier.Sequence-1].Header, earlier)
	}
	for _, transition := range selectTransitions(transitions, height)[earlier.Sequence:] {
		if position, err = position.ApplyTransition(transition); err != nil {
			return nil, err
		}
	}
	return position.Configuration, nil
}
