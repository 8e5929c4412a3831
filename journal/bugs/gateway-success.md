# A gateway's own 200 counted as the node's answer

**Found by** an independent tester of the fixes. Against a mock that answers everything with 200 and a JSON object, `cancel`, `status`, `export` and `disclose` exited with 0.

**Cause.** Only a 404 or 503 needed the header `Cross-Origin-Resource-Policy`, which every release sets.

**Fix.** So does every successful response.

**Test.** Two cases of `TestOnlyTheNodesRefusalIsAnError`.

**Cost.** The Go client and the commands do not work through a proxy that removes the header, and a mock of the node must set it. A gateway that adds it to its own answers is still mistaken for the node.
