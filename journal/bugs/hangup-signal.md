# SIGHUP stopped a node for good

**Found by** an independent review of the design. A node died by SIGHUP, which systemd counts as a clean exit, so `Restart=on-failure` left it stopped.

**Cause.** The signal had its default action, although operators send it to daemons to reload files. A node rereads its tokens and certificates by itself.

**Fix.** `server` and `member` ignore SIGHUP, and the units have `Restart=always`.

**Tests.** `TestNodesIgnoreHangupSignal`, `TestSystemdUnits`. The units were not run under systemd. **Cost.** A node that was started in a terminal outlives it.
