# A cut disclosure was saved as a whole one

**Found by** an independent tester of the clients. Behind nginx with HTTP/1.0 to the node, `disclose -o` exited with 0 and kept 1.2 of 7.3 MB when the node died.

**Cause.** A streamed response has no length, and such a proxy takes the closed connection for its end. The clients trusted HTTP to show a cut.

**Fix.** Every response is one JSON value, so the Go client and the console require that the value ends. The command then exits with 3 and leaves no file.

**Tests.** `TestEveryPrefixOfADownloadIsAnError`, `TestCutDisclosureLeavesNoFile`, `TestConsole/repaired_list`.

**Cost.** The clients parse each response once more. The console can save only a disclosure that fits in one browser string.
