package textindex

// X12 has a container's owner code and serial number in two elements. Its check digit is in a later
// element of the segment, or absent, as in N7*TSTU*410023*21000*G~.

import (
	"bytes"
	"slices"
	"strings"

	"meridian.example/meridian/internal/gate"
)

const (
	ownerCodeSize, serialNumberSize = 4, 6

	elementSeparators  = "*|^+\x1d\x1f"
	segmentTerminators = "~'\r\n\x1c\x1e"
	// maxSegmentSize bounds the search for the ends of a segment.
	maxSegmentSize = 512
)

// checkDigitElements gives the number of the element with the check digit, by normalized segment ID.
var checkDigitElements = map[string]int{"b4": 13, "n7": 18, "w2": 13}

// x12Pattern matches a container number whose owner code and serial number are whole elements.
type x12Pattern struct {
	ownerCode []byte
	// serialNumber has no leading zeros, which a numeric element may omit.
	serialNumber []byte
	checkDigit   []byte
	// isValid means that checkDigit is that of ISO 6346, so a segment need not state it.
	isValid bool
	steps   gate.StepCounter
}

// newX12Pattern takes a normalized container number without separators.
func newX12Pattern(number []byte) *x12Pattern {
	const end = ownerCodeSize + serialNumberSize
	return &x12Pattern{
		ownerCode: number[:ownerCodeSize], serialNumber: bytes.TrimLeft(number[ownerCodeSize:end], "0"), checkDigit: number[end:],
		isValid: computeCheckDigit(number[:end]) == number[end],
	}
}

// computeCheckDigit follows ISO 6346, in which the values of the letters start at 10 and skip the multiples of 11.
func computeCheckDigit(prefix []byte) byte {
	sum := 0
	for index, character := range prefix {
		value := int(character - '0')
		if index < ownerCodeSize {
			value = 10 + int(character-'a')
			value += (value - 1) / 10
		}
		sum += value << index
	}
	return '0' + byte(sum%11%10)
}

// listQueryKeys returns the results of computeQueryKey for all spellings that p matches.
func (p *x12Pattern) listQueryKeys() (keys [][]byte) {
	for zeroCount := range serialNumberSize - len(p.serialNumber) + 1 {
		keys = append(keys, computeQueryKey(slices.Concat(p.ownerCode, bytes.Repeat([]byte{'0'}, zeroCount), p.serialNumber)))
	}
	return keys
}

// visitMatches implements textPattern. A match excludes the check digit.
func (p *x12Pattern) visitMatches(text []byte, visit func(Range) bool) bool {
	for start := 0; ; start += ownerCodeSize {
		p.steps.AddSteps(1)
		distance := bytes.Index(text[start:], p.ownerCode)
		if distance < 0 {
			return true
		}
		start += distance
		if end := p.findMatchEnd(text, start); end > 0 && !visit(Range{start, end}) {
			return false
		}
	}
}

// findMatchEnd returns the end of the serial number after the owner code at start, or 0 without a match.
func (p *x12Pattern) findMatchEnd(text []byte, start int) int {
	if start == 0 || strings.IndexByte(elementSeparators, text[start-1]) < 0 {
		return 0
	}
	separator, serialStart := text[start-1], start+ownerCodeSize
	if hasByteAt(text, serialStart, separator) {
		serialStart++
	}
	end := skipDigits(text, serialStart, 1)
	if end == serialStart || end-serialStart > serialNumberSize || !bytes.Equal(bytes.TrimLeft(text[serialStart:end], "0"), p.serialNumber) ||
		end < len(text) && text[end] != separator && strings.IndexByte(segmentTerminators, text[end]) < 0 {
		return 0
	}
	p.steps.AddSteps(maxSegmentSize)
	before, after := text[max(0, start-maxSegmentSize):end], text[end:min(len(text), end+maxSegmentSize)]
	before = before[bytes.LastIndexAny(before, segmentTerminators)+1:]
	if index := bytes.IndexAny(after, segmentTerminators); index >= 0 {
		after = after[:index]
	}
	// following[0] is empty, and stands for the serial number.
	preceding, following := bytes.Split(before, []byte{separator}), bytes.Split(after, []byte{separator})
	segmentID := preceding[0][max(0, len(preceding[0])-len("n7")):] // Any text can precede the first segment.
	if p.hasCheckDigit(checkDigitElements[string(segmentID)]-(len(preceding)-1), following) {
		return end
	}
	return 0
}

// hasCheckDigit reports whether the elements after the serial number agree with the query. index is that
// of the check digit among them, or below 1 if it is unknown.
func (p *x12Pattern) hasCheckDigit(index int, elements [][]byte) bool {
	switch {
	case index < 1:
		return p.isValid || slices.ContainsFunc(elements, func(element []byte) bool { return bytes.Equal(element, p.checkDigit) })
	case index < len(elements) && len(elements[index]) > 0:
		return bytes.Equal(elements[index], p.checkDigit)
	}
	return p.isValid
}
