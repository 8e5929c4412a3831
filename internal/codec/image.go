package codec

// An image is a copy of a value's memory for another process of the same executable, unexported
// fields included. A member encodes about 15 of them a round, which CBOR made a tenth of its work.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"
	"unsafe"
)

var (
	imageLayouts sync.Map // reflect.Type to []imagePart
	timeType     = reflect.TypeFor[time.Time]()

	errShortImage = errors.New("the image is truncated")
)

// imagePart is a range of a value's memory. It holds neither a pointer nor padding if indirectType is nil, and
// otherwise one value of that type.
type imagePart struct {
	offset, size uintptr
	indirectType reflect.Type
}

func getImageLayout(valueType reflect.Type) []imagePart {
	layout, isCached := imageLayouts.Load(valueType)
	if !isCached {
		layout, _ = imageLayouts.LoadOrStore(valueType, appendImageParts(nil, valueType, 0))
	}
	return layout.([]imagePart)
}

func appendImageParts(parts []imagePart, valueType reflect.Type, offset uintptr) []imagePart {
	switch kind, last := valueType.Kind(), len(parts)-1; {
	case kind == reflect.Struct && valueType != timeType:
		for field := range valueType.Fields() {
			parts = appendImageParts(parts, field.Type, offset+field.Offset)
		}
	case kind == reflect.Array:
		for index := range uintptr(valueType.Len()) {
			parts = appendImageParts(parts, valueType.Elem(), offset+index*valueType.Elem().Size())
		}
	case kind > reflect.Complex128:
		parts = append(parts, imagePart{offset, valueType.Size(), valueType})
	case last >= 0 && parts[last].indirectType == nil && parts[last].offset+parts[last].size == offset:
		parts[last].size += valueType.Size()
	default:
		parts = append(parts, imagePart{offset: offset, size: valueType.Size()})
	}
	return parts
}

// AppendImage appends the image of value, which must have no cycle. A map, interface, channel or
// function in it must be nil, and a time loses its location.
func AppendImage[T any](buffer []byte, value *T) ([]byte, error) {
	buffer, err := appendImages(buffer, reflect.TypeFor[T](), unsafe.Pointer(value), 1)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", value, err)
	}
	return buffer, nil
}

// appendImages appends count consecutive values that begin at start.
func appendImages(buffer []byte, valueType reflect.Type, start unsafe.Pointer, count int) (_ []byte, err error) {
	layout := getImageLayout(valueType)
	for index := range uintptr(count) {
		for _, part := range layout {
			address := unsafe.Add(start, index*valueType.Size()+part.offset)
			if part.indirectType == nil {
				buffer = append(buffer, unsafe.Slice((*byte)(address), part.size)...)
			} else if buffer, err = appendIndirect(buffer, reflect.NewAt(part.indirectType, address).Elem()); err != nil {
				return nil, err
			}
		}
	}
	return buffer, nil
}

// appendIndirect appends 0 for a zero value, and otherwise its length plus 1 and its elements.
func appendIndirect(buffer []byte, value reflect.Value) ([]byte, error) {
	switch kind := value.Kind(); {
	case value.IsZero():
		return append(buffer, 0), nil
	case kind == reflect.String:
		return append(binary.AppendUvarint(buffer, uint64(value.Len()+1)), value.String()...), nil
	case kind == reflect.Slice:
		return appendImages(binary.AppendUvarint(buffer, uint64(value.Len()+1)), value.Type().Elem(), value.UnsafePointer(), value.Len())
	case kind == reflect.Pointer:
		return appendImages(append(buffer, 2), value.Type().Elem(), value.UnsafePointer(), 1)
	case value.Type() == timeType:
		encoded, err := value.Interface().(time.Time).UTC().MarshalBinary()
		return append(binary.AppendUvarint(buffer, uint64(len(encoded)+1)), encoded...), err
	}
	return nil, fmt.Errorf("a %s that is not nil has no image", value.Type())
}

// DecodeImage decodes a result of AppendImage for the same T. data is trusted, and only its length is checked.
func DecodeImage[T any](data []byte) (*T, error) {
	value := new(T)
	if _, err := readImages(data, reflect.TypeFor[T](), unsafe.Pointer(value), 1); err != nil {
		return nil, fmt.Errorf("decode %T: %w", value, err)
	}
	return value, nil
}

func readImages(data []byte, valueType reflect.Type, start unsafe.Pointer, count int) (remainder []byte, err error) {
	layout := getImageLayout(valueType)
	for index := range uintptr(count) {
		for _, part := range layout {
			switch address := unsafe.Add(start, index*valueType.Size()+part.offset); {
			case part.indirectType != nil:
				if data, err = readIndirect(data, reflect.NewAt(part.indirectType, address).Elem()); err != nil {
					return nil, err
				}
			case uintptr(len(data)) < part.size:
				return nil, errShortImage
			default:
				data = data[copy(unsafe.Slice((*byte)(address), part.size), data):]
			}
		}
	}
	return data, nil
}

func readIndirect(data []byte, value reflect.Value) (remainder []byte, err error) {
	header, headerSize := binary.Uvarint(data)
	if headerSize <= 0 || header > uint64(len(data)-headerSize+1) {
		return nil, errShortImage
	}
	data, length := data[headerSize:], int(header)-1
	switch kind := value.Kind(); {
	case header == 0:
		return data, nil
	case kind == reflect.String:
		value.SetString(string(data[:length]))
		return data[length:], nil
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), length, length))
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
	default:
		return data[length:], value.Addr().Interface().(*time.Time).UnmarshalBinary(data[:length])
	}
	return readImages(data, value.Type().Elem(), value.UnsafePointer(), length)
}
