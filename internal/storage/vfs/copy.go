package vfs

import (
	"errors"
	"io"
)

const copyBufferSize = 1 << 20

// CopyFile copies the named file, up to the size that it has when opened, to a
// directory that lacks it. It makes the contents durable, but not the name.
func CopyFile(source, destination FS, name string) error {
	input, err := source.Open(name)
	if err != nil {
		return err
	}
	defer input.Close()
	size, err := input.Size()
	if err != nil {
		return err
	}
	output, err := destination.OpenOrCreate(name)
	if err != nil {
		return err
	}
	buffer := make([]byte, min(size+1, copyBufferSize))
	if _, err = io.CopyBuffer(io.NewOffsetWriter(output, 0), io.NewSectionReader(input, 0, size), buffer); err == nil {
		err = output.Sync()
	}
	return errors.Join(err, output.Close())
}
