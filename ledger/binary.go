package ledger

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// FormatVersion is the version of a genesis, checkpoint and receipt.
const FormatVersion = 1

// countSize is the size of the length prefix of a list or string.
const countSize = 4

func appendCount(buffer []byte, count int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(count))
}

func appendString(buffer []byte, text string) []byte {
	return append(appendCount(buffer, len(text)), text...)
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func appendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = appendCount(buffer, len(items))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

// decoder reads big-endian fields. After the first error every read returns a
// zero value, so callers check once, with finishDecoding.
type decoder struct {
	input cryptobyte.String
	err   error
}

func (d *decoder) setError(format string, arguments ...any) {
	if d.err == nil {
		d.input, d.err = nil, fmt.Errorf(format, arguments...)
	}
}

func (d *decoder) checkRead(isComplete bool) {
	if !isComplete {
		d.setError("input is truncated")
	}
}

func (d *decoder) readUint8() (value uint8) {
	d.checkRead(d.input.ReadUint8(&value))
	return value
}

func (d *decoder) readUint16() (value uint16) {
	d.checkRead(d.input.ReadUint16(&value))
	return value
}

func (d *decoder) readUint32() (value uint32) {
	d.checkRead(d.input.ReadUint32(&value))
	return value
}

func (d *decoder) readUint64() (value uint64) {
	d.checkRead(d.input.ReadUint64(&value))
	return value
}

func (d *decoder) readArray(destination []byte) { d.checkRead(d.input.CopyBytes(destination)) }

// readBytes returns a slice of the input that has no spare capacity.
func (d *decoder) readBytes(size int) (value []byte) {
	d.checkRead(d.input.ReadBytes(&value, size))
	return value[:len(value):len(value)]
}

func (d *decoder) readBool() bool {
	value := d.readUint8()
	if value > 1 {
		d.setError("boolean is %d, expected 0 or 1", value)
	}
	return value == 1
}

func (d *decoder) readVersion(maxVersion int) int {
	version := int(d.readUint8())
	if err := checkVersion(version, maxVersion); err != nil {
		d.setError("%w", err)
	}
	return version
}

// readCount reads a length prefix. It refuses a count above maxCount or above
// the remaining input size, before the caller allocates for it.
func (d *decoder) readCount(name string, maxCount int) int {
	count := uint64(d.readUint32())
	if count > uint64(maxCount) {
		d.setError("%s is %d, expected at most %d", name, count, maxCount)
	}
	if d.checkRead(count <= uint64(len(d.input))); d.err != nil {
		return 0
	}
	return int(count)
}

func (d *decoder) readString(maxSize int) string {
	return string(d.readBytes(d.readCount("string length", maxSize)))
}

func (d *decoder) readName() string { return d.readString(MaxNameSize) }

func readList[T any](d *decoder, name string, maxCount int, readItem func() T) []T {
	count := d.readCount(name, maxCount)
	if count == 0 {
		return nil
	}
	items := make([]T, 0, count)
	for len(items) < count && d.err == nil {
		items = append(items, readItem())
	}
	return items
}

// finishDecoding stores value in destination if d consumed its whole input
// without error.
func finishDecoding[T any](d *decoder, kind string, destination *T, value T) error {
	if len(d.input) > 0 {
		d.setError("%d trailing bytes", len(d.input))
	}
	if d.err != nil {
		return fmt.Errorf("decode %s: %w", kind, d.err)
	}
	*destination = value
	return nil
}

func checkVersion(version, maxVersion int) error {
	if version < 1 || version > maxVersion {
		return fmt.Errorf("format version is %d, but the latest that this program reads is %d", version, maxVersion)
	}
	return nil
}

func checkRange[T ~int | ~int64](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
	}
	return nil
}
