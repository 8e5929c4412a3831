package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
)

// encodePublicRecords returns what a socket writes for data.
func encodePublicRecords(t *testing.T, data []byte) []byte {
	listener := listenTCP(t)
	s := must.Get(newSocket(dialTCP(t, listener.Addr().String()).(*net.TCPConn)))
	peer := must.Get(listener.Accept())
	defer peer.Close()
	s.beginBatch(GetWireSize(len(data)))
	must.Succeed(errors.Join(s.writePublicRecords(data), s.endBatch(), s.Close()))
	return must.Get(io.ReadAll(peer))
}

func TestPublicFrameHasTheRecordsOfAnEncryptedOne(t *testing.T) {
	frame := node.Frame{Body: make([]byte, 40000), IsPublic: true}
	var actual recordSizes
	encoded := encodePublicRecords(t, must.Get(writeFrame(&actual, frame)))
	for scanner := new(recordScanner); len(encoded) > 0; {
		size := scanner.scanRecord(encoded)
		actual, encoded = append(actual, size-recordOverhead), encoded[size:]
	}
	if expected := (recordSizes{16384, 16384, 7237}); !slices.Equal(actual, expected) {
		t.Errorf("records are %v, expected %v", actual, expected)
	}
}

func TestOnlyASharedBodyLeavesInClear(t *testing.T) {
	body := make([]byte, 40000)
	for _, frame := range []node.Frame{{Body: body}, {Body: body, IsPublic: true, IsPooled: true}, {Prefix: body, Body: body, IsPublic: true}} {
		if publicData := must.Get(writeFrame(io.Discard, frame)); publicData != nil {
			t.Errorf("%d bytes bypass TLS with IsPublic %t, IsPooled %t and a prefix of %d", len(publicData), frame.IsPublic, frame.IsPooled, len(frame.Prefix))
		}
	}
}

func TestDamagedPublicRecordIsRefused(t *testing.T) {
	expected := make([]byte, maxRecordPayload+100)
	must.Get(rand.NewChaCha8([32]byte{}).Read(expected))
	encoded, actual := encodePublicRecords(t, expected), make([]byte, len(expected))
	if err := readPublicRecords(bytes.NewReader(encoded), actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("intact records differ, or fail with %v", err)
	}
	for offset := range encoded {
		encoded[offset] ^= 1 << (offset % 8)
		if err := readPublicRecords(bytes.NewReader(encoded), actual); !errors.Is(err, errDamagedRecord) {
			t.Fatalf("error for a changed byte %d is %v, expected errDamagedRecord", offset, err)
		}
		encoded[offset] ^= 1 << (offset % 8)
	}
}
