package store

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
)

// listLongSegments returns the segments that were made for a much longer retention. A segment is
// pruned as a whole, so each would delay pruning, or take most of the retained blocks with it.
func (s *Store) listLongSegments() (long []segment) {
	retainedCount := s.GetRetainBlocks()
	for _, g := range s.segments {
		isRetained := retainedCount > 0 && g.last+retainedCount > s.tip.Height
		if isRetained && g.last+1-g.first > max(2*s.getSegmentSpan(), retainedCount/4) {
			long = append(long, g)
		}
	}
	return long
}

// splitSegment moves the retained blocks of g to segments of the present span, the last first.
// The files are valid after each step, but the store must be reopened.
func (s *Store) splitSegment(g segment) error {
	span := s.getSegmentSpan()
	for g.last+1-g.first > span && g.last+s.GetRetainBlocks() > s.tip.Height {
		lastStored := min(g.last, s.tip.Height)
		tail := segment{first: lastStored - (lastStored-g.first)%span}
		tail.last = min(tail.first+span-1, g.last)
		if tail.first == g.first {
			return s.renameSegment(g, tail)
		}
		if err := s.moveTail(g, tail); err != nil {
			return err
		}
		g.last = tail.first - 1
	}
	return nil
}

// moveTail makes tail, the end of g, a segment of its own. Until g is renamed, recovery removes
// the copy because it overlaps g.
func (s *Store) moveTail(g, tail segment) error {
	file, err := s.directory.Open(s.getSegmentName(g, blocksSuffix))
	if err != nil {
		return err
	}
	defer file.Close()
	offset, offsetErr := s.findOffset(g, file, tail.first)
	size, sizeErr := file.Size()
	linkCount, linkErr := file.CountLinks()
	if err := errors.Join(offsetErr, sizeErr, linkErr); err != nil {
		return err
	}
	if err := vfs.WriteSection(s.directory, s.getSegmentName(tail, blocksSuffix), 0, io.NewSectionReader(file, offset, size-offset)); err != nil {
		return err
	}
	if err := s.directory.Sync(); err != nil {
		return err
	}
	// Truncation would also shorten the backups that share the file.
	if err := s.renameSegment(g, segment{g.first, tail.first - 1}); err != nil || linkCount > 1 {
		return err
	}
	return file.Truncate(offset)
}

// renameSegment durably shortens g to prefix, which has the same first height and so the same offsets.
func (s *Store) renameSegment(g, prefix segment) error {
	if err := s.directory.Rename(s.getSegmentName(g, blocksSuffix), s.getSegmentName(prefix, blocksSuffix)); err != nil {
		return err
	}
	var err error
	if prefix.hasOffsetsFile() {
		err = vfs.IgnoreNotExist(s.directory.Rename(s.getSegmentName(g, offsetsSuffix), s.getSegmentName(prefix, offsetsSuffix)))
	}
	return cmp.Or(err, s.directory.Sync())
}

// HasSplitSegment takes two listings of a store's directory, and reports whether a segment of
// the earlier one has been replaced by segments with some of its heights.
func HasSplitSegment(earlierNames, laterNames []string) bool {
	earlier, later := parseSegmentNames(earlierNames), parseSegmentNames(laterNames)
	return slices.ContainsFunc(earlier, func(g segment) bool {
		return !slices.Contains(later, g) && slices.ContainsFunc(later, func(part segment) bool { return g.first <= part.first && part.last <= g.last })
	})
}

func parseSegmentNames(names []string) (segments []segment) {
	for _, name := range names {
		s := Store{prefix: prefixPattern.FindString(name)}
		if g, isValid := s.parseSegmentName(name, blocksSuffix); isValid {
			segments = append(segments, g)
		}
	}
	return segments
}
