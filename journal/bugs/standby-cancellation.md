# A standby node cancelled saved records and sent cancelled ones

**Found by** an independent tester of the clients. A client repeated a request, with a truthful time, on a second node with the same key. That node
confirmed its cancellation although the first had saved it, and after taking over it sent records that the first had cancelled.

**Cause.** A stated time after the start of the process counted as proof that no other process had the request. The resulting flags were
cleared only at the moment at which workers first reported the other node.

**Fix.** A stated time spares no lookup. Conclusions carry the number of the term, an unbroken period as the writer, in which they were
made. The sender discards those of another term, and those made between terms.

**Test.** `TestStandbyTrustsNoStatedTime`, `TestRandomEventsKeepEveryAnswerTrue`.

**Cost.** After a start, every keyed record waits for the scan of the missed blocks.
