package public

import (
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/ledger"
)

// A field without an image would stop the publisher when it first has a value.
func TestSnapshotEncodesEveryField(t *testing.T) {
	var checkType func(path string, valueType reflect.Type)
	checkType = func(path string, valueType reflect.Type) {
		switch kind := valueType.Kind(); {
		case valueType == reflect.TypeFor[time.Time]() || valueType == reflect.TypeFor[ledger.Configuration]():
		case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array:
			checkType(path+"[]", valueType.Elem())
		case kind == reflect.Struct:
			for field := range valueType.Fields() {
				checkType(path+"."+field.Name, field.Type)
			}
		case kind > reflect.Complex128 && kind != reflect.String:
			t.Errorf("%s is a %s, which has no image", path, kind)
		}
	}
	checkType("snapshot", reflect.TypeFor[snapshot]())
}
