package archive

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/must"
)

func TestFindBodyAgreesWithTheEncoder(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	generateInteger := func() uint64 { return random.Uint64() >> random.IntN(64) }
	for range 1000 {
		stored := &storedRecord{
			Author: strings.Repeat("a", random.IntN(64)), Cursor: Cursor{Height: generateInteger()}, Round: generateInteger(),
			UnixNanoseconds: -int64(generateInteger()), IsPacked: true, Body: make([]byte, 1+random.IntN(1<<random.IntN(18))),
		}
		must.Get(source.Read(stored.ID[:]))
		must.Get(source.Read(stored.Body))
		payload := codec.Marshal(item{Record: stored})
		if body := findBody(payload); !bytes.Equal(body, stored.Body) {
			t.Fatalf("body of %d bytes differs from the %d encoded bytes", len(body), len(stored.Body))
		}
	}
	if body := findBody(codec.Marshal(item{Header: []byte("header")})); body != nil {
		t.Errorf("body of a header is %q, expected nil", body)
	}
}

func FuzzFindBody(f *testing.F) {
	f.Add(codec.Marshal(item{Record: &storedRecord{Author: "a", Round: 1 << 40, Body: []byte("body")}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if body := findBody(payload); !bytes.HasSuffix(payload, body) {
			t.Fatalf("body %x is no suffix of the payload", body)
		}
		var decoded item
		if codec.Unmarshal(payload, &decoded) != nil || decoded.Record == nil {
			return
		}
		if body := findBody(codec.Marshal(item{Record: decoded.Record})); !bytes.Equal(body, decoded.Record.Body) {
			t.Fatalf("body is %x, expected %x", body, decoded.Record.Body)
		}
	})
}
