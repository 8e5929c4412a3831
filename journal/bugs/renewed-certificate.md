# Followers never resumed after a certificate renewal

**Found by** an independent tester of the clients. `tail` and `inbox --follow` with `--config` retried for ever once the node had restarted with a renewed certificate.

**Cause.** The command requires exactly the certificate that the node's settings name, and read that file once.

**Fix.** It reads the file again when the node presents another certificate.

**Test.** `TestRunningCommandAcceptsARenewedCertificate`. **Cost.** None.
