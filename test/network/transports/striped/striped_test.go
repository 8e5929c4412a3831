package striped

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestMessagesArriveOnceDespiteStalledConnections(t *testing.T) {
	for _, counts := range [][3]int{{1, 1, 0}, {3, 3, 0}, {4, 6, 0}, {4, 6, 2}, {18, 24, 6}} {
		code, err := NewCode(counts[0], counts[1])
		testutil.RequireSuccess(t, err)
		writers, readers := make([]net.Conn, counts[1]), make([]io.Reader, counts[1])
		for index := range writers {
			if writers[index], readers[index] = net.Pipe(); index < counts[2] {
				readers[index] = new(bytes.Buffer) // Nothing reads this connection.
			}
		}
		sender, messages, result := NewSender(writers), make(chan []byte, 1), make(chan error)
		go func() { result <- Receive(code, readers, func(message []byte) { messages <- message }) }()
		for id := range 3 * windowLength {
			data := make([]byte, 1+id*id*100)
			_, _ = rand.NewChaCha8([32]byte{byte(id)}).Read(data)
			frames, err := code.EncodeMessage(uint32(id+1), data)
			testutil.RequireSuccess(t, err)
			if sender.Send(frames, time.Now().Add(time.Minute)); !bytes.Equal(<-messages, data) {
				t.Fatalf("message %d is altered or repeated with the counts %v", id+1, counts)
			}
		}
		sender.Close()
		for _, writer := range writers {
			writer.Close()
		}
		if err := <-result; !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) || len(messages) > 0 {
			t.Errorf("Receive returned %v with %d further messages, expected the end of the input and none", err, len(messages))
		}
	}
}

func TestOversizedMessageEndsTheConnection(t *testing.T) {
	code, err := NewCode(1, 1)
	testutil.RequireSuccess(t, err)
	if err := Receive(code, []io.Reader{bytes.NewReader([]byte{0, 0, 0, 1, 1, 0, 0, 0})}, nil); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("Receive returned %v, expected an error about the size", err)
	}
}
