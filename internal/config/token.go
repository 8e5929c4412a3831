package config

import (
	"fmt"
	"strings"
)

const maxTokenFileSize = 1024

// ReadToken returns the API token in the file at path.
func ReadToken(path string) (string, error) {
	text, err := ReadTextFile(path, maxTokenFileSize)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(text))
	if token == "" || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("%s must contain one nonempty line of printable ASCII without spaces", path)
	}
	return token, CheckSecretFile(path)
}
