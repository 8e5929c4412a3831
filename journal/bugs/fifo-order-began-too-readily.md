# FIFO order began too readily

**Found by** an independent tester of the [fix for starved entries](starved-backlog.md).

**Symptoms.** With 130 jammers and the third release's table, the model saved 13 to 16 entries a second instead of 17 to 20. The tests had moved to the
larger default table, which hid it. On real processes, new records of an idle member waited up to 85 s after two freezes of 120 s and 35 s.

**Causes.** A jammed table can be a bad round and still save a third of its attempts. FIFO order gives the next round the same slots, which by then hold
fewer entries. And the second of two long outages exceeded the threshold alone.

**Fix.** Damaged tables with entries do not count towards FIFO order, and one outage counts for at most 16 of the 30 rounds. We first tried to keep FIFO order
and give a round its own arrivals after a damaged table. That saved 15 to 18 entries a second, so we dropped it.

**Tests.** `TestServiceUnderJamming` and `TestTwoLongOutagesDelayNoNewEntry`. The service and anonymity tests now run on both tables with the same limits.

**Cost.** While such jamming lasts, old entries can starve as in the releases. FIFO order that other outages have begun still lowers the goodput under jamming.

**Still open** (`TestKnownIssueOldEntriesStarveWithoutFIFOOrder`): that case, and a process that restarts before it has counted 30 rounds. The stored debts
do not tell one long outage from many, so the second needs a new outbox format. We have not attempted it.
