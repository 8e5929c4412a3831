# Ctrl-C on a pipeline posted truncated input

**Found by** an independent tester, as a lead. In 2 of 200 interrupted runs of `producer | meridian submit`, a mock node got half a record.

**Cause.** The signal ends the producer too, and the end of the pipe could arrive before the signal had cancelled the command.

**Fix.** `submit` waits 100 ms for a signal after the end of input that is no regular file.

**Test.** `TestSignalJustAfterTheEndOfAPipeDiscardsItsInput`.

**Cost.** 100 ms for each piped input. A signal that takes longer still loses the race. A producer that fails by itself looks like one that has finished, as to any reader of a pipe.
