package archive

// bodyReader reads the bodies of records without decoding their other fields, which is most
// of the cost of a scan. It is not safe for concurrent use.
type bodyReader struct{ buffer []byte }

// readBody returns the body of the record at offset. It is valid until the next call.
func (r *bodyReader) readBody(log itemLog, offset int64) ([]byte, error) {
	frame, err := logFormat.ReadAt(log.File, offset, r.buffer)
	r.buffer = frame.Payload
	if body := findBody(frame.Payload); err == nil && frame.Sequence == uint64(offset) && body != nil {
		return body, nil
	}
	stored, err := log.readRecord(offset) // The full decoder classifies the error.
	if err != nil {
		return nil, err
	}
	return stored.Body, nil
}

// findBody returns the last field of an encoded item with a storedRecord, and nil for other
// items. It skips CBOR heads up to the byte string that ends payload.
func findBody(payload []byte) []byte {
	const detailsKey, recordKey, byteString, textString, firstLongArgument = 0, 5, 2, 3, 24
	if len(payload) < 2 || payload[1] != recordKey && payload[1] != detailsKey {
		return nil
	}
	for len(payload) > 0 {
		majorType, argument, argumentSize := payload[0]>>5, uint64(payload[0]&31), 0
		if argument >= firstLongArgument {
			argument, argumentSize = 0, 1<<(argument-firstLongArgument)
		}
		if argumentSize >= len(payload) {
			return nil
		}
		for _, value := range payload[1:][:argumentSize] {
			argument = argument<<8 | uint64(value)
		}
		payload = payload[1+argumentSize:]
		if majorType == byteString && argument == uint64(len(payload)) {
			return payload
		}
		if majorType == byteString || majorType == textString {
			payload = payload[min(argument, uint64(len(payload))):]
		}
	}
	return nil
}
