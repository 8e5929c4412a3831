package vfs

import (
	"errors"
	"io"
)

const copyBufferSize = 1 << 20

// ReadSection passes the named file, up to the size that it has when opened, to read.
func ReadSection(directory FS, name string, read func(*io.SectionReader) error) error {
	file, err := directory.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	return read(io.NewSectionReader(file, 0, size))
}

// WriteSection writes input at offset of the named file, creating it if necessary. It makes
// the contents durable, but not the name.
func WriteSection(directory FS, name string, offset int64, input *io.SectionReader) error {
	output, err := directory.OpenOrCreate(name)
	if err != nil {
		return err
	}
	buffer := make([]byte, min(input.Size()+1, copyBufferSize))
	if _, err = io.CopyBuffer(io.NewOffsetWriter(output, offset), input, buffer); err == nil {
		err = output.Sync()
	}
	return errors.Join(err, output.Close())
}

// CopyFile copies the named file to a directory that lacks it, as ReadSection and WriteSection do.
func CopyFile(source, destination FS, name string) error {
	return ReadSection(source, name, func(input *io.SectionReader) error { return WriteSection(destination, name, 0, input) })
}
