# A worker's admin address gave the genesis as the current configuration

**Found by** an independent tester of the operator's tools. With `--admin` of a stand-alone worker, `configuration show` listed a revoked member and `key prune` kept
a retired key, with exit code 0.

**Cause.** Any 404 for the checkpoint was taken for height 0. A worker stores no block, and nor does a replica with a new disk.

**Fix.** A worker answers 409. After a 404 the command reads the server's status, and fails if that knows of any block.

**Test.** `TestServerWithoutBlocksDoesNotPassForTheGenesis`. **Cost.** None.
