# Joint decoys and the aggregators' session

## Problem

A table must get exactly K - n valid cells at uniform slots, where no group knows n, a decoy's bytes or its slot. [Protocol 4](protocol-4.md) gives the reason.

## Cells

A hash cannot be computed on shares cheaply, so a cell's checksum becomes an inner product of its own 71 field elements. That is one multiplication's worth of
messages, and 36 MACs. The odd element is multiplied by a square, since equal offsets cancel in a plain product. The cell shrinks from 1,280 to 1,152 bytes. The cell
count was a power of two [at first](jamming.md#the-cell-count-after-joint-decoys). Measured over 16,000 attempts each:

| Table | Loss | With the garbage of four members in random slots |
| --- | ---: | ---: |
| K = 160, 3 x 128, W = 8 | 0.013% | 2.8% |
| K = 640 and 576, 3 x 512, W = 32 | 0.013% | 2.9% |

The decoder is today's, moved to `crypto/peeling`. It now identifies values by all their bytes, because a member can make algebraic tags collide.

## Multiplications

An undetected error in a decoy destroys it only if its bundle is selected, which would show a bit of K - n. All products are therefore verified before use, with a MAC
on each left operand. The MACs are checked in a message round of their own, before the products. The prototype opened both residuals together, and returned an
empty result after a failure. Here a failure leaves no object that could add decoys.

A group sends hashes of the residuals' components, and those hashes cover the challenge and the MAC key, so no further message confirms them. Weights come
from a keystream, not from powers of the challenge, which makes the sums plain inner products.

## When to compute the table

The design had each aggregator precompute two tables per bundle, and add one of each after the circuit. With the GFNI kernel of the late words, computing the one
selected table takes about as long as reading the precomputed ones.

| Per aggregator, one core | Precomputed tables (prototype, Xeon) | After the circuit (chosen; busy EPYC, three runs) |
| --- | --- | --- |
| K = 160, 3 x 128: ahead; critical path | 10 ms; 0.4 ms | 1.6 to 2.6 ms; 0.5 to 0.9 ms |
| K = 640, 3 x 512: ahead; critical path | 100 ms; 2.6 ms | 8 to 15 ms; 3.8 to 8.8 ms, or a third of that on three cores |
| Memory of a prepared session | 8 and 40 MB | 0.5 and 2 MB (calculated) |
| Bytes sent | 264 and 1,792 KB | 218 and 1,178 KB |

Memory decided it: an aggregator keeps a session for each round ahead and each possible committee. Without GFNI the step is about three times slower, and without
vectors seven times. The prototype also carried three key records per decoy, so its bytes are not comparable.

That kernel moved from `dpf` to `crypto/bitmatrix`, with any row size that is a multiple of 128. Tiles of 64 bytes and vector transposes were expected to halve the time
of the late words. From cold memory they gained nothing: 8.2 to 8.9 us per share against 7.8 to 8.6.

## The session

`protocol/combine` includes the commitments and the sums, which today are in the server. A padded sum can then leave only through the one state machine that has verified
the decoys, seen no overflow and retired the key. Workers no longer wait for a selection, which removes one round trip from the critical path.

| One group, one core, three runs | Ahead of the round | From its inputs to the sorted attempts |
| --- | --- | --- |
| K = 160 | 2.2 to 3.3 ms | 2.2 to 3.8 ms |
| K = 640 | 13 to 16 ms | 14 to 15 ms |

The preparation takes 10 one-way delays at 128 cells, and 11 above: the hello, 3 or 4 layers, 5 steps of verification, and the garbled circuit. The last could run in parallel,
but no label should leave before the verification has passed.

## Cost of the whole session

With `GOEXPERIMENT=simd go test -bench . -cpu 1 ./internal/protocol/combine` on a shared AMD EPYC machine, for one aggregator:

| K | Ahead of the round | After the audit | Bytes sent for the decoys |
| ---: | ---: | ---: | ---: |
| 160 | 2.9 ms | 2.7 ms | 295 KB |
| 640 | 11 ms | 12 ms | 1,178 KB |
