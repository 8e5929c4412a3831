# Structure review

A language model that had written none of the code read it as a newcomer, following one entry from the API to a certified
block. It is not a human or external review.

## Defects

**Ledger values decoded from CBOR maps.** The CBOR library calls `UnmarshalBinary` only for a byte string, and fills the
struct's fields from a map. A peer could so pass a block, change or checkpoint that had skipped every limit of its decoder.
Encoding such a value panics. No path from a peer to that panic was found: a change with a 1,000-byte name did not stop a server.

| Option | Result |
| --- | --- |
| Encode every decoded message again and compare | Not built: a second copy of every table, on the critical path and outside erasure |
| Hide each field from the library with a tag | Not built: a new field would reopen the gap |
| `UnmarshalCBOR` on the three types | Chosen. Package `ledger` now depends on the CBOR library |

**No pacing after a lost ledger copy.** The manual excused this, but a kept outbox has a scan cursor. After 60 missed blocks, a
backlog of 80 entries left within 15 rounds; it is now paced. The first regression test still failed with the fix, because a member
that has never written saves no cursor. That case and the empty disk [remain](count-leak.md).

**The manual.** Only the consensus page told operators to delete the consensus state after restoring a snapshot. The protocol
page gave 5 ms for a lead time of 15 ms.

## Structure

| Finding | Action |
| --- | --- |
| The entry's path named files that did not hold the steps, and omitted `routeMessage`, which links them | It names functions. The aggregator's sums have their own file |
| Over 20 copies of error assertions, 7 golden-file comparisons, 3 overlay builders, 3 heap measurements | `internal/testutil` and `internal/must` |
| A per-key connection limit of 16 in the listener, behind the server's limit of 3 | The server's stays, since the simulator runs it. The test moved with it |
| No vectors or fuzz targets for frames and the replica's state | Added. A real server and member get the fuzzed frames, and tests check that the seeds reach the chain |
| Nothing kept test code out of the executable | A test lists its dependencies. None was linked |

`deadcode -test` reports only `test/faults/inject`, which an overlay calls. Six functions are unreachable from the executable:
three are public library API, and tests use the other three.

## Left as it is

- The AVX2 and AVX-512 kernels have the same shape and different vector types.
- The pacing tests and the leak check each compute an AUC, of unweighted and of weighted samples.
- Frame decoders accept any nonzero byte as a true flag, nonzero padding, and CBOR that is not in its shortest form. Hashes
  and signatures cover canonical binary encodings or the received bytes.

## The changes from 4400126 to d28158b

A language model reviewed them. The only added repetition is the unrolled rounds of the two kernels, and every added function has a caller.
`internal/member/links.go` had gained a second job, the triggers of catch-up, which are now in `catchup.go`. A probe's buffers were erased although they
were already zeros. The simulator and the adversary tests each compute the consensus hashes themselves, on purpose.

## After the performance work, at f98893d

Another language model followed the entry's path again. It read the worker, aggregator, protocol, table, envelope, config, devnet and bench
packages and the two public ones without their tests, and of the others mainly the files on that path. Searches covered the whole tree.
No change affects the protocol or a format.

| Finding | Action |
| --- | --- |
| The entry's path skipped the calls between components, explained message routing only afterwards, and put the early batch frame after certification | It lists the functions in call order, and marks the terms that it introduces |
| `worker/round.go` held two steps with the aggregator's between them, `fanout.go` also selected outcomes, and the package comment omitted the batch frame and the pacer | `close.go`, `outcome.go`, and a comment that lists the steps |
| In the worker, "batch" meant both a candidate's entries and 16 shares | The shares are a chunk |
| The aggregator's steps shared a file with its diagnostics, frame kinds with round deadlines, and the configuration with servers, roster and round arithmetic | One file each |
| Second copies of the payload limit, the replica and worker limits, the loopback test, the required flag and the assertion of an error's text | One of each |
| `Process.Restart` had only its own test as a caller, and three exported functions none outside their package | Removed, and unexported |
| The executable contains `bench --fault`, although the manual said that it has no fault injection | It only signals the benchmark's child processes, and no node can reach it. The manual says so |
| The manual said that the logic starts no goroutine, and that every JSON parser refuses repeated fields. A comment called `submission_deadline` the latest close | Corrected: the logic has fork-join parallelism, key files accept repeated fields, and a worker can close later |
| The format page omitted the Ed25519 edge cases and three validity rules. The benchmark page omitted that its members are not shaped | Added |

A type-checked listing of identifiers without a use, read or write in production code found what `deadcode` cannot: unused fields and options.
These remain:

- All three callers of `record.Format.Scan` discard its `ScanResult`. The damage tests use it to check which bytes were skipped.
- Only the simulator and tests call `member.Open` and `transport.Listener.Address`.
- `ledger.ParseGenesis` and `client.WaitUntilSaved` are library API.

Tried and reverted: `devnet.SleepUntil` in the benchmark's load generator, where cancellation is not an error and the linter objected;
and a test that keeps `bench`, `devnet` and `leakcheck` out of the nodes' imports. A planted import showed that it cannot fail: all three
import `daemon`, so the compiler refuses the cycle.
`sendVerdicts` and `HandleVerdict` stay in their files, which the simulator's planted bugs name.
