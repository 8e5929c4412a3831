# `change show` omitted a new order of replicas

**Found by** an independent tester of the operator's tools. An edited change moved a group's aggregator to another replica, and its review looked like a plain admission.

**Cause.** The review compared sets of identities.

**Fix.** It also lists each list of groups, replicas or workers whose order is not the old one followed by the additions.

**Test.** `TestEffectListsAnotherOrderOfReplicas`. **Cost.** None.
