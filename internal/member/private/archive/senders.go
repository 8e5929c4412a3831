package archive

import (
	"cmp"
	"context"

	"meridian.example/meridian/internal/gate"
)

// SenderUsage is the part of an archive that came from one member.
type SenderUsage struct {
	// Size, in bytes, also counts what no list shows: incomplete packs, and chunks without a document.
	Size        int64
	RecordCount int
}

// MeasureSenders reads the whole log, and returns the usage by name. getName resolves a roster index.
func (a *Archive) MeasureSenders(ctx context.Context, getName func(index uint32) string) (map[string]SenderUsage, error) {
	source, usages := a.current.Load(), map[string]SenderUsage{}
	if err := source.checkResult(nil); err != nil {
		return nil, err
	}
	for log, offset := source.log.addReadBuffer(), int64(0); offset < source.state.LogSize; {
		gate.Wait()
		value, next, err := log.readItem(offset)
		if err := cmp.Or(source.checkResult(err), ctx.Err()); err != nil {
			return nil, err
		}
		var name string
		if value.Part != nil {
			name = getName(value.Part.Author)
		} else if value.Record != nil {
			name = value.Record.getSenderName()
		}
		usage := usages[name]
		if usage.Size += next - offset; value.Record != nil && !value.Details.IsUnlisted {
			usage.RecordCount++
		}
		usages[name], offset = usage, next
	}
	delete(usages, "")
	return usages, nil
}
