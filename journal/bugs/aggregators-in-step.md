# Aggregators that never reached each other

**Found by** an independent tester of the core, on real processes.

**Symptom.** With the three links between replicas of equal index in two groups cut, no block came for 120 s. All nine replicas were ready.

**Cause.** Both groups demoted their aggregators after the same rounds, so they always elected the same index.

**Fix.** A replica sees in the heartbeats whom a lower group has elected. If it cannot reach that replica for 500 ms, it stops trusting itself, and its group follows.
In a first version, demotions took precedence over this rule. With such cuts between all three groups, blocks then came only part of the time.

**Test.** `TestGroupsElectAggregatorsThatReachEachOther` in `internal/sim`.

**Cost.** An aggregator that alone has demoted itself is now replaced too.
