package archive

// A purge copies the log without one author's items. Cursors do not depend on the log, so they stay valid.
// The copy replaces the log when the commit file describes it, and the rename follows that.

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/storage/vfs"
)

const purgedLogFileName = "log.purged"

// PurgeAuthor deletes the received records and entries of the member with the roster index author and that
// name, and frees their space. It takes time, and 16 bytes of memory, for every item of the log. Only the
// writing goroutine calls it. After an error the call can be repeated.
func (a *Archive) PurgeAuthor(author uint32, name string) error {
	if err := a.repairCommit(); err != nil {
		return err
	}
	p := &purge{author: author, name: name, source: a.log.addReadBuffer(), size: a.state.LogSize, isPurged: map[int64]bool{}, previousLinks: map[int64][2]int64{}}
	if err := p.visitItems(p.markItem); err != nil {
		return a.reportDamage(err)
	}
	next := a.state
	if len(p.isPurged) > 0 {
		if err := p.writeLog(a.options.FS, &next); err != nil {
			return errors.Join(a.reportDamage(err), vfs.IgnoreNotExist(a.options.FS.Remove(purgedLogFileName)))
		}
		// An incomplete block is identified by its entries' offsets.
		next.Coverage.removeIncompleteBlocks(func(block incompleteBlock) bool {
			next.Coverage.Gaps[GapExpiredPartial].Extend(block.getGap())
			return true
		})
		a.invalidateSnapshots()
		a.isExtentLoaded = false
		if err := a.index.discardFiles(); err != nil {
			return err
		}
		if err := a.saveState(next); err != nil {
			return err
		}
	}
	return cmp.Or(a.repairCommit(), vfs.IgnoreNotExist(a.options.FS.Remove(replacedLogFileName)))
}

// installPurgedLog completes a purge that the state has committed.
func (a *Archive) installPurgedLog() error {
	if !a.state.IsPurgeCommitted {
		return nil
	}
	if err := vfs.IgnoreNotExist(a.options.FS.Rename(purgedLogFileName, logFileName)); err != nil {
		return err
	}
	if err := a.openLog(); err != nil {
		return err
	}
	next := a.state
	next.IsPurgeCommitted = false
	return a.saveState(next)
}

// purge is the state of one PurgeAuthor.
type purge struct {
	author uint32
	name   string
	source itemLog
	size   int64
	// isPurged holds the offsets of the author's items, and previousLinks those of its records with a link.
	isPurged      map[int64]bool
	previousLinks map[int64][2]int64
	// The item at oldOffsets[i] is now at newOffsets[i].
	oldOffsets, newOffsets []int64
}

func (p *purge) visitItems(visit func(offset int64, value *item) error) error {
	for offset := int64(0); offset < p.size; {
		gate.Wait()
		value, next, err := p.source.readItem(offset)
		if err == nil {
			err = visit(offset, value)
		}
		if err != nil {
			return err
		}
		offset = next
	}
	return nil
}

// markItem adds to isPurged. Only its records tell the author of an entry of an earlier release.
func (p *purge) markItem(offset int64, value *item) error {
	switch record := value.Record; {
	case value.Part != nil && value.Part.Author == p.author, value.Run != nil && value.Run.Author == p.author,
		value.Message != nil && slices.ContainsFunc(value.Message.EntryOffsets, func(entry int64) bool { return p.isPurged[entry] }),
		value.Alias != nil && p.isPurged[value.Alias.RecordOffset]:
		p.isPurged[offset] = true
	case record != nil && record.getSenderName() == p.name:
		if p.isPurged[offset] = true; record.hasLink() {
			p.previousLinks[offset] = record.Details.PreviousLinks
		}
		if p.isPurged[record.MessageOffset] {
			return nil
		}
		message, err := p.source.readMessage(record.MessageOffset)
		if err != nil {
			return err
		}
		for _, marked := range append(message.EntryOffsets, record.MessageOffset) {
			p.isPurged[marked] = true
		}
	}
	return nil
}

// writeLog durably writes the other items to a new file, and makes next describe that.
func (p *purge) writeLog(directory vfs.FS, next *state) (err error) {
	if err := vfs.IgnoreNotExist(directory.Remove(purgedLogFileName)); err != nil {
		return err
	}
	file, err := directory.OpenOrCreate(purgedLogFileName)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	output := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), readBufferSize)
	next.LogSize, next.IsPurgeCommitted = 0, true
	err = p.visitItems(func(offset int64, value *item) error {
		if p.isPurged[offset] {
			return nil
		}
		p.relocateItem(value)
		p.oldOffsets, p.newOffsets = append(p.oldOffsets, offset), append(p.newOffsets, next.LogSize)
		size, err := output.Write(logFormat.Append(nil, uint64(next.LogSize), codec.Marshal(value)))
		next.LogSize += int64(size)
		return err
	})
	p.relocate(&next.HoldsOffset)
	return cmp.Or(err, output.Flush(), file.Sync(), directory.Sync())
}

// relocate changes the offset of a kept item, or 0, to its offset in the new log.
func (p *purge) relocate(offset *int64) {
	if index, isKept := slices.BinarySearch(p.oldOffsets, *offset); isKept {
		*offset = p.newOffsets[index]
	}
}

// relocateItem updates every reference of value, and removes those to purged items.
func (p *purge) relocateItem(value *item) {
	relocateAll := func(offsets []int64) {
		for index := range offsets {
			p.relocate(&offsets[index])
		}
	}
	switch {
	case value.Entry != nil:
		p.relocate(&value.Entry.HeaderOffset)
	case value.Waiter != nil:
		value.Waiter.Chains = slices.DeleteFunc(value.Waiter.Chains, func(chain []int64) bool {
			return slices.ContainsFunc(chain, func(offset int64) bool { return p.isPurged[offset] })
		})
		for _, chain := range value.Waiter.Chains {
			relocateAll(chain)
		}
	case value.Message != nil:
		relocateAll(value.Message.EntryOffsets)
	case value.Record != nil:
		links := &value.Details.PreviousLinks
		for index := range links {
			for p.isPurged[links[index]] {
				links[index] = p.previousLinks[links[index]][index]
			}
		}
		relocateAll(links[:])
		p.relocate(&value.Record.MessageOffset)
		p.relocate(&value.Details.OutlineOffset)
	case value.Alias != nil:
		p.relocate(&value.Alias.RecordOffset)
	case value.Run != nil:
		for index := range value.Run.Held {
			p.relocate(&value.Run.Held[index].MessageOffset)
		}
	case value.Holds != nil:
		value.Holds.Holds = slices.DeleteFunc(value.Holds.Holds, func(hold Hold) bool { return hold.Author == p.author })
		p.relocate(&value.Holds.PreviousOffset)
	}
}
