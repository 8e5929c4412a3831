package daemon

import (
	"crypto/tls"
	"encoding/json"
	"errors"

	"meridian.example/meridian/internal/ipc"
	"meridian.example/meridian/internal/member/api"
)

// sharedSecrets holds the API's secrets that are in effect. The public process writes them before it
// starts a private one, and never reads them. Each private process continues with those of its
// predecessor, so it needs no valid file, and a revoked token stays revoked.
type sharedSecrets struct{ tokens, certificate ipc.DoubleBuffer }

// shareSecrets calls shareValue for the tokens and the certificate.
func (s *memberSecrets) shareSecrets(shared *sharedSecrets) error {
	return errors.Join(shareValue(s.tokens, &shared.tokens, encodeTokens, decodeTokens),
		shareValue(s.certificate, &shared.certificate, encodeCertificate, decodeCertificate))
}

// sharedValue is a valid value of watchedFiles, and the versions of the files that held it.
type sharedValue struct {
	Value    []byte
	Versions []fileVersion
	// IsPartial means that Value has the previous content of an unusable file.
	IsPartial bool
}

// shareValue initializes w from buffer, or an empty buffer from w, and makes w write each
// later value to buffer. w must not be in use yet.
func shareValue[T any](w *watchedFiles[T], buffer *ipc.DoubleBuffer, encode func(T) ([]byte, error), decode func([]byte) (T, error)) error {
	w.saveValue = func(result loadResult[T], versions []fileVersion) error {
		encoded, err := encode(result.value)
		if err != nil {
			return err
		}
		if encoded, err = json.Marshal(sharedValue{encoded, versions, result.err != nil}); err != nil {
			return err
		}
		return buffer.WriteValue(encoded)
	}
	if len(buffer.ReadValue()) == 0 {
		return w.saveValue(*w.result.Load(), w.versions)
	}
	var shared sharedValue
	if err := json.Unmarshal(buffer.ReadValue(), &shared); err != nil {
		return err
	}
	value, err := decode(shared.Value)
	result := &loadResult[T]{value: value}
	if shared.IsPartial {
		result.err = errors.New("a file was unusable") // The next check loads the files again.
	}
	w.versions = shared.Versions
	w.result.Store(result)
	return err
}

func encodeTokens(tokens map[string]api.Permission) ([]byte, error) { return json.Marshal(tokens) }

func decodeTokens(encoded []byte) (tokens map[string]api.Permission, err error) {
	err = json.Unmarshal(encoded, &tokens)
	return tokens, err
}

func decodeCertificate(encoded []byte) (*tls.Certificate, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	certificate, err := tls.X509KeyPair(encoded, encoded)
	return &certificate, err
}
