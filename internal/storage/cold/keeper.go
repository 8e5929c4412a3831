package cold

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/meridian/internal/storage/store"
)

// maxDamagedCount bounds the objects that await repair. A listing continues when there is room.
const maxDamagedCount = objectsPerDirectory

// Keeper moves the blocks that leave the window to the archive, and replaces lost objects with blocks of
// other replicas. GetPruneLimit, ReportDamage and CountMissingObjects are safe for concurrent use. One goroutine
// calls ArchiveNext, and one the other methods.
type Keeper struct {
	Archive
	// Fetch returns one or more consecutive encoded blocks of another replica, from height.
	Fetch func(ctx context.Context, height uint64) ([][]byte, error)

	// pruneLimit is the last height of an object, or 0. This process has read back all objects from the window's start to it.
	pruneLimit atomic.Uint64
	// listedCount is the number of objects that a listing has found, or has added to damaged.
	listedCount atomic.Uint64

	mutex sync.Mutex
	// damaged is sorted.
	damaged []uint64
}

// GetPruneLimit is the function of that name in store.Options.
func (k *Keeper) GetPruneLimit() uint64 { return k.pruneLimit.Load() }

// ArchiveNext stores the next object whose blocks the window no longer needs, and reports whether there was one.
func (k *Keeper) ArchiveNext(ctx context.Context) (hasArchived bool, _ error) {
	index := GetObjectIndex(max(k.Window.FirstHeight(), k.pruneLimit.Load()+1))
	if getFirstHeight(index) >= k.Window.GetFirstRetainedHeight() || getLastHeight(index) > k.Window.Tip().Height {
		return false, nil
	}
	if err := k.ensureObject(ctx, index); err != nil {
		return false, err
	}
	k.pruneLimit.Store(getLastHeight(index))
	return true, nil
}

// ensureObject keeps an intact object, which another replica may have written.
func (k *Keeper) ensureObject(ctx context.Context, index uint64) error {
	if _, err := k.readObject(ctx, index); errors.Is(err, store.ErrOtherBranch) {
		// This replica may be the one on the discarded branch, and the object the group's only copy.
		return fmt.Errorf("%w; delete the object only if its branch is the discarded one", err)
	} else if !errors.Is(err, ErrDamaged) {
		return err
	}
	content := new(object)
	for len(content.blocks) < ObjectSpan {
		height := getFirstHeight(index) + uint64(len(content.blocks))
		encodings, err := k.Window.ReadEncoded(height, 0)
		if err != nil {
			encodings, err = k.Fetch(ctx, height)
		}
		if len(encodings) == 0 {
			return errors.Join(fmt.Errorf("no replica has served block %d, which the archive lacks", height), err)
		}
		for _, encoded := range encodings[:min(len(encodings), ObjectSpan-len(content.blocks))] {
			if err := content.appendBlock(k.Window, index, encoded); err != nil {
				return err
			}
		}
	}
	return k.writeObject(ctx, index, content)
}

// ReportDamage schedules the repair of objects.
func (k *Keeper) ReportDamage(indices ...uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, index := range indices {
		if position, isKnown := slices.BinarySearch(k.damaged, index); !isKnown && len(k.damaged) < 2*maxDamagedCount {
			k.damaged = slices.Insert(k.damaged, position, index)
		}
	}
}

// CountMissingObjects returns the number of objects below the window that are damaged, or have not been listed yet.
func (k *Keeper) CountMissingObjects() uint64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	objectCount := k.CountObjects()
	return uint64(len(k.damaged)) + objectCount - min(objectCount, k.listedCount.Load())
}

// RepairNext lists one more directory or repairs one object, and reports whether there was such work.
func (k *Keeper) RepairNext(ctx context.Context) (hasWorked bool, _ error) {
	k.mutex.Lock()
	damagedCount, index := len(k.damaged), uint64(0)
	if damagedCount > 0 {
		// A random choice, since an object that no replica has must not block the others.
		index = k.damaged[rand.IntN(damagedCount)]
	}
	k.mutex.Unlock()
	if damagedCount < maxDamagedCount && k.listedCount.Load() < k.CountObjects() {
		return true, k.listNextDirectory(ctx)
	}
	if damagedCount == 0 || getLastHeight(index) > k.Window.Tip().Height {
		return false, nil
	}
	if err := k.ensureObject(ctx, index); err != nil {
		return false, err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.damaged = slices.DeleteFunc(k.damaged, func(other uint64) bool { return other == index })
	return true, nil
}

func (k *Keeper) listNextDirectory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	start := k.listedCount.Load()
	end := min(k.CountObjects(), start-start%objectsPerDirectory+objectsPerDirectory)
	names, err := k.Bucket.List(ctx, k.getDirectoryName(start))
	if err != nil {
		return fmt.Errorf("list %s: %w", k.getDirectoryName(start), err)
	}
	slices.Sort(names)
	for index := start; index < end; index++ {
		if _, exists := slices.BinarySearch(names, path.Base(k.getKey(index))); !exists {
			k.ReportDamage(index)
		}
	}
	k.listedCount.Store(end)
	return nil
}

// ScrubSample verifies a random object. Damage there makes the keeper list all objects again, since the
// archive may have been emptied.
func (k *Keeper) ScrubSample(ctx context.Context) error {
	count := k.CountObjects()
	if count == 0 || k.CountMissingObjects() > 0 {
		return nil
	}
	index := rand.Uint64N(count)
	_, err := k.readObject(ctx, index)
	if errors.Is(err, ErrDamaged) {
		k.ReportDamage(index)
		k.listedCount.Store(0)
	}
	return err
}
