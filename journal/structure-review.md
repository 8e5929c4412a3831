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
