package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errInvalidUTF16 = errors.New("the UTF-16 text is cut short or has an unpaired surrogate: save it again")

// strictDecoder fails where its Transformer replaces invalid UTF-16 by U+FFFD.
type strictDecoder struct{ transform.Transformer }

func (d strictDecoder) Transform(destination, source []byte, atEOF bool) (writtenCount, readCount int, err error) {
	writtenCount, readCount, err = d.Transformer.Transform(destination, source, atEOF)
	written, read, replacement := destination[:writtenCount], source[:readCount], []byte("\ufffd")
	// The source may itself have U+FFFD: in UTF-8, or in either byte order.
	if count := bytes.Count(written, replacement); count > 0 &&
		count > bytes.Count(read, replacement)+max(bytes.Count(read, []byte("\xfd\xff")), bytes.Count(read, []byte("\xff\xfd"))) {
		return bytes.Index(written, replacement), readCount, errInvalidUTF16
	}
	return writtenCount, readCount, err
}

// NewTextReader removes a leading byte order mark, and converts to UTF-8 if the mark announces
// UTF-16, which must then be valid. Input without a mark is passed through unchanged.
func NewTextReader(input io.Reader) io.Reader {
	return transform.NewReader(input, strictDecoder{unicode.BOMOverride(transform.Nop)})
}

// ReadText reads input through NewTextReader and refuses more than maxSize
// bytes of text.
func ReadText(input io.Reader, maxSize int64) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(NewTextReader(input), maxSize+1))
	if errors.Is(err, errInvalidUTF16) {
		return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(text, []byte("\n")), err)
	} else if err != nil {
		return nil, err
	}
	if int64(len(text)) > maxSize {
		return nil, fmt.Errorf("size exceeds the limit of %d bytes", maxSize)
	}
	return text, nil
}
