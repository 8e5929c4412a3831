# No alert fired for a member's full disk

**Found by** an independent tester of the operator's tools, with a real Prometheus. For 270 s a member stored no block, and `MeridianMemberStalled` stayed silent.

**Cause.** The rule read the height of verified blocks, which a member with a failing disk keeps in memory.

**Fix.** The member also exports `meridian_member_stored_height`, which `/v1/status` already gave to the metrics token, and the rule reads both.

**Test.** `TestPrometheusRules`, case "a member verifies blocks but stores none". **Cost.** Operators must install the new rules.
