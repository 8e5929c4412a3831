# Capacity forecasts, and diagnoses that name a server

## Problem

No metric gave link use or capacity, and no alert fired before blocks stopped. With 12 running members and links capped at 60% of
their need (`make test-network SCENARIOS=slow-links-12`), nine replicas logged 39 times that absent members should be revoked, 49
`exclusion` alarms, and 558 void rounds. No record named a link or a server.

## Processor use

| Option | Result |
| --- | --- |
| The process's own time | Not built: it omits the half that tunnels and interrupts took in [the measured deployments](../docs/performance.md) |
| The machine's idle time, limited by the process's cores | Kept, but a quota leaves the machine idle |
| That, plus the delays of a 20 ms timer | Kept. Servers stopped by signals at 0.04 cores reported 31 to 66% of stalled time |

Work of a lower priority counts as idle time. The forecast scales the measured use only from a need of a quarter of a core. Below
that, fixed work dominates, and the forecast adds a reference cost instead: the measured 434 µs of a submission, doubled for the kernel.

## Link or processors

The first rule blamed the processors from 70% use, and otherwise the link. Under a quota (`slow-processors-12`), 25 of its 64 log records
wrongly blamed the link: work comes in bursts, so a server can be stopped for a third of the time and still idle for most of it. Counting
stalls and the stride, and remembering both for 8 rounds, gave 0 of 34. A limit of 10% of stalled time then blamed the processors
in 9 of 55 records about capped links, on a machine with a load average above 100, so the limit is 20%.

Heartbeats carry each server's load, so that all three operators get the same diagnosis and a change's review can name any
server. No decision of the protocol reads it: a false report can only mislead an operator.

## Failover or exclusion

A crashed replica's members miss a round or two, which other groups reported as `exclusion`. Suppressing that alarm would let a group
exclude members unseen by feigning crashes. The alarm is therefore only renamed to `failover`, with the same counts and the
server's name, and only for 5 audits. A server that keeps answering heartbeats until the round expires still gives `exclusion`.
Replicas have no heartbeats from other groups' stand-alone workers, so a newly missing list of one always counts as a failover.

## A returning replica

A replica is ready once it reaches a quorum, but its dead connection to the aggregator can last 2 s longer. Its peers then saw two
candidates without it, and demoted a healthy aggregator. An omission now counts only from 3 s after the worker's return.

Applying that delay to a server's first start too was a mistake. In the adversary tests, which begin at once, it lengthened five of a
dishonest aggregator's exclusions by one or two rounds, although all stayed within their limit. Limited to returns, it lengthens none.
