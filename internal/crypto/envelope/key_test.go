package envelope

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestKeysRoundTripThroughJSON(t *testing.T) {
	type keyFile struct {
		Secret *SecretKey
		Public PublicKey
	}
	key := newFixture(0).keys[0]
	expected, actual := keyFile{key, key.PublicKey()}, keyFile{}
	if err := json.Unmarshal(must.Get(json.Marshal(expected)), &actual); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %v, expected %v", actual, expected)
	}
}

func TestKeyParsersRejectInvalidInput(t *testing.T) {
	for text, expected := range map[string]string{
		"":                       "has 0 bytes",
		strings.Repeat("zz", 32): "hexadecimal",
		strings.Repeat("00", 32): "nonzero scalar",
		strings.Repeat("ff", 32): "canonical",
	} {
		testutil.RequireErrorContains(t, new(SecretKey).UnmarshalText([]byte(text)), expected)
	}
	testutil.RequireErrorContains(t, new(PublicKey).UnmarshalText([]byte("00")), "has 1 bytes, expected 96")
	testutil.RequireErrorContains(t, new(PublicKey).UnmarshalText([]byte("zz")), "hexadecimal")
	_, err := new(SecretKey).MarshalText()
	testutil.RequireErrorContains(t, err, "not initialized")
}

func TestFormattingOmitsSecretScalar(t *testing.T) {
	key := newFixture(0).keys[0]
	expected := "secret key of " + key.PublicKey().String()[:2*elementSize]
	for _, verb := range []string{"%v", "%#v", "%s", "%x"} {
		if actual := fmt.Sprintf(verb, key); actual != expected {
			t.Errorf("verb %s prints %q, expected %q", verb, actual, expected)
		}
	}
}

func TestProofOfPossessionCoversEveryByte(t *testing.T) {
	key := newFixture(0).keys[0].PublicKey()
	if err := key.Verify(); err != nil {
		t.Fatal(err)
	}
	for offset := range key {
		if PublicKey(flipBit(key[:], offset)).Verify() == nil {
			t.Errorf("a modification at offset %d was accepted", offset)
		}
	}
}

func TestNewJointKeyRejectsInvalidThirdKey(t *testing.T) {
	f := newFixture(0)
	joint := f.context.Key
	// With rogueKey the sum would be group 2's element, whose secret group 2 knows.
	rogueElement := new(edwards25519.Point).Subtract(joint.elements[2], joint.elements[0])
	rogueKey := joint.publicKeys[2]
	copy(rogueKey[:], curve.AppendRistretto(nil, rogueElement.Subtract(rogueElement, joint.elements[1])))
	negatedSum := edwards25519.NewScalar().Negate(edwards25519.NewScalar().Add(f.keys[0].scalar, f.keys[1].scalar))
	for expected, third := range map[string]PublicKey{
		"group 2: proof is invalid":     rogueKey,
		"groups 0 and 2 have the same":  joint.publicKeys[0],
		"group 2: the identity element": newSecretKey(edwards25519.NewScalar()).PublicKey(),
		"sum to the identity":           newSecretKey(negatedSum).PublicKey(),
	} {
		_, err := NewJointKey([groupCount]PublicKey{joint.publicKeys[0], joint.publicKeys[1], third})
		testutil.RequireErrorContains(t, err, expected)
	}
}

func FuzzUnmarshalKey(f *testing.F) {
	key := newFixture(0).keys[0]
	f.Add(must.Get(key.MarshalText()))
	f.Add(must.Get(key.PublicKey().MarshalText()))
	type textCodec interface {
		encoding.TextMarshaler
		encoding.TextUnmarshaler
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var publicKey PublicKey
		for _, decoded := range []textCodec{new(SecretKey), &publicKey} {
			if decoded.UnmarshalText(text) == nil && !bytes.EqualFold(must.Get(decoded.MarshalText()), text) {
				t.Errorf("%T accepted the non-canonical text %q", decoded, text)
			}
		}
		if err := publicKey.Verify(); (err == nil) != (publicKey == key.PublicKey()) {
			t.Errorf("error is %v, expected nil for the original key only", err)
		}
	})
}
