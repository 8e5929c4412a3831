# A restart showed which member had a backlog

## How it showed

An independent tester of privacy restarted four members with SIGTERM. The two with an outbox of 600 MB took 3 to 12 s to exit, and were
silent for that many more rounds than the idle ones.

## Cause

The connections closed first, and the process then waited for all private work. Closing the outbox rewrote its whole log if that was due,
as it is after every start. A rewrite, a replay or an index step in progress delayed the exit in the same way.

## Fix

- The process exits 2 s after the request to stop, whatever it holds. Private work that has not ended after 1.5 s is suspended at the gate,
  and the next start recovers as from a crash. Making each step interruptible was rejected: a small dependence would remain, and every
  new step could bring the leak back.
- An error from closing files is logged and no longer sets the exit code, on which a supervisor may base a restart.
- Closing the outbox appends its progress without a rewrite, unless a failed write has made the log read-only.
- A process cannot exit during a sync, so a rewrite syncs after every 4 MiB.

On the start path, traffic and `/readyz` already preceded all private work. `/v1/status` waited for the outbox also for the metrics
token, which could thus measure its size. It no longer does.

## Test

`TestStopTakesTheSameTimeForAnyPrivateWork` checks the timing on a simulated clock, and the restarts in `test/member` check that the program
does not exit earlier. `TestCloseStoresProgressWithoutRewritingTheLog`, `TestRewriteSyncsInBoundedSteps` and
`TestMetricsTokenDoesNotWaitForTheOutbox` failed before. In four runs of the tester's experiment on a loaded machine, busy members then
exited after 2.01 to 2.18 s, and idle ones after 2.00 to 2.20 s.

## Cost

Every stop takes 2 s, so a restart misses two more rounds of 1 s. A disk on which one sync takes over 0.5 s can still delay the exit.
