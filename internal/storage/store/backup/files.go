package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
)

const (
	// A backup stores a larger private file in parts of defaultPartSize bytes. These files only
	// grow, so the next backup can link all parts but the last.
	defaultPartSize      = 64 << 20
	comparisonBufferSize = 1 << 20
	maxIndexPassCount    = 1000
)

// storedDirectory is a data directory or a backup, or a subdirectory of one.
type storedDirectory struct {
	vfs.FS
	// relativePath is empty for the root.
	relativePath string
}

func (d storedDirectory) openSubdirectory(name string) (storedDirectory, error) {
	directory, err := d.Sub(name)
	return storedDirectory{directory, path.Join(d.relativePath, name)}, err
}

// listCopiedFiles returns the sorted names of the files that belong in a backup.
func (d storedDirectory) listCopiedFiles() ([]string, error) {
	names, err := d.List()
	return slices.DeleteFunc(names, func(name string) bool {
		return datadir.GetBackupPolicy(path.Join(d.relativePath, name)) != datadir.PolicyCopied
	}), err
}

// hasCompletedWrite reports whether a private directory has more than the files that precede its first write.
func (d storedDirectory) hasCompletedWrite() (bool, error) {
	names, err := d.listCopiedFiles()
	return len(slices.DeleteFunc(names, func(name string) bool { return datadir.IsMarker(name) || name == datadir.AcknowledgedName })) > 0, err
}

// directoryCopier copies the files of one directory.
type directoryCopier struct {
	source      storedDirectory
	destination vfs.FS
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

// copyFiles skips the files that a running node removes meanwhile. A missing part leaves zeros,
// which the check of the copy reports.
func (c *directoryCopier) copyFiles(ctx context.Context, names []string) error {
	for _, name := range names {
		err := vfs.ReadSection(c.source, name, func(input *io.SectionReader) error {
			if c.partSize > 0 {
				return c.splitFile(ctx, name, input)
			}
			joinedName, offset := datadir.ParsePartName(name)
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
	source, err := c.source.openSubdirectory(name)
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
	names, err := c.source.listCopiedFiles()
	if err != nil {
		return err
	}
	return c.copyFiles(ctx, slices.DeleteFunc(names, func(name string) bool { return !isSelected(name) }))
}

// copyArchive follows the copy of the ledger, so it has every block that was pruned meanwhile.
func (c *directoryCopier) copyArchive(ctx context.Context, names []string) error {
	for _, name := range names {
		err := c.copySubdirectory(name, func(objects *directoryCopier) error {
			objects.partSize = min(objects.partSize, 1) * math.MaxInt64 // An object never grows, so parts would gain nothing.
			return objects.copySelectedFiles(ctx, func(string) bool { return true })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *directoryCopier) copyPrivateFiles(ctx context.Context, private PrivateDirectory) error {
	if err := c.copySelectedFiles(ctx, func(name string) bool { return name == datadir.AcknowledgedName }); err != nil {
		return err
	}
	// Files that a running node creates from now on would be copied without their commit file.
	if isUsed, err := c.source.hasCompletedWrite(); !isUsed {
		return cmp.Or(err, c.copySelectedFiles(ctx, datadir.IsMarker))
	}
	for _, name := range private.CommitFileNames {
		if err := vfs.IgnoreNotExist(vfs.CopyFile(c.source, c.destination, name)); err != nil {
			return err
		}
	}
	err := c.copySelectedFiles(ctx, func(name string) bool { return !private.isCommitFile(name) && name != datadir.AcknowledgedName })
	for _, name := range private.IndexNames {
		if err == nil {
			err = c.copySubdirectory(name, func(index *directoryCopier) error { return index.copyIndex(ctx) })
		}
	}
	return err
}

// copyIndex copies a hashindex, whose files a running node merges and removes meanwhile. It copies
// the changes again until there are none, so the result is the directory of one instant.
func (c *directoryCopier) copyIndex(ctx context.Context) error {
	copiedSizes := map[string]int64{}
	for range maxIndexPassCount {
		names, err := c.source.listCopiedFiles()
		if err != nil {
			return err
		}
		previousSizes, hasMissingFile := maps.Clone(copiedSizes), false
		for _, name := range slices.AppendSeq(names, maps.Keys(previousSizes)) {
			err := vfs.ReadSection(c.source, name, func(input *io.SectionReader) error {
				if size, isCopied := copiedSizes[name]; isCopied && size == input.Size() {
					return nil
				}
				copiedSizes[name] = input.Size()
				if err := vfs.IgnoreNotExist(c.destination.Remove(name)); err != nil {
					return err
				}
				return c.storeSection(name, input)
			})
			if errors.Is(err, fs.ErrNotExist) {
				delete(copiedSizes, name)
				hasMissingFile, err = true, vfs.IgnoreNotExist(c.destination.Remove(name))
			}
			if err := errors.Join(ctx.Err(), err); err != nil {
				return err
			}
		}
		if !hasMissingFile && maps.Equal(previousSizes, copiedSizes) {
			return nil
		}
	}
	return fmt.Errorf("the index changed during each of %d passes: repeat the command, or stop the node", maxIndexPassCount)
}
