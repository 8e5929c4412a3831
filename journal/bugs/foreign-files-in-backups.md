# A stray file blocked a restore, and a linked index a backup

**Found by** an independent tester of file handling. A `.DS_Store` in the backup of an unused outbox was reported as a missing log. A symbolic link in place of
`inbox/index` failed the backup.

**Cause.** Every name in a private directory counted as the node's data, and `List` took a link to a directory for a file.

**Fix.** Only the files of [the list of contents](pruned-index-backup.md) count, also in the manifests of earlier backups. `List` follows links, as `Sub` does.

**Tests.** `TestForeignAndTemporaryFilesAreIgnored`, `TestListOmitsLinkedSubdirectory`.

**Cost.** A file that an operator keeps inside a private directory is no longer copied.
