package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
)

const (
	// A backup stores a larger private file in parts of defaultPartSize bytes. These files only
	// grow, so the next backup can link all parts but the last.
	defaultPartSize      = 64 << 20
	comparisonBufferSize = 1 << 20
)

// directoryCopier copies the files of one directory.
type directoryCopier struct {
	source, destination vfs.FS
	// basePath is the same directory in the previous backup, or "".
	basePath, destinationPath string
	// partSize is 0 in a restore, which joins parts.
	partSize int64
}

func formatPartName(name string, offset int64) string {
	return fmt.Sprintf("%s%s%016d", name, datadir.PartInfix, offset)
}

func (c *directoryCopier) linkFile(name string) error {
	if err := os.Link(filepath.Join(c.basePath, name), filepath.Join(c.destinationPath, name)); err != nil {
		return fmt.Errorf("the base must be on the same file system as the new backup: %w", err)
	}
	return nil
}

// copyFiles skips the files that a running node removes meanwhile. Parts must be in order.
func (c *directoryCopier) copyFiles(ctx context.Context, names []string) error {
	joinedSizes := map[string]int64{}
	for _, name := range names {
		err := vfs.ReadSection(c.source, name, func(input *io.SectionReader) error {
			if c.partSize > 0 {
				return c.splitFile(ctx, name, input)
			}
			joinedName, _, isPart := strings.Cut(name, datadir.PartInfix)
			offset := joinedSizes[joinedName]
			if expectedName := formatPartName(joinedName, offset); isPart && name != expectedName {
				return fmt.Errorf("file %s is missing", expectedName)
			}
			joinedSizes[joinedName] += input.Size()
			return vfs.WriteSection(c.destination, joinedName, offset, input)
		})
		if err := errors.Join(ctx.Err(), vfs.IgnoreNotExist(err)); err != nil {
			return err
		}
	}
	return nil
}

func (c *directoryCopier) splitFile(ctx context.Context, name string, input *io.SectionReader) (err error) {
	if input.Size() <= c.partSize {
		return c.storeSection(name, input)
	}
	for offset := int64(0); offset < input.Size() && err == nil; offset += c.partSize {
		part := io.NewSectionReader(input, offset, min(c.partSize, input.Size()-offset))
		err = errors.Join(ctx.Err(), c.storeSection(formatPartName(name, offset), part))
	}
	return err
}

func (c *directoryCopier) storeSection(name string, input *io.SectionReader) error {
	if c.basePath != "" && hasContents(filepath.Join(c.basePath, name), input) {
		return c.linkFile(name)
	}
	return vfs.WriteSection(c.destination, name, 0, input)
}

// hasContents reports whether the file at path is readable and equals expected.
func hasContents(path string, expected *io.SectionReader) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	bufferSize := min(expected.Size()+1, comparisonBufferSize)
	actualBuffer, expectedBuffer := make([]byte, bufferSize), make([]byte, bufferSize)
	for offset := int64(0); ; offset += bufferSize {
		actualCount, actualErr := file.ReadAt(actualBuffer, offset)
		expectedCount, expectedErr := expected.ReadAt(expectedBuffer, offset)
		if !bytes.Equal(actualBuffer[:actualCount], expectedBuffer[:expectedCount]) {
			return false
		}
		if actualErr != nil || expectedErr != nil {
			return errors.Is(actualErr, io.EOF) && errors.Is(expectedErr, io.EOF)
		}
	}
}

// copySubdirectory calls copyContents unless the source lacks the named subdirectory.
func (c *directoryCopier) copySubdirectory(name string, copyContents func(*directoryCopier) error) error {
	source, err := c.source.Sub(name)
	if err != nil {
		return vfs.IgnoreNotExist(err)
	}
	destination, err := c.destination.Sub(name)
	if err != nil {
		return err
	}
	child := &directoryCopier{source, destination, "", filepath.Join(c.destinationPath, name), c.partSize}
	if c.basePath != "" {
		child.basePath = filepath.Join(c.basePath, name)
	}
	if err := copyContents(child); err != nil {
		return fmt.Errorf("copy %s: %w", name, err)
	}
	return destination.Sync()
}

func (c *directoryCopier) copySelectedFiles(ctx context.Context, isSelected func(name string) bool) error {
	names, err := c.source.List()
	if err != nil {
		return err
	}
	return c.copyFiles(ctx, slices.DeleteFunc(names, func(name string) bool { return !isSelected(name) }))
}

// copyPrivateFiles omits subdirectories, which hold only rebuildable indexes.
func (c *directoryCopier) copyPrivateFiles(ctx context.Context, commitFileNames []string) error {
	names, err := c.source.List()
	if err != nil {
		return err
	}
	// Files that a running node creates from now on would be copied without their commit file.
	if !slices.ContainsFunc(names, func(name string) bool {
		return !datadir.IsMarker(name) && !strings.HasSuffix(name, vfs.TemporarySuffix)
	}) {
		return c.copySelectedFiles(ctx, datadir.IsMarker)
	}
	for _, name := range commitFileNames {
		if err := vfs.IgnoreNotExist(vfs.CopyFile(c.source, c.destination, name)); err != nil {
			return err
		}
	}
	return c.copySelectedFiles(ctx, func(name string) bool { return !slices.Contains(commitFileNames, name) })
}
