# The witness of a shorter branch stopped no server

**Found by** our review of [the fix for forks with a change](fork-with-a-change.md), and shown on real processes.

**Symptom.** Both branches had a change. The returning witness answered 503 for ever, and the servers continued without an alarm.

**Cause.** A member presented certificates only to servers that were behind it. It could not verify their later blocks, which named an unknown configuration.

**Fix.** After a block or checkpoint has failed to extend its tip, a member presents that tip and its changes, four at a time, with each submission until the tip advances.

**Test.** `TestWitnessOfTheShorterBranchStopsTheServers`.

**Cost.** A dishonest server can make a member send two more frames per connection and round until its next block. They depend only on the chain.
