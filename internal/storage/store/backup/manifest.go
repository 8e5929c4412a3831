package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// manifest maps the path of each private file of a backup to its SHA-256 hash. Of the ledger it has
// only the file that names the last height, because the chain proves the blocks up to that.
type manifest map[string]ledger.Hash

// listDirectories returns the existing directories of root that have files for a backup.
func (l Layout) listDirectories(root vfs.FS) ([]storedDirectory, error) {
	directories := []storedDirectory{{FS: root}}
	for _, listed := range append([]PrivateDirectory{{Name: datadir.LedgerName}}, l.PrivateDirectories...) {
		parent, err := directories[0].openSubdirectory(listed.Name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		directories = append(directories, parent)
		for _, name := range listed.IndexNames {
			if index, err := parent.openSubdirectory(name); err == nil {
				directories = append(directories, index)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	return directories, nil
}

// hashFiles hashes the files that belong in a backup, except those that the chain proves. With
// joinsParts, the result does not depend on how files are split.
func (l Layout) hashFiles(ctx context.Context, root vfs.FS, joinsParts bool) (manifest, error) {
	hashes := manifest{}
	directories, err := l.listDirectories(root)
	for ; err == nil && len(directories) > 0; directories = directories[1:] {
		err = hashes.addFiles(ctx, directories[0], joinsParts)
	}
	return hashes, err
}

func (m manifest) addFiles(ctx context.Context, directory storedDirectory, joinsParts bool) error {
	names, err := directory.listCopiedFiles()
	for _, name := range names {
		reader, offset := directory.FS, int64(0)
		if joinsParts {
			reader = joinedDirectory{reader}
			name, offset = datadir.ParsePartName(name)
		}
		if offset > 0 || directory.relativePath == datadir.LedgerName && !store.IsSyncedMarkerName(name) {
			continue
		}
		hash := sha256.New()
		err := vfs.ReadSection(reader, name, func(input *io.SectionReader) error {
			_, err := io.Copy(hash, input)
			return err
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		m[path.Join(directory.relativePath, name)] = ledger.Hash(hash.Sum(nil))
	}
	return err
}

// computeManifest omits owner markers and the evidence of forks, which an operator may remove or rename.
func (l Layout) computeManifest(ctx context.Context, root vfs.FS) (manifest, error) {
	hashes, err := l.hashFiles(ctx, root, false)
	maps.DeleteFunc(hashes, func(name string, _ ledger.Hash) bool {
		return path.Dir(name) == "." || datadir.IsMarker(path.Base(name))
	})
	return hashes, err
}

// hashContents gives equal results for a directory and its copy. It does not cover the ledger.
func (l Layout) hashContents(ctx context.Context, root vfs.FS) (manifest, error) {
	hashes, err := l.hashFiles(ctx, root, true)
	maps.DeleteFunc(hashes, func(name string, _ ledger.Hash) bool {
		return store.IsSyncedMarkerName(name) || name == datadir.OutboxName+"/"+datadir.AcknowledgedName
	})
	return hashes, err
}

func (l Layout) writeManifest(ctx context.Context, root vfs.FS, rootPath string) error {
	readOnly, err := vfs.OpenReadOnly(rootPath)
	if err != nil {
		return err
	}
	hashes, err := l.computeManifest(ctx, readOnly)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(hashes)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(root, datadir.ManifestName, encoded)
}

// checkManifest compares the private files of a backup with its manifest. A data directory has
// none, nor has a backup by an earlier release.
func (l Layout) checkManifest(ctx context.Context, root vfs.FS) (problems []string, err error) {
	encoded, err := vfs.ReadFile(root, datadir.ManifestName)
	if err != nil {
		return nil, vfs.IgnoreNotExist(err)
	}
	var expected manifest
	if err := json.Unmarshal(encoded, &expected); err != nil {
		return []string{fmt.Sprintf("%s: %v", datadir.ManifestName, err)}, nil
	}
	actual, err := l.computeManifest(ctx, root)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if datadir.GetBackupPolicy(name) != datadir.PolicyCopied {
			continue // The third release also listed temporary and foreign files.
		}
		if hash, isFound := actual[name]; !isFound {
			problems = append(problems, name+": the backup was created with this file, and lacks it")
		} else if hash != expected[name] {
			problems = append(problems, name+": the file has changed since the backup was created")
		}
	}
	return problems, nil
}
