package gate

import "io"

// WrapReader returns a reader that waits before each 4 KiB that it passes to its consumer,
// such as a decoder.
func WrapReader(source io.Reader) io.Reader { return reader{source} }

type reader struct{ source io.Reader }

func (r reader) Read(buffer []byte) (int, error) {
	Wait()
	return r.source.Read(buffer[:min(len(buffer), chunkSize)])
}
