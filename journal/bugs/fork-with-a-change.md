# A fork with a change went undetected

**Found by** an independent tester of the core, on real processes.

**Symptom.** The lost branch had a change of configuration. When its only witness returned, no server stopped, and the witness answered 404 for a record of the new branch.

**Cause.** A fork needed two headers of the same or adjacent heights, and the servers could not verify headers of the lost configuration. The member also took a
report below its own height as a confirmation.

**Fix.** A change and any later header of the replaced configuration now prove a fork. A member that gets a header with the wrong configuration for its height
sends that worker its own changes, four in each round. Such a worker confirms no read, nor does one that denies a block that the member had at the dial.

**Tests.** `TestChangeOnALostBranchProvesAFork` and `TestGroupsThatDenyAStoredBlockConfirmNoRead`.

**Limit.** If both branches have a change and the witness's is the shorter, it looks like a member that is behind. It answers 503, and the servers continue.
