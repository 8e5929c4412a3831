# API calls timed out while no private process could start

**Found** after the split into two processes, and listed as a known issue without a test. After a move of `data_dir` and the end of the private process, each
successor logged the cause and exited. Clients connected and got no answer. The third release, a single process, answered at once.

**Cause.** The public process [holds the listening socket](private-process-start.md) and never accepts, so the kernel queued connections for nobody.

**Fix.** There are two kinds of failure.

- A private process that runs, but cannot open the data directory, stays and retries each second. Meanwhile it answers every request with 503. Only a valid
  token gets the cause, which names a path.
- If it cannot be executed or dies, nobody can answer. The public process shuts the socket down after each exit, and listens again before the next start.
  That resets queued connections and refuses new ones. It clears `SO_REUSEADDR` meanwhile, so that no other program can take the address and the tokens.

We rejected answering from the public process, whose work would then follow the requests.

**Tests.** `TestAPIRefusesRequestsWhileThePrivateProcessCannotOpenItsDirectory`, which also requires the member in the blocks of that time, and
`TestConnectionsAreRefusedWhileThePrivateProcessCannotBeExecuted`. Both failed before.

**Cost.** In the second between two private processes, a connection is refused as in any restart. It used to wait.
