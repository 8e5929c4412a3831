package textindex

import (
	"strings"
	"unicode"
)

// IsSameSubject reports whether two subjects differ at most in case, or spell one container number.
// A document that contains one is then a candidate of the other's matcher.
func IsSameSubject(a, b string) bool {
	if strings.EqualFold(a, b) {
		return true
	}
	compact := compactSubject(a)
	return containerNumber.FindString(compact) == compact && compact != "" && compact == compactSubject(b)
}

func compactSubject(subject string) string {
	return strings.Map(func(character rune) rune {
		if computeClass(character) < classLetter {
			return -1
		}
		return unicode.ToLower(character)
	}, subject)
}
