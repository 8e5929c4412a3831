package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	layoutVersion = "1"
	// These bound the number of blocks of a segment.
	minSegmentSpan = 8
	maxSegmentSpan = 16384

	blocksSuffix       = ".blocks"
	offsetsSuffix      = ".offsets"
	firstSuffix        = ".first"
	unexpiredSuffix    = ".unexpired"
	syncedSuffix       = ".synced"
	indexDirectoryName = "index"
)

var (
	maxEncodedBlockSize = ledger.MaxBlockSize(ledger.MaxRoundCapacity) + ledger.MaxChangeSize

	// BlockFormat is that of a stored block, whose height is the sequence number.
	BlockFormat      = framing.Format{Kind: 'B', Version: 1, MaxPayloadSize: maxEncodedBlockSize}
	transitionFormat = framing.Format{Kind: 'T', Version: 1, MaxPayloadSize: maxEncodedBlockSize}
	offsetFormat     = framing.Format{Kind: 'P', Version: 1, MaxPayloadSize: offsetPageSize - framing.HeaderSize}
	snapshotFormat   = framing.Format{Kind: 'C', Version: 1, MaxPayloadSize: ledger.MaxDocumentSize}
	stateFormat      = framing.Format{Kind: 'S', Version: 1, MaxPayloadSize: MaxStateSize}

	prefixPattern = regexp.MustCompile(`^v([0-9]+)-([0-9a-f]{16})-`)
)

// segment is the inclusive range of heights that one file holds once it is full.
type segment struct{ first, last uint64 }

// hasOffsetsFile is false for a segment that is short enough to search by headers.
func (g segment) hasOffsetsFile() bool { return g.last-g.first >= offsetsPerPage }

func formatPrefix(ledgerID ledger.Hash) string {
	return fmt.Sprintf("v%s-%x-", layoutVersion, ledgerID[:8])
}

// getHeaderVersionName returns the empty file that precedes the first block header of version. Its
// prefix makes earlier releases refuse the directory, instead of dropping those blocks as torn.
func (s *Store) getHeaderVersionName(version int) string {
	return fmt.Sprintf("v%d%sheaders", version, strings.TrimPrefix(s.prefix, "v"+layoutVersion))
}

func (s *Store) getSegmentName(g segment, suffix string) string {
	return fmt.Sprintf("%s%012d-%012d%s", s.prefix, g.first, g.last, suffix)
}

func (s *Store) parseSegmentName(name, suffix string) (g segment, isValid bool) {
	first, last, _ := strings.Cut(strings.TrimSuffix(strings.TrimPrefix(name, s.prefix), suffix), "-")
	g = segment{parseHeight(first), parseHeight(last)}
	return g, g.first > 0 && g.last-g.first < maxSegmentSpan && s.getSegmentName(g, suffix) == name
}

// IsSegmentName reports whether the named file of a store holds blocks, one per write.
func IsSegmentName(name string) bool { return strings.HasSuffix(name, blocksSuffix) }

// HasIndex reports whether directory has an entry index, which CopyFiles omits.
func HasIndex(directory vfs.FS) bool {
	_, err := directory.Sub(indexDirectoryName)
	return err == nil
}

// CheckSyncedMarker refuses a result of CopyFiles that lacks the marker of its height. The releases
// wrote none for a store without blocks, and isEmptyAllowed accepts the files of such a copy.
func CheckSyncedMarker(directory vfs.FS, isEmptyAllowed bool) (hasMarker bool, _ error) {
	names, err := directory.List()
	if hasMarker = slices.ContainsFunc(names, IsSyncedMarkerName); err != nil || hasMarker || isEmptyAllowed && isEmptyStore(names) {
		return hasMarker, err
	}
	return false, fmt.Errorf("no file ends in %q, so blocks may be missing", syncedSuffix)
}

// isEmptyStore reports whether names are the files of an opened store that has never had a block.
func isEmptyStore(names []string) (hasFirstMarker bool) {
	for _, name := range names {
		s := Store{prefix: prefixPattern.FindString(name)}
		if first := (marker{prefix: s.prefix, suffix: firstSuffix}); name == first.formatName(1) {
			hasFirstMarker = true
		} else if s.prefix != "" && name != s.getWindowName() {
			return false
		}
	}
	return hasFirstMarker
}

// IsSyncedMarkerName reports whether the named file of a store states a height that it must have.
func IsSyncedMarkerName(name string) bool { return strings.HasSuffix(name, syncedSuffix) }

// DecodeBlockHeader returns the header of the block in one frame of a segment.
func DecodeBlockHeader(frame []byte) (header ledger.Header, err error) {
	if len(frame) < framing.HeaderSize+ledger.HeaderSize {
		return header, framing.ErrTruncated
	}
	err = header.UnmarshalBinary(frame[framing.HeaderSize:][:ledger.HeaderSize])
	return header, err
}

// parseHeight returns 0 for invalid text.
func parseHeight(text string) uint64 {
	height, err := strconv.ParseUint(text, 10, 64-entryIndexBitCount)
	if err != nil {
		return 0
	}
	return height
}

// CheckLedger refuses a directory that has files of another ledger or layout version.
func CheckLedger(directory vfs.FS, genesis *ledger.Genesis) error {
	s := Store{options: Options{Genesis: genesis}, prefix: formatPrefix(genesis.LedgerID())}
	names, err := directory.List()
	for _, name := range names {
		err = cmp.Or(err, s.checkPrefix(name))
	}
	return err
}

// checkPrefix refuses the file of another ledger or layout version.
func (s *Store) checkPrefix(name string) error {
	if strings.HasPrefix(name, s.prefix) || name == s.getHeaderVersionName(2) || name == s.getHeaderVersionName(3) {
		return nil
	}
	switch match := prefixPattern.FindStringSubmatch(name); {
	case match == nil:
		return nil
	case match[1] != layoutVersion:
		return fmt.Errorf("%w %s of file %s, expected %s", framing.ErrVersion, match[1], name, layoutVersion)
	default:
		return fmt.Errorf("%w: its ledger ID starts with %s, but the genesis has ledger ID %s", ErrWrongLedger, match[2], s.options.Genesis.LedgerID())
	}
}

// marker is a height that is stored in the name of an empty file, which a power
// loss cannot tear. Height 0 means that there is no file.
type marker struct {
	prefix, suffix string
	height         uint64
}

func (m *marker) formatName(height uint64) string {
	return fmt.Sprintf("%s%012d%s", m.prefix, height, m.suffix)
}

// loadHeight adopts the height in name if name is a file of this marker.
func (m *marker) loadHeight(name string) {
	if text, hasSuffix := strings.CutSuffix(name, m.suffix); hasSuffix {
		if height := parseHeight(strings.TrimPrefix(text, m.prefix)); m.formatName(height) == name {
			m.height = height
		}
	}
}

// storeHeight renames the file, or creates it if there is none. If a crash leaves
// both names, loadHeight adopts the higher.
func (m *marker) storeHeight(directory vfs.FS, height uint64) error {
	if height == m.height {
		return nil
	}
	err := directory.Rename(m.formatName(m.height), m.formatName(height))
	if errors.Is(err, fs.ErrNotExist) {
		err = vfs.WriteFile(directory, m.formatName(height), nil)
	}
	if err == nil {
		m.height = height
	}
	return err
}

func (m *marker) isStaleName(name string) bool {
	return strings.HasPrefix(name, m.prefix) && strings.HasSuffix(name, m.suffix) && name != m.formatName(m.height)
}
