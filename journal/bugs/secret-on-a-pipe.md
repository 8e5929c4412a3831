# A token on a pipe prevented the replacement of the others

**Found** after the split into two processes, and listed as a known issue without a test. With one token on a pipe, a replaced token file did not take effect, so
the revoked token stayed valid. A named pipe blocked a request without limit.

**Cause.** A change of one file reloaded all token files, also in a restarted private process. A TLS key on a pipe had the same effect on a renewed certificate.

**Fix.** A stream is read only when the node starts. Later loads take its part from the value in effect, also after the pipe's removal. A regular
file at its path replaces it. A new pipe is never opened, and raises `secret_file`.

**Tests.** `TestTokenIsReplacedWhileAnotherIsOnAPipe` and `TestCertificateIsRenewedWhileItsKeyIsOnAPipe`. Both failed before.

**Cost.** A secret cannot be replaced through a pipe without a restart.
