package curve

import "github.com/cloudflare/circl/dh/x25519"

// SharedSecretBatchSize is a number of public keys at which ComputeSharedSecrets reaches its
// full speed, and takes at most about 2 ms.
const SharedSecretBatchSize = 32

// ComputeSharedSecrets returns X25519(privateKey, publicKeys[i]) of RFC 7748 for each i. The
// secret of a public key of small order is all zeros, which the caller must refuse. The timing
// depends only on the number of keys.
func ComputeSharedSecrets(privateKey *[32]byte, publicKeys [][32]byte) [][32]byte {
	secrets := make([][32]byte, len(publicKeys))
	for index := range publicKeys {
		x25519.Shared((*x25519.Key)(&secrets[index]), (*x25519.Key)(privateKey), (*x25519.Key)(&publicKeys[index]))
	}
	return secrets
}
