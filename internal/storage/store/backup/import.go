package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"meridian.example/meridian/internal/storage/cold"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Import checks any node's data directory or backup at sourcePath, and appends its later blocks, up to
// the first damaged one, to the data directory of a stopped node. The report covers those blocks, and
// has the problems of the source.
func (l Layout) Import(ctx context.Context, sourcePath, destinationPath string) (*Report, error) {
	return retryAfterSplit(ctx, sourcePath, func(func() bool) (*Report, error) { return l.attemptImport(ctx, sourcePath, destinationPath) })
}

func (l Layout) attemptImport(ctx context.Context, sourcePath, destinationPath string) (*Report, error) {
	if err := checkFinished(destinationPath); err != nil {
		return nil, err
	}
	_, source, err := openSource(sourcePath, l.Genesis)
	if err != nil {
		return nil, err
	}
	root, err := vfs.OpenDirectory(destinationPath)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	directory, err := root.Sub(datadir.LedgerName)
	if err != nil {
		return nil, err
	}
	// This limit prunes nothing, but lets a member's default limit apply to a new store.
	sizeLimit := store.SizeLimit{MaxSize: math.MaxInt64, IsDefault: true}
	destination, err := store.Open(directory, store.Options{Genesis: l.Genesis, DiscardsCache: true, KeepsHashes: true, SizeLimit: sizeLimit})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", destinationPath, err)
	}
	fromHeight := destination.Tip().Height + 1
	archive, _ := l.findArchive(sourcePath, source)
	importErr := appendLaterBlocks(ctx, archive, destination)
	if err := errors.Join(destination.Sync(), destination.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", destinationPath, errors.Join(importErr, err))
	}
	if destination.Tip().Height >= fromHeight { // A manifest names the former last height.
		if err := vfs.IgnoreNotExist(root.Remove(datadir.ManifestName)); err != nil {
			return nil, err
		}
	}
	sourceReport, err := l.checkImportSource(ctx, sourcePath, source)
	if err != nil {
		return nil, err
	}
	nextHeight := destination.Tip().Height + 1
	isNextDamaged := slices.ContainsFunc(sourceReport.Ledger.Damage, func(d store.Damage) bool { return d.FirstHeight <= nextHeight && nextHeight <= d.LastHeight })
	if importErr != nil && !isNextDamaged {
		return nil, fmt.Errorf("import block %d from %s: %w", nextHeight, sourcePath, importErr)
	}
	report, err := checkLedger(ctx, destination, fromHeight)
	if err != nil {
		return nil, err
	}
	for _, problem := range sourceReport.Problems {
		report.Problems = append(report.Problems, fmt.Sprintf("source %s: %s", sourcePath, problem))
	}
	return report, nil
}

// checkImportSource is Check, except that a member may share its ledger without its private directories.
func (l Layout) checkImportSource(ctx context.Context, path string, blocks *store.Store) (*Report, error) {
	isPrivate := func(private PrivateDirectory) bool { return hasFile(path, private.Name) }
	if slices.ContainsFunc(l.PrivateDirectories, isPrivate) || hasFile(path, datadir.ConsensusName) || hasFile(path, datadir.ManifestName) {
		return l.Check(ctx, path)
	}
	root, err := vfs.OpenReadOnly(path)
	if err != nil {
		return nil, err
	}
	report, err := checkLedger(ctx, blocks, 1)
	if err == nil {
		report.addProblem(transferProblemName, checkTransfer(root, false))
	}
	return report, err
}

// readNextBlocks returns one or more consecutive blocks of the window or the archive.
func readNextBlocks(ctx context.Context, source cold.Archive, height uint64) ([]*ledger.Block, error) {
	block, err := source.Window.ReadBlock(height)
	if !errors.Is(err, store.ErrPruned) {
		return []*ledger.Block{block}, err
	}
	blocks, archiveErr := source.ReadBlocks(ctx, height)
	if archiveErr != nil {
		return nil, fmt.Errorf("%w, and no cold archive has it: %w", err, archiveErr)
	}
	return blocks, nil
}

func appendLaterBlocks(ctx context.Context, archive cold.Archive, destination *store.Store) error {
	source := archive.Window
	// Extend makes this comparison if the source is ahead.
	if block, err := destination.ReadBlock(source.Tip().Height); err == nil && block.Header.Hash() != source.Tip().Hash {
		return fmt.Errorf("the source is on another branch: its block %d has hash %s, expected %s", source.Tip().Height, source.Tip().Hash, block.Header.Hash())
	}
	for ctx.Err() == nil && destination.Tip().Height < source.Tip().Height {
		blocks, err := readNextBlocks(ctx, archive, destination.Tip().Height+1)
		if err != nil {
			return err
		}
		for _, block := range blocks {
			tip, err := destination.Tip().Extend(block)
			if err == nil {
				err = destination.Append(block, tip)
			}
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
