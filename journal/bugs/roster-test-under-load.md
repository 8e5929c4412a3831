# The roster test failed on a saturated machine

**Found by** a run of `TestRosterMoreThanDoublesInTwoChanges` at a load average above 200. Its log was not kept, and the failure did not repeat. We found two possible causes.

**Overload.** On two cores beside six busy loops, over half of the rounds around the activation were void. Two runs took 113 and 116 s instead of 15, and ended only after the load did.
The last wait has 120 s, and needs an entry that was queued while its member was pending. The hold rule releases that slowly while rounds are void, as it must.
The test now [scales its rounds](wire-on-two-cores.md) if fewer than two processors are available. Its assertions and timeouts are unchanged.

**A running member counted as not connected.** The aggregator listed a pending member only if all three groups named it in the latest round. One late audit list therefore
left members out of `--activate-connected`, or made `change sign` predict a pause. Like an active member, a pending one now counts as connected through four missed rounds.

**Test.** `TestPendingMemberStaysConnectedForFourMissedRounds`. **Cost.** A stopped pending member is listed for four more rounds.
