# A standby with the previous key file reported no omission

**Found by** an independent tester. The first node rotated its key file and sent three records. The running standby took over, and listed none of them and no omission.

**Cause.** A lost secret counted only for the blocks before the start of the process, and for repetitions only in the gap of the marker.

**Fix.** It counts for every absence after the marker. Repetitions are refused up to the last absence in which workers reported another node.

**Test.** `TestStandbyWithThePreviousKeyFileReportsItsAbsences`.

**Cost.** A node with an outdated key file also reports `missing_key` for an absence in which nobody wrote.
