# A replica could erase a retired key before its change was durable

**Found by** an independent tester of the core, by reading. It was not shown on real processes.

**Symptom.** After a power loss, a replica could start under the old configuration without the key that this names.

**Cause.** A replica syncs its blocks with its next vote or when it is idle. The erasure followed the tip in memory.

**Fix.** The ledger is synced before keys are erased, and they are kept if that fails. It costs one fsync per configuration change.

**Test.** `TestRetiredKeyIsKeptUntilItsChangeIsDurable`.
