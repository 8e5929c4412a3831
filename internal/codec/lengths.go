package codec

import (
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Major types of RFC 8949, section 3.1.
const (
	majorUnsigned = iota
	majorNegative
	majorBytes
	majorText
	majorArray
	majorMap
)

const nullItem = 0xf6

// typeLayout is how the library maps CBOR items to the parts of one Go type.
type typeLayout struct {
	hasCBORDecoder, hasBinaryDecoder bool
	// fields and fieldsByKey are a struct's field types, for an array and for a map.
	fields      []reflect.Type
	fieldsByKey map[string]reflect.Type
}

var (
	layouts sync.Map // reflect.Type to *typeLayout
	anyType = reflect.TypeFor[any]()
)

func getLayout(target reflect.Type) *typeLayout {
	if layout, isCached := layouts.Load(target); isCached {
		return layout.(*typeLayout)
	}
	layout := &typeLayout{
		hasCBORDecoder:   reflect.PointerTo(target).Implements(reflect.TypeFor[cbor.Unmarshaler]()),
		hasBinaryDecoder: reflect.PointerTo(target).Implements(reflect.TypeFor[encoding.BinaryUnmarshaler]()),
		fieldsByKey:      make(map[string]reflect.Type),
	}
	if target.Kind() == reflect.Struct {
		layout.addFields(target)
	}
	layouts.Store(target, layout)
	return layout
}

func (l *typeLayout) addFields(target reflect.Type) {
	for field := range target.Fields() {
		key, _, _ := strings.Cut(cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json")), ",")
		if embedded := dereference(field.Type); field.Anonymous && key == "" && embedded.Kind() == reflect.Struct {
			l.addFields(embedded)
		} else if field.IsExported() && key != "-" {
			l.fields, l.fieldsByKey[cmp.Or(key, field.Name)] = append(l.fields, field.Type), field.Type
		}
	}
}

func dereference(target reflect.Type) reflect.Type {
	for target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	return target
}

// lengthChecker is the unread part of a well-formed item without tags or indefinite lengths.
type lengthChecker []byte

func (c *lengthChecker) readBytes(size uint64) []byte {
	head := (*c)[:size]
	*c = (*c)[size:]
	return head
}

// readHead also consumes and returns the content of a string.
func (c *lengthChecker) readHead() (major byte, argument uint64, content []byte) {
	initial := c.readBytes(1)[0]
	major, argument = initial>>5, uint64(initial&0x1f)
	if argument >= 24 {
		digits := c.readBytes(1 << (argument - 24))
		argument = 0
		for _, digit := range digits {
			argument = argument<<8 | uint64(digit)
		}
	}
	if major == majorBytes || major == majorText {
		content = c.readBytes(argument)
	}
	return major, argument, content
}

// checkItem consumes one item, and refuses it if it gives a Go array within target another
// length. The library would pad or truncate the array, and has no option against that.
func (c *lengthChecker) checkItem(target reflect.Type) error {
	isNilPointer := target.Kind() == reflect.Pointer && (*c)[0] == nullItem
	major, length, _ := c.readHead()
	target = dereference(target)
	if isNilPointer || major != majorArray && major != majorMap && target.Kind() != reflect.Array {
		return nil
	}
	layout := getLayout(target)
	if layout.hasCBORDecoder || layout.hasBinaryDecoder && major == majorBytes {
		target, layout = anyType, getLayout(anyType)
	}
	if target.Kind() == reflect.Array && (major != majorBytes && major != majorArray || length != uint64(target.Len())) {
		return fmt.Errorf("%s is encoded with major type %d and length %d, expected %d elements", target, major, length, target.Len())
	}
	if major != majorArray && major != majorMap {
		return nil
	}
	for index := range int(length) {
		keyType, valueType := anyType, anyType
		switch kind := target.Kind(); {
		case kind == reflect.Map:
			keyType, valueType = target.Key(), target.Elem()
		case kind == reflect.Array || kind == reflect.Slice:
			valueType = target.Elem()
		case major == majorMap:
			valueType = cmp.Or(layout.fieldsByKey[c.peekKey()], anyType)
		case index < len(layout.fields):
			valueType = layout.fields[index]
		}
		if major == majorMap {
			if err := c.checkItem(keyType); err != nil {
				return err
			}
		}
		if err := c.checkItem(valueType); err != nil {
			return err
		}
	}
	return nil
}

// peekKey returns the next item as a struct tag spells it.
func (c *lengthChecker) peekKey() string {
	switch major, argument, content := new(*c).readHead(); major {
	case majorUnsigned:
		return strconv.FormatUint(argument, 10)
	case majorNegative:
		return strconv.FormatInt(-1-int64(argument), 10)
	default:
		return string(content)
	}
}
