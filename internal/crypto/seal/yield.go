package seal

import (
	"io"
	"slices"
)

// Yield is called between the steps of a long computation, and may block to keep the
// processor free. A nil Yield does nothing.
type Yield func()

func (y Yield) call() {
	if y != nil {
		y()
	}
}

// yieldingWriter calls yield before each 4 KiB that it passes to destination.
type yieldingWriter struct {
	destination io.Writer
	yield       Yield
}

func (w yieldingWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, 4<<10) {
		w.yield.call()
		if _, err := w.destination.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
