# The wire test began before a member had its first blocks

`TestWire` failed in one of two runs of the same product code. In the first trial, a member on datagrams answered a search with 503, "it is at height 0 of 12". The search client
treats that as an error and stopped, so the trial waited three minutes for a search. No packet check failed.

The test started a trial once every member was writable. A member is writable when its tip is current, which can be before it has fetched the blocks below the tip, and 503 is then the documented answer.
The test now also waits until no member is catching up. Its workloads, limits and analysis are unchanged.

We did not reproduce the failure, and do not know why that member lacked the first block for so long. The run had three cores and rounds of 675 ms.

A model that did not write the change found it as strict for the packets, with one cost: a stall of under three minutes at the start now passes. The search had waited 4.35 s. Its unproven explanation is that a request from
height 1 gets a checkpoint even on a short chain, so the tip skips ahead and block 1 waits for the backfiller.

That path existed. Only a member that does not know its admission needs the checkpoint, and it now asks for one. Any other gets the blocks on its first connection, which `TestEmptyDiskOnShortChainOpensNoGap`
checks. A member could also lose a block by [one overdue submission](../stalled-members.md). We cannot tell which of the two that run met. The [slow start of large rosters](slow-start.md) had another cause.
