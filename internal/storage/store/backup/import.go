package backup

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

// Import verifies the later blocks of any node's data directory or backup at sourcePath, and
// appends them to the data directory of a stopped node. The report covers those blocks.
func (l Layout) Import(ctx context.Context, sourcePath, destinationPath string) (*Report, error) {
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
	destination, err := store.Open(directory, store.Options{Genesis: l.Genesis, DiscardsCache: true})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", destinationPath, err)
	}
	fromHeight := destination.Tip().Height + 1
	if err := errors.Join(appendLaterBlocks(ctx, source, destination), destination.Sync(), destination.Close()); err != nil {
		return nil, fmt.Errorf("import block %d from %s: %w", destination.Tip().Height+1, sourcePath, err)
	}
	return checkLedger(ctx, destination, fromHeight)
}

func appendLaterBlocks(ctx context.Context, source, destination *store.Store) error {
	for ctx.Err() == nil && destination.Tip().Height < source.Tip().Height {
		block, err := source.ReadBlock(destination.Tip().Height + 1)
		if err != nil {
			return err
		}
		tip, err := destination.Tip().Extend(block)
		if err != nil {
			return err
		}
		if err := destination.Append(block, tip); err != nil {
			return err
		}
	}
	return ctx.Err()
}
