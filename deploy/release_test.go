package deploy

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func listAnchors(page []byte) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(linkPattern.ReplaceAllString(string(page), ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

// unpackRelease returns the files of a release archive, except the program.
func unpackRelease(t *testing.T) fs.FS {
	if _, err := os.Stat("../.git"); err != nil {
		t.Skip("a release is built from a git checkout")
	}
	const name = "meridian-test-linux-amd64"
	directory := t.TempDir()
	runTool(t, "make", "-C", "..", "release-amd64", "VERSION=test", "RELEASE_BUILD=true", "RELEASE_DIRECTORY="+directory)
	runTool(t, "tar", "-C", directory, "-xzf", filepath.Join(directory, name+".tar.gz"))
	return os.DirFS(filepath.Join(directory, name))
}

func TestReleaseArchiveHasNoDeadLinks(t *testing.T) {
	archive, linkCount := unpackRelease(t), 0
	testutil.RequireSuccess(t, fs.WalkDir(archive, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		page, err := fs.ReadFile(archive, name)
		for _, link := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(string(page), ""), -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			content, _ := fs.ReadFile(archive, target)
			if _, err := fs.Stat(archive, target); err != nil || anchor != "" && !slices.Contains(listAnchors(content), anchor) {
				t.Errorf("%s has the dead link %s", name, link[0][1:])
			}
			linkCount++
		}
		return err
	}))
	if linkCount == 0 {
		t.Error("the archive has no links")
	}
}
