# A console test's click could miss its button

**Found by** `make test` on two cores.

**Symptom.** `TestConsole/repetition_after_a_browser_crash` clicked the post button just after a reload, and nothing happened.

**Cause.** The browser driver measures an element's position and then clicks there. The page's first refresh can move the element in between.
That cause is inferred: the failure was seen once, and two other tests already waited for the refresh for this reason.

**Fix.** `clickElement` discards a click that reaches another element, and repeats it. An element that stays covered still fails the test.

**Test.** `TestConsole`. **Cost.** None.
