//go:build linux

package faults

import (
	"meridian.example/meridian/internal/testutil"
)

const (
	injectImport = "$0\n\"meridian.example/meridian/test/faults/inject\""
	syncCheck    = "$0\nif err := inject.CheckSync(); err != nil { return err }"
	// ejectionMarker precedes, in a server's log, the time of each change in the ejected servers that it reports.
	ejectionMarker = "fault test: ejections changed at"
)

// injectionEdits link package inject into the executable.
var injectionEdits = []testutil.Edit{
	testutil.ReplaceSource("internal/transport/host.go", "import (", injectImport),
	testutil.ReplaceSource("internal/transport/host.go", "tcp, err := dialer.DialContext(", "dialer.LocalAddr = inject.GetSourceAddress()\n$0"),
	testutil.ReplaceSource("internal/transport/host.go", "time.Now().Round(0)", "inject.GetWallTime()"),
	testutil.ReplaceSource("internal/storage/vfs/os.go", "import (", injectImport),
	testutil.ReplaceSource("internal/storage/vfs/os.go", "type osFile struct",
		"func (f osFile) WriteAt(data []byte, offset int64) (int, error) { return inject.WriteAt(f.File, data, offset) }\n$0"),
	testutil.ReplaceSource("internal/storage/vfs/os.go", "func syncDirectory(path string) error {", syncCheck),
	testutil.ReplaceSource("internal/storage/vfs/os_linux.go", "import (", injectImport),
	testutil.ReplaceSource("internal/storage/vfs/os_linux.go", "func (f osFile) syncData() error {", syncCheck+"\nif err := inject.CopySyncedFile(f.File); err != nil { return err }"),

	testutil.ReplaceSource("internal/server/worker/worker.go", "w.ejected = ejected\n", "if w.ejected != ejected { logEjectionChange() }\n$0"),
	testutil.AddSource("internal/server/worker/injected.go", `package worker; import ("fmt"; "os"; "time")
		func logEjectionChange() { fmt.Fprintln(os.Stderr, "`+ejectionMarker+`", time.Now().UnixNano()) }`),
}
