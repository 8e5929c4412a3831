package textindex

import (
	"bytes"
	"regexp"
	"strings"
	"unicode/utf8"

	"meridian.example/meridian/internal/gate"
)

const (
	// minRespacedLength is the number of letters and digits from which separators may differ.
	minRespacedLength = 5
	// minCrossFieldLength is the number from which a match may join two fields, as a container
	// number with its check digit in another column does. A shorter one could be a coincidence.
	minCrossFieldLength = 10
	// maxPunctuationCount bounds the separators other than spaces between two characters of a match.
	maxPunctuationCount = 3
	// syntaxCharacters mark a query as a fragment of JSON or XML, whose punctuation is significant.
	syntaxCharacters = `"=<>{}`
	// structuralCharacters are those of such a fragment beside which white space is insignificant.
	structuralCharacters = syntaxCharacters + "[]:,"
)

// matchMode is the way in which the separators of a text may differ from those of a pattern.
type matchMode uint8

const (
	modeLiteral matchMode = iota
	// modeReindented equates all runs of white space.
	modeReindented
	modeRespaced
)

// containerNumber matches a normalized number of ISO 6346 without separators.
var containerNumber = regexp.MustCompile(`[a-z]{3}[ujz][0-9]{7}`)

// sizeTypeCode matches a common size and type of a container, such as 22g1 or 40hc.
var sizeTypeCode = regexp.MustCompile(`^[24][025](?:[bghprstuv]\d|hc)`)

// pattern is a normalized query. A literal pattern matches itself as a substring. A respaced one
// matches the same letters and digits with other separators, as in TSTU 410023-7, but with the
// same signs and decimal marks. Such a form must end where a number or word ends if it divides
// one differently, so that TSTU4100237 does not match TSTU410023 75 kg.
//
// The query and the text can both have optional letters, so a pattern is a nondeterministic
// automaton. It takes at most 2*len(tokens) steps for each character of the text.
type pattern struct {
	query  []byte
	tokens []token
	// prefix starts every match.
	prefix []byte
	mode   matchMode
	// endsWithSeparator requires a separator after a respaced form.
	endsWithSeparator bool

	// states are the partial matches after the latest token of the text, in the order of their start.
	states, previousStates []matchState
	// generation counts the tokens of all texts. stateGenerations has its value at which each state was last added.
	generation       int
	stateGenerations []int
	steps            gate.StepCounter
}

// matchState is a match of the first tokenCount tokens of a pattern, from the offset start on.
type matchState struct {
	start, tokenCount    int
	isDividedDifferently bool
}

// compilePatterns returns the patterns of a normalized query, of which any may match. All
// spellings of a container number have the same respaced pattern.
func compilePatterns(query []byte) []textPattern {
	literal, respaced := newPattern(query, modeLiteral), newPattern(query, modeRespaced)
	patterns, hasSyntax := []textPattern{literal}, bytes.ContainsAny(query, syntaxCharacters)
	if len(respaced.tokens) >= minRespacedLength && !hasSyntax {
		if compact := respaced.formatCompact(); len(containerNumber.Find(compact)) == len(compact) {
			if container := newPattern(compact, modeRespaced); matchesText(container, query) {
				return []textPattern{literal, container, newX12Pattern(compact)}
			}
		}
		patterns = append(patterns, respaced)
	}
	if reindented := newPattern(query, modeReindented); len(reindented.tokens) > 0 && (hasSyntax || len(reindented.tokens) < len(literal.tokens)) {
		if hasSyntax {
			reindented.markOptionalWhiteSpace()
		}
		patterns = append(patterns, reindented)
	}
	return patterns
}

// markOptionalWhiteSpace sets hasOptionalWhiteSpace beside structuralCharacters. Outside an array, a comma
// between two digits may be part of a number.
func (p *pattern) markOptionalWhiteSpace() {
	hasArray := bytes.ContainsAny(p.query, "[]")
	isStructural := func(index int) bool {
		t := p.tokens[index]
		isInNumber := t.character == ',' && !hasArray && isDigitAt(p.query, t.Start-1) && index+1 < len(p.tokens) && p.tokens[index+1].class == classDigit
		return strings.ContainsRune(structuralCharacters, t.character) && !isInNumber
	}
	for index := range p.tokens {
		p.tokens[index].hasOptionalWhiteSpace = isStructural(index) || index > 0 && isStructural(index-1)
	}
}

func newPattern(query []byte, mode matchMode) *pattern {
	p := &pattern{query: query, prefix: query, mode: mode, endsWithSeparator: !endsWithSignificant(query)}
	for next := (token{}); next.End < len(query); {
		if next.readToken(query, next.End, mode, &p.steps); next.Start < next.End {
			p.tokens = append(p.tokens, next)
		}
	}
	if mode != modeLiteral && len(p.tokens) > 0 {
		p.prefix = query[p.tokens[0].Start:p.tokens[0].End]
	} else if index := bytes.IndexAny(query, "aou"); index >= 0 {
		p.prefix = query[:index+1] // An optional letter may follow.
	}
	for _, bounds := range containerNumber.FindAllIndex(p.formatCompact(), -1) {
		if startsWord := bounds[0] == 0 || len(p.tokens[bounds[0]].separators) > 0; startsWord {
			digits := p.tokens[bounds[0]+len("tstu") : bounds[1]]
			digits[0].startsDigitGroup, digits[3].startsDigitGroup, digits[6].startsDigitGroup = true, true, true
			digits[6].isCheckDigit = true
		}
	}
	if mode == modeRespaced {
		p.markQuantities(query)
	}
	p.stateGenerations = make([]int, 2*(len(p.tokens)+1))
	return p
}

// markQuantities sets isInQuantity in the tokens of query.
func (p *pattern) markQuantities(query []byte) {
	index := 0
	for _, bounds := range queryQuantity.FindAllSubmatchIndex(query, -1) {
		start, end := bounds[2], bounds[3]
		endsIdentifier := isDigitAt(query, start-2) && query[start-1] != ' ' // as in 2027-01-09T
		if endsIdentifier || voyageNumber.Match(query[start:]) {
			continue
		}
		for ; index < len(p.tokens) && p.tokens[index].Start < end; index++ {
			p.tokens[index].isInQuantity = p.tokens[index].Start >= start
		}
	}
}

// formatCompact returns one byte for each token: its character if that is ASCII and not optional, or else 0.
func (p *pattern) formatCompact() []byte {
	compact := make([]byte, len(p.tokens))
	for index, t := range p.tokens {
		if t.character < utf8.RuneSelf && !t.isOptional {
			compact[index] = byte(t.character)
		}
	}
	return compact
}

// visitMatches implements textPattern.
func (p *pattern) visitMatches(text []byte, visit func(Range) bool) bool {
	if len(p.tokens) == 0 {
		return visit(Range{})
	}
	p.states = p.states[:0]
	for actual := (token{}); actual.End < len(text); {
		offset := actual.End
		if len(p.states) == 0 {
			if offset = p.findStart(text, offset); offset < 0 {
				break
			}
		}
		if actual.readToken(text, offset, p.mode, &p.steps); actual.Start == actual.End {
			break
		}
		p.advanceStates(text, &actual)
		for _, state := range p.states {
			if state.tokenCount == len(p.tokens) && p.canEndAt(text, actual.End, state) && !visit(Range{state.start, actual.End}) {
				return false
			}
		}
	}
	return true
}

// findStart returns the next offset at which a match may start, or -1.
func (p *pattern) findStart(text []byte, offset int) int {
	for ; ; offset++ {
		p.steps.AddSteps(1)
		distance := bytes.Index(text[offset:], p.prefix)
		if distance < 0 {
			return -1
		}
		offset += distance
		next := offset + len(p.prefix)
		if p.mode != modeRespaced || p.tokens[1].isOptional || next == len(text) {
			return offset
		}
		// The prefix is one character, so most of its occurrences precede another letter or digit.
		if isRequired := text[next] >= 'a' && text[next] <= 'z' || isDigitAt(text, next); !isRequired || rune(text[next]) == p.tokens[1].character {
			return offset
		}
	}
}

// advanceStates consumes the token actual of text.
func (p *pattern) advanceStates(text []byte, actual *token) {
	p.generation++
	p.states, p.previousStates = p.previousStates[:0], p.states
	for _, state := range p.previousStates {
		p.steps.AddSteps(1)
		if actual.isOptional {
			p.addState(state)
		}
		if state.tokenCount == len(p.tokens) || p.tokens[state.tokenCount].character != actual.character {
			continue
		}
		if isAllowed, dividesDifferently := p.compareSeparators(state.tokenCount, text, actual); isAllowed {
			p.addState(matchState{state.start, state.tokenCount + 1, state.isDividedDifferently || dividesDifferently})
		}
	}
	if p.canStartAt(text, actual) {
		p.addState(matchState{start: actual.Start, tokenCount: 1})
	}
}

// addState adds state unless one with an earlier start equals it, and the state that omits an optional letter.
func (p *pattern) addState(state matchState) {
	index := 2 * state.tokenCount
	if state.isDividedDifferently {
		index++
	}
	if p.stateGenerations[index] == p.generation {
		return
	}
	p.stateGenerations[index], p.states = p.generation, append(p.states, state)
	if state.tokenCount < len(p.tokens) && p.tokens[state.tokenCount].isOptional {
		state.tokenCount++
		p.addState(state)
	}
}

// compareSeparators compares the separators before actual with those before tokens[index], for an index above 0.
func (p *pattern) compareSeparators(index int, text []byte, actual *token) (isAllowed, dividesDifferently bool) {
	expected := &p.tokens[index]
	if p.mode == modeReindented {
		return expected.hasOptionalWhiteSpace || (len(expected.separators) == 0) == (len(actual.separators) == 0), false
	}
	if bytes.Equal(expected.separators, actual.separators) {
		return expected.mark.hasSameSign(actual.mark), false // The sign may precede a currency code.
	}
	isSameClass := expected.class == p.tokens[index-1].class
	// Where the query has two numbers, a comma of the text is the delimiter of CSV.
	separatesFields := actual.mark.point == ',' && len(expected.separators) > 0 && expected.mark.point == 0 && !expected.mark.hasDash
	isSameNumber := separatesFields || expected.mark.hasSameSign(actual.mark) && expected.mark.hasSamePoint(actual.mark)
	isSameNumber = isSameNumber && !hasOppositeSign(expected, actual) && !p.changesRange(index, actual)
	if expected.startsDigitGroup || !isSameNumber && p.continuesTariffCode(index, text, actual) { // Its digits are no quantity, as in TSTU -410.023,7.
		isSameNumber = !isSameClass || !actual.mark.isSign
	}
	joinsOrSplits := isSameClass && (len(expected.separators) == 0 || len(actual.separators) == 0)
	crossesField := joinsOrSplits && actual.hasDelimiter
	isAllowed = isSameNumber && !expected.isOptional && !actual.isOptional && actual.punctuationCount <= maxPunctuationCount &&
		(!crossesField || len(p.tokens) >= minCrossFieldLength)
	return isAllowed, joinsOrSplits || isSameClass && expected.class == classDigit
}

// hasOppositeSign reports whether one token has a plus and the other a dash. A plus of the text
// is also the delimiter of EDIFACT, so it counts only if the query has a quantity.
func hasOppositeSign(expected, actual *token) bool {
	return expected.mark.hasPlus && actual.mark.hasDash || expected.isInQuantity && expected.mark.hasDash && actual.mark.hasPlus
}

// changesRange reports whether tokens[index] continues a quantity that is one number in the query
// and a range or common fraction in the text, or the reverse.
func (p *pattern) changesRange(index int, actual *token) bool {
	expected := &p.tokens[index]
	return expected.isInQuantity && p.tokens[index-1].isInQuantity &&
		(len(expected.separators) == 0 && bytes.ContainsAny(actual.separators, rangeSeparators) ||
			(len(actual.separators) == 0 || actual.mark.isDecimal) && bytes.ContainsAny(expected.separators, rangeSeparators))
}

func (p *pattern) canStartAt(text []byte, actual *token) bool {
	expected, mark := &p.tokens[0], actual.mark
	if p.mode == modeReindented {
		return actual.character == expected.character && !actual.isOptional &&
			(len(expected.separators) == 0 || expected.hasOptionalWhiteSpace || actual.Start == 0 || endsWithWhiteSpace(text[:actual.Start]))
	}
	if mark.point == ',' { // It may be the delimiter of CSV.
		mark = numberMark{}
	}
	return actual.character == expected.character && !actual.isOptional && expected.mark.hasSameSign(mark) && expected.mark.hasSamePoint(mark) &&
		(len(expected.separators) == 0 || !endsWithSignificant(text[:actual.Start]))
}

func (p *pattern) canEndAt(text []byte, end int, state matchState) bool {
	following, _ := readClass(text[end:])
	last := &p.tokens[len(p.tokens)-1]
	switch {
	case continuesSyllable(text, end):
		return false
	case p.mode == modeReindented:
		return last.End == len(p.query) || end == len(text) || startsWithWhiteSpace(text[end:])
	case p.mode == modeRespaced && p.endsWithSeparator:
		return following < classLetter && !hasFractionAt(text, end, last.isCheckDigit)
	case state.isDividedDifferently && last.isCheckDigit && sizeTypeCode.Match(text[end:]):
		return true
	case state.isDividedDifferently:
		return following != last.class && !hasFractionAt(text, end, last.isCheckDigit)
	}
	return true
}

// continuesSyllable reports whether offset is inside a decomposed syllable of Hangul or kana.
func continuesSyllable(text []byte, offset int) bool {
	const firstConsonant, firstVowel, firstFinal, lastFinal = '\u1100', '\u1160', '\u11a8', '\u11ff'
	character, _ := utf8.DecodeRune(text[offset:])
	if character >= firstVowel && character < firstFinal { // The Korean middle dot also decomposes into a vowel.
		previous, _ := utf8.DecodeLastRune(text[:offset])
		return previous >= firstConsonant && previous < firstVowel
	}
	return character >= firstFinal && character <= lastFinal || character == '\u3099' || character == '\u309a'
}
