package outbox

import "io"

// A file holds two copies of its contents in alternating pages, so no disk sector
// holds a byte of both. Outside this file, offsets and sizes refer to the contents.
const (
	copyCount = 2
	pageSize  = 4096
)

// getFileOffset returns the position in the file of one copy of the byte at offset.
func getFileOffset(copyIndex int, offset int64) int64 {
	return (offset/pageSize*copyCount+int64(copyIndex))*pageSize + offset%pageSize
}

// getFileSize returns the size of a file whose contents have contentSize bytes.
func getFileSize(contentSize int64) int64 {
	if contentSize == 0 {
		return 0
	}
	return getFileOffset(copyCount-1, contentSize-1) + 1
}

// getContentSize returns the number of bytes that have both copies within fileSize.
func getContentSize(fileSize int64) int64 {
	return fileSize/(copyCount*pageSize)*pageSize + max(0, fileSize%(copyCount*pageSize)-pageSize)
}

// cutAtPageEnd returns the prefix of data, which starts at offset, that is in one page.
func cutAtPageEnd(data []byte, offset int64) []byte {
	return data[:min(len(data), pageSize-int(offset%pageSize))]
}

// writeCopies writes both copies of data in file order. The second copy thus grows
// only at the end of the file, and a concurrent backup reads it without gaps.
func writeCopies(file io.WriterAt, data []byte, offset int64) error {
	for len(data) > 0 {
		part := cutAtPageEnd(data, offset)
		for copyIndex := range copyCount {
			if _, err := file.WriteAt(part, getFileOffset(copyIndex, offset)); err != nil {
				return err
			}
		}
		data, offset = data[len(part):], offset+int64(len(part))
	}
	return nil
}

// copyReader reads one copy of a file's contents.
type copyReader struct {
	file      io.ReaderAt
	copyIndex int
}

// ReadAt implements io.ReaderAt.
func (r copyReader) ReadAt(data []byte, offset int64) (totalCount int, err error) {
	for totalCount < len(data) && err == nil {
		var count int
		count, err = r.file.ReadAt(cutAtPageEnd(data[totalCount:], offset), getFileOffset(r.copyIndex, offset))
		totalCount, offset = totalCount+count, offset+int64(count)
	}
	return totalCount, err
}
