package adversary

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/server/admin"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/lockstep"
)

// fragmentSize is the length of the substrings that a secretIndex searches for.
const fragmentSize = 16

var encoders = []func([]byte) string{
	func(data []byte) string { return string(data) },
	hex.EncodeToString,
	func(data []byte) string { return strings.ToUpper(hex.EncodeToString(data)) },
	func(data []byte) string { return strings.Trim(fmt.Sprintf("%d", data), "[]") },
	base64.StdEncoding.EncodeToString,
	base64.URLEncoding.EncodeToString,
}

// secretIndex maps encoded fragments of random byte strings to their class.
type secretIndex map[[fragmentSize]byte]string

// addSecret indexes enough of each value that any 50 consecutive random bytes of it are found.
func (s secretIndex) addSecret(class string, values ...[]byte) {
	const stride, base64AlignmentCount = 32, 3
	for _, value := range values {
		for ; len(value) >= stride; value = value[stride:] {
			// Other data contains padding and arrays of bits too.
			if bytes.Count(value[:fragmentSize], []byte{0})+bytes.Count(value[:fragmentSize], []byte{1}) > 3 {
				continue
			}
			for alignment := range base64AlignmentCount {
				for _, encode := range encoders {
					s[[fragmentSize]byte([]byte(encode(value[alignment:][:fragmentSize])))] = class
				}
			}
		}
	}
}

// findSecrets returns the sorted classes that occur in data.
func (s secretIndex) findSecrets(data []byte) []string {
	isFound := map[string]bool{}
	for ; len(data) >= fragmentSize; data = data[1:] {
		if class, ok := s[[fragmentSize]byte(data)]; ok {
			isFound[class] = true
		}
	}
	return slices.Sorted(maps.Keys(isFound))
}

// writeLog is every byte that was ever written to a file, even if later overwritten.
type writeLog struct {
	mutex sync.Mutex
	data  []byte
}

type recordingDirectory struct {
	vfs.FS
	log *writeLog
}

type recordingFile struct {
	vfs.File
	log *writeLog
}

func (d recordingDirectory) Open(name string) (vfs.File, error) {
	file, err := d.FS.Open(name)
	return recordingFile{file, d.log}, err
}

func (d recordingDirectory) OpenOrCreate(name string) (vfs.File, error) {
	file, err := d.FS.OpenOrCreate(name)
	return recordingFile{file, d.log}, err
}

func (d recordingDirectory) Sub(name string) (vfs.FS, error) {
	directory, err := d.FS.Sub(name)
	return recordingDirectory{directory, d.log}, err
}

func (f recordingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.log.mutex.Lock()
	f.log.data = append(f.log.data, data...)
	f.log.mutex.Unlock()
	return f.File.WriteAt(data, offset)
}

// readTelemetry returns the debug logs, metrics and status pages of all servers.
func (c *coalition) readTelemetry() (telemetry []byte) {
	for _, server := range c.Servers {
		handler := admin.NewEndpoint(server.Server, server.Options).Handler
		for _, path := range []string{"/metrics", "/v1/status"} {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://127.0.0.1"+path, nil))
			telemetry = append(telemetry, response.Body.Bytes()...)
		}
		telemetry = append(telemetry, server.Log.Bytes()...)
	}
	for _, expected := range []string{`"level":"DEBUG"`, "round is void", "invalid_message", "meridian_shares_total"} {
		if !bytes.Contains(telemetry, []byte(expected)) {
			c.t.Errorf("the servers' telemetry lacks %q", expected)
		}
	}
	return telemetry
}

func TestServersRetainNoShareOrUnsavedAttempt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	disks := new(writeLog)
	c := &coalition{role: twoGroups, t: t, Cluster: lockstep.Start(t, lockstep.Options{
		MemberCount:         3,
		WrapServerDirectory: func(directory vfs.FS) vfs.FS { return recordingDirectory{directory, disks} },
	})}
	d, submissions, secrets := recordDisclosures(c), c.RecordSubmissions(), secretIndex{}
	c.FilterSent(func(frame *lockstep.Frame) {
		if step := frame.SessionStep; step != nil && getSum(frame) == nil {
			secrets.addSecret("session step", step.Message.Body)
		} else if frame.CountSum != nil {
			secrets.addSecret("count sum", must.Get(frame.CountSum.Sum.MarshalBinary()))
		}
	})
	secrets.addSecret("saved payload", c.SubmitEntry(1).Payload)
	c.RunRounds(1)
	secrets.addSecret("decided ciphertext", d.decodeCandidate(c.GetRound()).Ciphertexts...)

	// The target's entry is in a corrupted sum, then in a candidate that is never
	// proposed, and then in shares that are rejected.
	secrets.addSecret("unsaved payload", c.SubmitEntry(c.target).Payload)
	unsavedCiphertexts := d.readAndCorruptRound()
	c.RunRounds(1)
	unproposedRound := c.GetRound() + 1
	c.dropSent(func(frame *lockstep.Frame) bool {
		return frame.Endorsement != nil && frame.Endorsement.Round == unproposedRound
	})
	c.RunRounds(1)
	unsavedCiphertexts = append(unsavedCiphertexts, d.decodeCandidate(unproposedRound).Ciphertexts...)
	omitTarget(c)
	c.RunRounds(5)
	if c.stopDeviating(); len(unsavedCiphertexts) != 2*attemptCount {
		t.Fatalf("the servers decoded %d unsaved ciphertexts, expected %d", len(unsavedCiphertexts), 2*attemptCount)
	}
	secrets.addSecret("unsaved ciphertext", unsavedCiphertexts...)
	for _, parts := range submissions {
		secrets.addSecret("share", slices.Concat(parts.Early[:], parts.Late[:])...)
	}
	secrets.addSecret("group sum", d.sums[unproposedRound]...)

	if found, expected := secrets.findSecrets(disks.data), []string{"decided ciphertext", "saved payload"}; !slices.Equal(found, expected) {
		t.Errorf("the servers wrote %q to disk, expected %q", found, expected)
	}
	telemetry := c.readTelemetry()
	if found := secrets.findSecrets(telemetry); len(found) > 0 {
		t.Errorf("the servers' logs and metrics contain %q", found)
	}
	t.Logf("searched %d bytes of disk writes and %d bytes of telemetry for %d fragments", len(disks.data), len(telemetry), len(secrets))

	server, share := c.Servers[honestAggregator], submissions[lockstep.SubmissionID{Round: unproposedRound}].Early[honestGroup]
	for index, encode := range encoders[1:] {
		server.Log.Reset()
		server.Options.Logger.Debug("planted record", "value", encode(share[1001:1051]))
		if found := secrets.findSecrets(server.Log.Bytes()); !slices.Equal(found, []string{"share"}) {
			t.Errorf("the search for a planted share in encoding %d found %q", index+1, found)
		}
	}
}
