package public

import (
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/ledger"
)

// findHiddenField returns a field within valueType that the codec would omit, or "".
func findHiddenField(valueType reflect.Type) (name string) {
	switch kind := valueType.Kind(); {
	case valueType == reflect.TypeFor[time.Time]() || valueType == reflect.TypeFor[ledger.Configuration]():
	case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array:
		return findHiddenField(valueType.Elem())
	case kind == reflect.Struct:
		for field := range valueType.Fields() {
			if !field.IsExported() && field.Name != "_" {
				return valueType.Name() + "." + field.Name
			}
			name += findHiddenField(field.Type)
		}
	}
	return name
}

func TestSnapshotEncodesEveryField(t *testing.T) {
	s, listedTypes := new(snapshot), map[uintptr]reflect.Type{}
	for _, field := range s.listFields() {
		listedTypes[reflect.ValueOf(field).Pointer()] = reflect.TypeOf(field).Elem()
	}
	var checkValue func(path string, value reflect.Value)
	checkValue = func(path string, value reflect.Value) {
		switch {
		case listedTypes[value.UnsafeAddr()] == value.Type():
			if name := findHiddenField(value.Type()); name != "" {
				t.Errorf("the encoding of %s omits %s", path, name)
			}
		case value.Kind() == reflect.Struct:
			for field, member := range value.Fields() {
				checkValue(path+"."+field.Name, member)
			}
		case value.Kind() == reflect.Array:
			for _, element := range value.Seq2() {
				checkValue(path+"[]", element)
			}
		default:
			t.Errorf("listFields omits %s", path)
		}
	}
	checkValue("snapshot", reflect.ValueOf(s).Elem())
}
