# An interrupted backup or restore could not always be repeated

**Found by** an independent tester of the operator's tools. After a signal in the last phase, the same command failed with "destination is not empty", and SIGTERM
could leave `verified-v1` without a manifest.

**Cause.** The checked copy moved out of `incomplete/` entry by entry, and nothing told a repetition that the moved entries were its own. The manifest was
computed afterwards, and its error did not prevent the marker.

**Fix.** Manifest and marker are written in `incomplete/`, and the marker moves last. A list of the entries is synced before the first move. A repetition moves
exactly those back, so it never deletes a file that the operator has put there. A process can also die between its last change and its exit. The repetition
then succeeds if the destination is an unused, intact copy of the source as it is now. If a running node has moved on, it names the finished backup and
exits with 1: success would pass an old backup off as a new one.

**Tests.** `TestCopyIsRepeatableAfterEveryStepOfItsPublication`, `TestRepeatedCopyKeepsWhatItDidNotPublish`, `TestOlderBackupDoesNotPassForANewOne`.

**Cost.** A few more fsyncs per command.
