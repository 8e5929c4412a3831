package testutil

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestManualListsExactlyTheExpectedFailures(t *testing.T) {
	const root = "../.."
	isDefined, definitionPattern := map[string]bool{}, regexp.MustCompile(`(?m)^func (TestKnownIssue\w+)`)
	for _, page := range []string{"known-issues.md", "threat-model.md", "upgrading.md"} {
		for _, name := range regexp.MustCompile(`TestKnownIssue\w+`).FindAllString(ReadFile(t, root+"/docs/"+page), -1) {
			isDefined[name] = false
		}
	}
	RequireSuccess(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, match := range definitionPattern.FindAllStringSubmatch(ReadFile(t, path), -1) {
			if _, isListed := isDefined[match[1]]; !isListed {
				t.Errorf("docs/known-issues.md lacks %s of %s", match[1], path)
			}
			isDefined[match[1]] = true
		}
		return nil
	}))
	for name := range isDefined {
		if !isDefined[name] {
			t.Errorf("the manual lists %s, which no longer exists", name)
		}
	}
}
