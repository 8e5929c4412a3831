package backup

import (
	"context"
	"os"
	"path/filepath"
	"sync"

	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
)

// retryAfterSplit repeats an attempt that has an error or a problem if the node at path has split
// a segment meanwhile, which renames and truncates its file. hasSplit keeps its first result.
func retryAfterSplit(ctx context.Context, path string, attempt func(hasSplit func() bool) (*Report, error)) (*Report, error) {
	for {
		earlierNames := listLedgerNames(path)
		hasSplit := sync.OnceValue(func() bool { return store.HasSplitSegment(earlierNames, listLedgerNames(path)) })
		report, err := attempt(hasSplit)
		if err == nil && len(report.Problems) == 0 || !hasSplit() {
			return report, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
}

// listLedgerNames leaves an unreadable directory for openSource to report.
func listLedgerNames(path string) (names []string) {
	entries, _ := os.ReadDir(filepath.Join(path, datadir.LedgerName))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}
