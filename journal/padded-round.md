# The padded round in workers and aggregators

## Problem

Padding adds four message delays between groups and two exchanges with the workers. Each new secret has a way of being used twice.

## One session per committee

The seeds and the garbled circuit do not depend on the accepted set, so aggregators exchange them a quarter of a round ahead. An election can
change the committee after that. Restarting one session fails when an election flaps back, because a peer still holds the old contributions.
An aggregator therefore keeps one session per committee, at most 25 a round, and only that of the final committee gets an input.

## A failover no longer voids the round

A worker used to sign its list for one aggregator. If that one had died, the round was void and its entries waited two more rounds. Now the worker
signs the list again for the successor and obeys the first verdict, and aggregators follow elections until they hold all three bundles. Nothing
secret has left a worker by then. We first made only the latest list valid, but a flapping election then voids the round.

With 3 x 5 replicas and 6,000 members, replica 0 of every group was cut off at peak: no round was void, and one block had 4,800 participants.

## The lag of admission

With a longer stride, a block needs longer to reach the members. Our first rule scaled a block's lag by its own stride, but then a member cannot
know the lag of a block that it lacks. The second used the previous block's stride. A property test showed that a later block could then come
into force before an earlier one, so a block's first round is now also above its predecessor's.

The design had the start-up barrier assume the largest stride, which would be 12 rounds after every restart. Instead the attempt window always
reaches the next multiple of 4. That costs one more round in a quarter of the restarts.

## Summaries without entry IDs

Three lists of 160 IDs were 15 KB of a member's download, and download is the bottleneck. Summaries now hold only the header and certificate,
and the member's chain only whole blocks. A round is 143 KB instead of the design's 155 KB. Filler payloads for void rounds and the release grid
are gone too: the first hid nothing secret, and the second hid a processing time that no longer depends on the real count.

## Table geometry

Attempts lost, by simulated peeling, with 128 attempts and then some garbage writes:

| Table | Cells | None | 20 | 40 | 60 | Early part |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 2 x 181 | 362 | 0.70% | | | | 22.6 KB |
| 2 x 256, the design's | 512 | 0.26% | 2.1% | 6.0% | 10.9% | 27.5 KB |
| 3 x 112 | 336 | 0.013% | 1.0% | 9.2% | 24.8% | 32.1 KB |
| **3 x 128** | 384 | 0.006% | 0.6% | 4.8% | 15.0% | 33.7 KB |
| 3 x 144 | 432 | under 0.005% | 0.4% | 2.9% | 9.6% | 35.3 KB |

A retry costs a round, so 0.26% uses a quarter of what p99 allows. We first chose 3 x 112 from the column without garbage, and the jamming test
then failed. 3 x 128 needs a quarter less AES work than 2 x 256 and loses less up to about 45 jammers. It costs 14% more upload.

## Not done

Precomputing the count proof in the early part would save a real member 0.4 ms inside a 15 ms lead, and its nonces would stop depending on the count.
