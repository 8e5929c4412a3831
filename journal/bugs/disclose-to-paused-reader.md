# `disclose` failed if its reader paused

**Symptom.** When the reader of its output paused for 40 s, `disclose` wrote a truncated file and blamed the node.

**Cause.** It copied one long response to standard output, and the node drops a client that does not read for 30 s, or sooner if others wait.
`export` was not affected, since it reads pages.

**Fix.** The response goes to a temporary file without a name, and from there to standard output. A failure now writes nothing. A longer timeout at
the node was rejected: a stalled stream holds buffers, and a busy node must still drop it.

**Test.** `TestDisclosureSurvivesAReaderThatPausesUntilTheNodeDisconnects`.
