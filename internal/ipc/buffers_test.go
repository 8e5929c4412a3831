package ipc

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func buildValue(version uint64) []byte { return bytes.Repeat([]byte{byte(version)}, int(version%300)) }

func newAppender(value []byte) func([]byte) ([]byte, error) {
	return func(buffer []byte) ([]byte, error) { return append(buffer, value...), nil }
}

func TestReaderSeesWholeValuesInOrder(t *testing.T) {
	const lastVersion = 50_000
	buffer := new(TripleBuffer)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for version := range uint64(lastVersion) {
			must.Get(buffer.WriteValue(newAppender(buildValue(version + 1))))
		}
	})
	for previous := uint64(0); previous < lastVersion; {
		value, version := buffer.ReadValue()
		if version < previous || !bytes.Equal(value, buildValue(version)) {
			t.Fatalf("version %d follows %d, and has the value %x", version, previous, value)
		}
		previous = version
	}
}

func TestStoppedReaderKeepsItsValue(t *testing.T) {
	buffer := new(TripleBuffer)
	must.Get(buffer.WriteValue(newAppender([]byte("held"))))
	held, _ := buffer.ReadValue()
	for index := range 10 {
		must.Get(buffer.WriteValue(newAppender(fmt.Append(nil, "value ", index))))
	}
	if _, err := buffer.WriteValue(newAppender(make([]byte, MaxValueSize+1))); err == nil {
		t.Error("WriteValue accepts more than MaxValueSize bytes")
	}
	testutil.RequireEqual(t, "held value", string(held), "held")
	latest, _ := buffer.ReadValue()
	testutil.RequireEqual(t, "latest value", string(latest), "value 9")
}

func TestLogListsOnlyWholeItems(t *testing.T) {
	log := new(Log)
	for _, item := range []string{"first", "", "third"} {
		testutil.RequireSuccess(t, log.AddItem(newAppender([]byte(item))))
	}
	testutil.RequireEqual(t, "items", fmt.Sprintf("%q", log.ListItems()), `["first" "" "third"]`)
	log.size.Store(MaxLogSize - lengthSize)
	if err := log.AddItem(newAppender([]byte("x"))); err == nil || log.size.Load() != MaxLogSize-lengthSize {
		t.Errorf("a full log returns %v and has %d bytes, expected an error and no change", err, log.size.Load())
	}
}
