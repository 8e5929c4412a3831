package replica

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/storage/vfs"
)

// restoredFileName is an empty file that exists from the first start after a restore until rounds resume.
const restoredFileName = "awaiting-witnesses"

// DetectRestore reports whether the directory was restored from a backup after the latest FinishRestore.
// It stores that result, because recovery replaces the missing consensus state that shows a restore.
func (s *Storage) DetectRestore() (bool, error) {
	names, err := s.Directory.List()
	if err != nil {
		return false, fmt.Errorf("list data_dir: %w", err)
	}
	s.isRestored = slices.Contains(names, restoredFileName)
	if !s.isRestored && !s.isInitialized && s.Blocks.Tip().Height > 0 {
		if err := vfs.ReplaceFile(s.Directory, restoredFileName, nil); err != nil {
			return false, fmt.Errorf("create %s: %w", restoredFileName, err)
		}
		s.isRestored = true
	}
	return s.isRestored, nil
}

// FinishRestore records that rounds have resumed. If a crash undoes it, the next process only waits for witnesses again.
func (s *Storage) FinishRestore() error {
	if !s.isRestored {
		return nil
	}
	if err := s.SyncBlocks(); err != nil {
		return err
	}
	if err := s.Directory.Remove(restoredFileName); err != nil {
		return fmt.Errorf("remove %s: %w", restoredFileName, err)
	}
	s.isRestored = false
	return nil
}
