# A member ran without an API when its private process could not start

An independent tester of [the split into two processes](private-process.md) found these. All but the last row were regressions.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of two members with one `api_address`, neither exited | The public process only tried the address, and its child failed each second | The public process binds it and never polls it. Each child inherits the socket |
| A token on a pipe or `/dev/fd/3` failed, and a key on `/dev/stdin` hung silently | The child read them again, and its descriptors 0, 3 and 4 were other files | Descriptors keep their numbers. An unchanged secret is not read again, and neither is a key on a pipe |
| Under `flock DATA_DIR` the child hung silently | It waited for the same kind of lock | The public process takes a record lock, which its children inherit. A wait of 2 s is logged |
| `ulimit -f 200000` refused the start | The limit applies to shared memory | That memory consists of as many files as the limit requires |
| With a refused token file, no replacement of the child started | Only its predecessor knew the token in effect | The tokens and the certificate in effect are in shared memory. Passing those of the start would have revived a revoked token |

After a kill, the old child can still hold the address. The new public process starts its traffic at once, binds in the background after that child's exit, and ends if that fails.

**Tests.** `test/operations/member_start_linux_test.go` has each row, and `TestSuccessorKeepsTheLatestValidCertificate` covers TLS.
The fixtures of the process tests now fail on each exit of a private process that they have not caused, which the split had hidden.

**Cost.** While a child is replaced, connections wait instead of being refused. A child that cannot start for another reason is still retried, with an error in the log each second.
