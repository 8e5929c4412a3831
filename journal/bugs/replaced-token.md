# A replaced token was accepted once more

**Found by** an independent tester of traffic and access. With other clients active, the old token read the inbox in 43 of 1,000 requests that followed its replacement.

**Cause.** A request that met a running check of the files did not wait for it, so that a hanging disk could not block the API, and used the previous tokens.

**Fix.** A request uses the result of a check that began after it arrived. Only a check that has run for 2 s is bypassed, which raises `secret_file`.

**Test.** `TestReplacedFileAppliesDuringAConcurrentCheck`. **Cost.** A request can wait for two checks, and for 2 s when the disk begins to hang.
