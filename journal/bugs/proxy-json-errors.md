# A proxy's JSON 404 or 503 counted as the node's refusal

**Found by** an independent tester, as a lead. The Go client returned `*Error`, although a submission may have been accepted, or the record may exist.

**Cause.** Any JSON body with `error` passed for an answer of the node.

**Fix.** These two statuses also need the header `Cross-Origin-Resource-Policy`, which every release sets.

**Test.** `TestOnlyTheNodesRefusalIsAnError`.

**Cost.** Behind a proxy that removes the header, the node's own 404 and 503 have an unknown outcome. A proxy that adds it to its own errors is still mistaken for the node.
