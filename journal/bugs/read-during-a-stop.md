# A list request during a stop got status 500

**Found by** an independent tester, as a lead. The message was "inbox/index/catalog: file already closed".

**Cause.** A stop closes the stores without waiting for the requests in progress.

**Fix.** A GET request that meets a closed file gets 503. A write keeps 500, since its outcome is unknown.

**Test.** `TestReadOfAClosedArchiveIsUnavailable`.
