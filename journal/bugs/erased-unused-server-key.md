# A change could put an erased server key in force

**Found by** the project's own review of [the same bug for group keys](erased-unused-key.md), and shown on real processes.

**Symptom.** After two runs of `key rotate`, the change to the newest key made the server erase the middle one. A change to that key, or back to the first, was accepted.
The server was then out from its next restart until a further change. In a group with another replica down, no such change can be saved.

**Cause.** Server keys, and all files of a stand-alone worker, were erased by age. The review of a change refused only the return of group and operator keys.

**Fix.** Every key is erased exactly if the ledger has replaced it. Replicas and workers take that history from the fork monitor, which has it also after a checkpoint.
The review refuses a change that gives a server one of its earlier keys.

**Tests.** `TestServerKeyIsErasedOnlyIfItCannotReturn`, and `TestServerChanges` for a worker's process.

**Cost.** A server key that was never in force stays in its file, and undoing a server's rotation needs a new key.
