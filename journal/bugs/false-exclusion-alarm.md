# The alarm `exclusion` can name an honest group

**Found by** our tests of [dishonest members](../dishonest-members.md). **The bug is open.**

**Symptom.** Over 5% of the members send shares to two groups only, and the alarm names the third.

**Why no fix is possible.** In a second history the members are honest, and the third group discards their shares. All groups publish the same lists in both.
Signed receipts do not help: the dishonest group gives none, and the dishonest members claim that they got none. Forwarding an encrypted share through another group only
moves the question to that group, and would be relay routing. Without the alarm, a group could exclude members unnoticed.

**Test.** `TestKnownIssuePartialSubmissionsBlameAnHonestGroup`.
