package cold

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"meridian.example/meridian/ledger"
)

const (
	// cachedObjectCount also bounds the concurrent loads.
	cachedObjectCount = 12
	// loadRate, in bytes per second, bounds what requests can cost in transfers and in processor time.
	loadRate = 64 << 20
)

var errBusy = errors.New("too many objects of the archive are being read")

// Reader serves archived blocks to catch-up, whose requests are sequential and smaller than an object.
// It is safe for concurrent use.
type Reader struct {
	ctx     context.Context
	keeper  *Keeper
	limiter *rate.Limiter

	mutex sync.Mutex
	// loads ends with the most recently used one.
	loads []*load
}

// load is the read of one object. Its other fields are set when done is closed.
type load struct {
	index   uint64
	done    chan struct{}
	content *object
	err     error
}

func (l *load) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// NewReader returns a reader whose loads end with ctx, and which reports damage to keeper.
func NewReader(ctx context.Context, keeper *Keeper) *Reader {
	return &Reader{ctx: ctx, keeper: keeper, limiter: rate.NewLimiter(loadRate, loadRate)}
}

// ReadEncoded is like that of store.Store, for a height below the window. It can block for a minute.
func (r *Reader) ReadEncoded(from uint64, maxBytes int) ([][]byte, error) {
	index := GetObjectIndex(from)
	current := r.startLoad(index)
	if current == nil {
		return nil, errBusy
	}
	if index+1 < r.keeper.CountObjects() {
		r.startLoad(index + 1)
	}
	if <-current.done; current.err != nil {
		return nil, current.err
	}
	encodings := current.content.encodings[(from-1)%ObjectSpan:]
	for count, encoded := range encodings {
		if maxBytes -= len(encoded); maxBytes < 0 && count > 0 {
			return encodings[:count], nil
		}
	}
	return encodings, nil
}

// startLoad returns nil if every cached object is still loading.
func (r *Reader) startLoad(index uint64) *load {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.loads = slices.DeleteFunc(r.loads, func(l *load) bool { return l.isDone() && l.err != nil })
	if position := slices.IndexFunc(r.loads, func(l *load) bool { return l.index == index }); position >= 0 {
		found := r.loads[position]
		r.loads = append(slices.Delete(r.loads, position, position+1), found)
		return found
	}
	if len(r.loads) == cachedObjectCount {
		position := slices.IndexFunc(r.loads, (*load).isDone)
		if position < 0 {
			return nil
		}
		r.loads = slices.Delete(r.loads, position, position+1)
	}
	started := &load{index: index, done: make(chan struct{})}
	r.loads = append(r.loads, started)
	go r.runLoad(started)
	return started
}

func (r *Reader) runLoad(l *load) {
	defer close(l.done)
	maxSize := ObjectSpan * ledger.MaxBlockSize(r.keeper.Window.Tip().Configuration.Parameters.RoundCapacity)
	if l.err = r.limiter.WaitN(r.ctx, min(maxSize, loadRate)); l.err == nil {
		l.content, l.err = r.keeper.readObject(r.ctx, l.index)
	}
	if errors.Is(l.err, ErrDamaged) {
		r.keeper.ReportDamage(l.index)
	}
}
