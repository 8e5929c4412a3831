# A frozen public process looked healthy

**How it showed.** An independent tester stopped only a member's public process. After 15 s, `/healthz` was 200, and `/v1/health` listed all groups as connected and no alarm. Reads got 503, correctly.

**Cause.** The private process reported the links of the latest snapshot, whatever its age.

**Fix.** Once the send loop is 5 s overdue, the health has the alarm `stalled`, no connection and `is_writable: false`, and `/healthz` is 503.

**Test.** `TestFrozenPublicProcessFailsTheLivenessProbe`. The fix has no cost.
