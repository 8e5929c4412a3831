# Stalled clients took a busy server above 256 MB

**Found by** `TestStalledClientsKeepAServerWithinItsMemory` at a load average above 200.

**Symptom.** On two cores, beside six busy loops and another cluster, three runs had peaks of 273 to 292 MB. Otherwise the peak was 207 to 234 MB.

**Cause.** Servers had Go's default, which lets the heap grow to twice its live size. The bounded buffers of stalled clients are live, so each earned as much room for garbage.
A short run ends before that room is used.

**Fix.** Above a live heap of 64 MiB, a server allows half as much, as members do above 5 MiB. `GOGC` overrides that.

**Test.** The same one, unchanged. Two runs beside the same load had 202 and 227 MB, and two without it 188 and 189 MB.

**Cost.** A server with such a heap collects twice as often. That was not measured with 6,000 members.
