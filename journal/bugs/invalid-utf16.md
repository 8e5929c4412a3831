# Invalid UTF-16 became U+FFFD

**Found by** an independent review of the design. A file that was cut inside its last code unit gave a record in which `18250` ended in U+FFFD, with exit code 0.

**Cause.** The library's decoder replaces invalid input and never fails, so the later check for valid UTF-8 passed.

**Fix.** `config.NewTextReader`, which the commands and the API share, fails if the decoder writes more replacement characters than it has read.

**Test.** `TestInvalidUTF16IsRefused`. **Cost.** None.
