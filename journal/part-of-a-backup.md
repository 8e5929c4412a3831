# A part of a backup passed for a release's complete copy

**Found by** the project's own review of [two](backup-without-segments.md) [earlier](check-of-a-restored-directory.md) fixes.

**Symptom.** The `store` commands exited with 0 for an interrupted transfer that had the files of a backup without blocks, with an unused outbox or of a
first-release replica, or those of a directory that a release had restored.

**Cause.** The files cannot tell such a part from the complete copy, and the commands assumed the better case.

**Fix.** They report it as an incomplete copy, unless the operator passes `--assume-complete`. `restore` and `import` write `restored-v1`, which no backup has,
so their result needs no confirmation. The owner markers of `outbox/` and `inbox/` also show that a backup needs `sent/`.

**Test.** `TestPartThatEqualsACompleteCopyOfAReleaseNeedsConfirmation`. Of 450 random cuts of 18 backups, by the three releases and by this version, `check` accepted 17 that lacked
data before, and none now. All 18 restore when complete, two of them with the flag.

**Cost.** The flag is needed for a first-release replica's backup, a second-release backup with an unused outbox, and any release's backup without blocks.
