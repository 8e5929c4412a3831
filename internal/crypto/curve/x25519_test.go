package curve

import (
	"crypto/ecdh"
	"encoding/hex"
	"math/rand/v2"
	"strings"
	"testing"

	"meridian.example/meridian/internal/must"
)

// listMontgomeryEdgeKeys returns the coordinates of small order, and non-canonical and extreme ones.
func listMontgomeryEdgeKeys() (keys [][32]byte) {
	for _, text := range []string{
		strings.Repeat("00", 32), "01" + strings.Repeat("00", 31), "09" + strings.Repeat("00", 30) + "80", strings.Repeat("ff", 32),
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
		"ec" + strings.Repeat("ff", 30) + "7f", "ed" + strings.Repeat("ff", 30) + "7f", "ee" + strings.Repeat("ff", 30) + "7f",
	} {
		keys = append(keys, [32]byte(must.Get(hex.DecodeString(text))))
	}
	return keys
}

func TestSharedSecretsAgreeWithStandardLibrary(t *testing.T) {
	forEachKernel(func(name string) { t.Run(name, checkSharedSecrets) })
}

func checkSharedSecrets(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	for _, randomCount := range []int{0, 1, 7, 8, 23, 100} {
		var privateKey [32]byte
		must.Get(source.Read(privateKey[:]))
		publicKeys := make([][32]byte, randomCount)
		for index := range publicKeys {
			must.Get(source.Read(publicKeys[index][:]))
		}
		publicKeys = append(publicKeys, listMontgomeryEdgeKeys()...)
		reference := must.Get(ecdh.X25519().NewPrivateKey(privateKey[:]))
		for index, actual := range ComputeSharedSecrets(&privateKey, publicKeys) {
			var expected [32]byte
			if secret, err := reference.ECDH(must.Get(ecdh.X25519().NewPublicKey(publicKeys[index][:]))); err == nil {
				expected = [32]byte(secret)
			}
			if actual != expected {
				t.Errorf("secret of public key %x is %x, expected %x", publicKeys[index], actual, expected)
			}
		}
	}
}
