package daemon

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestReplacedFileAppliesDuringAConcurrentCheck(t *testing.T) {
	path := testutil.WriteTemporaryFile(t, "old")
	synctest.Test(t, func(t *testing.T) {
		var loadDuration time.Duration
		files := watchFiles(func(string, func(string) bool) (string, error) {
			time.Sleep(loadDuration)
			return testutil.ReadFile(t, path), nil
		}, path)
		must.Get(files.getValue())
		startSlowCheck := func(content string, duration time.Duration) {
			loadDuration = duration
			must.Succeed(os.WriteFile(path, []byte(content), 0o600))
			go func() { must.Get(files.getValue()) }()
			synctest.Wait()
		}
		startSlowCheck("replaced", maxCheckDuration/2)
		testutil.RequireEqual(t, "value", must.Get(files.getValue()), "replaced")

		startSlowCheck("replaced on a disk that hangs", time.Hour)
		startTime := time.Now()
		for range 3 {
			value, err := files.getValue()
			testutil.RequireErrorContains(t, err, "takes longer")
			testutil.RequireEqual(t, "value", value, "replaced")
		}
		testutil.RequireEqual(t, "total wait", time.Since(startTime), maxCheckDuration)
		time.Sleep(time.Hour)
	})
}

func TestOverwriteThatKeepsSizeAndModificationTimeApplies(t *testing.T) {
	path := testutil.WriteTemporaryFile(t, "old")
	files := watchFiles(func(string, func(string) bool) (string, error) { return testutil.ReadFile(t, path), nil }, path)
	overwriteAndLoad := func(content string) string {
		must.Succeed(os.WriteFile(path, []byte(content), 0o600))
		must.Succeed(os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
		return must.Get(files.getValue())
	}
	overwriteAndLoad("old")
	// The file system's clock can have a resolution of one second.
	for attemptCount := 0; overwriteAndLoad("new") != "new"; attemptCount++ {
		if attemptCount == 200 {
			t.Fatal("the value is still old, expected new")
		}
		time.Sleep(10 * time.Millisecond)
	}
}
