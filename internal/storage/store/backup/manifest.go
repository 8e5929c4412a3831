package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// manifest maps the path of each private file of a backup to its SHA-256 hash. Blocks need no
// entry, because the chain proves them.
type manifest map[string]ledger.Hash

func (l Layout) computeManifest(ctx context.Context, root vfs.FS) (manifest, error) {
	hashes := manifest{}
	for _, private := range l.PrivateDirectories {
		directory, err := root.Sub(private.Name)
		if err == nil {
			err = hashes.addFiles(ctx, private.Name, directory)
		}
		if vfs.IgnoreNotExist(err) != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func (m manifest) addFiles(ctx context.Context, directoryName string, directory vfs.FS) error {
	names, err := directory.List()
	for _, name := range slices.DeleteFunc(names, datadir.IsMarker) {
		hash := sha256.New()
		err := vfs.ReadSection(directory, name, func(input *io.SectionReader) error {
			_, err := io.Copy(hash, input)
			return err
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		m[path.Join(directoryName, name)] = ledger.Hash(hash.Sum(nil))
	}
	return err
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
		if hash, isFound := actual[name]; !isFound {
			problems = append(problems, name+": the backup was created with this file, and lacks it")
		} else if hash != expected[name] {
			problems = append(problems, name+": the file has changed since the backup was created")
		}
	}
	return problems, nil
}
