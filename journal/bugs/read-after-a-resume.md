# A resumed virtual machine answered from its old tip

**Found by** our review of [freshness](../caught-up.md), and shown on a simulated clock.

**Symptom.** For up to 2.4 s after a machine resumed with both clocks unchanged, a read denied blocks that other members had. So it did after a backward
[step of ledger time](read-after-a-time-step.md) that the member had not noticed.

**Cause.** A read skipped its wait if the member's clock, added to the time in an earlier report, said that the next round had not begun.

**Fix.** A read passes only on the reports of two groups about a submission that left after it. No difference of local clock readings decides that, so the detection
of steps is deleted. Asking the servers for each read would be faster, but would show API use.

**Tests.** `TestReadSeesBlocksThatNoClockIndicates`, and `TestReadWaitsOnlyForTheBlockOfTheNextSubmission` for the wait.

**Cost.** Each answer that claims absence or completeness waits for the next submission and its block: by calculation half a round plus `release_offset` on average.
Most did not wait before. Such reads share their wait if they are concurrent, and get one answer a round if they are sequential. Saved records, full ascending pages and
`stale=true` do not wait.

**Limit.** `is_caught_up`, `/readyz` and pending states tolerate a lag of a few rounds. After such a resume they still notice a longer one only at the next submission.

The planted bug "member takes a report for current" was no longer detected with rounds of one second, where the new wait covers it. Its scenario now also runs with rounds of 250 ms.
