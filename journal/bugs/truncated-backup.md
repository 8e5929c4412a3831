# A backup that had lost its last blocks was restored without an error

**Found by** an independent tester of the operator's tools. With the last `.blocks` file cut or deleted, `store check` exited with 2, but `restore`, `backup` and
`import` exited with 0, and their copies passed `check`.

**Cause.** The commands checked only the copy. Its `HEIGHT.synced` marker, the only evidence of a lost tail, was written from the surviving tip.

**Fix.** The copy keeps the source's marker, and the manifest lists it. The same mistake had more cases, which now give exit code 2: a damaged consensus state, a
damaged segment that `--base` would have linked, and any damage in the source of `import`. `import` also refuses a shorter source of another branch. `check`
itself read neither the outbox's finished requests nor a first-release inbox, and now does. A missing 64 MiB part is reported as damage, so `--allow-damage` works for it.

**Tests.** `TestNoCommandSucceedsWhereCheckFails`, `TestImportRefusesAShorterBranch`, `TestIncrementalBackup`, `TestCheckFindsADamagedHistory`,
`TestCheckFindsDamageInAVersion1Inbox`.

**Cost.** `import` verifies the whole source. `backup --base` reads each shared segment in the source as well as in the base. `check` reads the outbox's history.
