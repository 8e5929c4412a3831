# Assumptions about TCP and files, read against Linux

A language model that wrote none of the code listed its assumptions at commit 4400126. It read them against Debian's sources of Linux
6.12.124 (6.1.197 too for the two receive options), man-pages 6.03 and Go 1.26.8. This is not a human or external audit. The same model wrote
the fixes, and nobody else has reviewed them. Of the file systems, only ext4 was read. Experiments ran on Linux 7.3.

## Fault: a read sent the delayed ACK

Shaping assumed that after `TCP_QUICKACK` the kernel acknowledges every segment on arrival. It does so for at most 16 (`tcp_incr_quickack`)
and then for every second one. A read that empties the receive queue sends the pending ACK (`__tcp_cleanup_rbuf`). That shows the instant
of a poll, and [timers run late in a busy member](wire-leak.md#causes-and-changes). On loopback a delivery has two or three segments, so
`test/wire` could not see it.

One shaped connection ran for 30 rounds between two network namespaces, with an MTU of 1,500 and no segmentation offload. The table counts
ACKs that left 0.3 to 13 ms after the last segment. The kernel's own timer takes 40 to 48 ms. How well this identifies a writer was not measured.

| Payload bytes | Before | After |
| --- | --- | --- |
| 87,400 | 24 | 1, in the middle of a delivery; 0 in three more runs |
| 88,100 | 1 | 0 |
| 89,600 | 26 | 0 |
| 880,000 | 22 | 0 |

The reader now peeks and leaves one byte in the queue. Each poll costs a second system call, and closing the connection sends RST.
`TestPolledReadSendsNoAcknowledgment` counted 184 ACKs in 200 reads before. Two alternatives were rejected by reading: repeating
`TCP_QUICKACK` adds no quick ACKs, and clearing it still sends an ACK after two small segments, which a server can arrange.

## Fault: overwriting does not repair a failed fsync

The code knew that Linux marks pages clean after a failed writeback, and wrote the data again. On ext4 that is not enough for new blocks.
`mpage_process_folio` clears a buffer's unwritten flag before the I/O, and `ext4_end_io_end` skips the extent's conversion if the I/O fails.
A later write to the cached page needs no mapping (`mpage_add_bh_to_extent`), so fsync succeeds and the block reads as zeros once it leaves the cache.
This comes from the source and was not reproduced on a device. `memfs` now models it, and three unchanged tests then failed.

| File | Consequence | Test | Fix |
| --- | --- | --- | --- |
| Consensus state | Synced votes were lost | `TestStateFileSurvivesFailureOfEveryCall` | Discard the cache before loading |
| Outbox history | Damaged beyond repair | `TestFailureOfEveryCall` | Truncate to the committed size before appending |
| Inbox | Records of pruned blocks were lost | `TestEveryFileSystemCallMayFail` | Discard the cache at start and after a failure |
| Blocks | Truncation after a failed fsync spared blocks of an earlier process or segment, which then counted as synced | `TestOpenIgnoresBlocksThatOnlyTheCacheHolds` (new) | A replica discards the cache of its unsynced segments at start |

`POSIX_FADV_DONTNEED` skips a page that another process is reading at that moment (`mapping_evict_folio`), so the irreplaceable outbox uses truncation.
Discarding only after a failure would miss a process that is killed during its fsync. Rewriting a replica's segment at each start could take 700 MB.

## TCP

| Assumption | Source | Verdict |
| --- | --- | --- |
| ACKs do not depend on reads | `__tcp_cleanup_rbuf` | **False; fixed** |
| A round's frames take one flight | `tcp_slow_start_after_idle_check`, `tcp_cwnd_restart`, `tcp_cwnd_validate` | **False with CUBIC and default settings.** From a window of 10 segments, a share needs one more round trip and a delivery two (calculated; the test kernel has no netem). BBR is exempt, but choosing it can need privileges, so [the host sets a sysctl](../docs/install.md#host-settings) |
| `SO_RCVLOWAT` suppresses wake-ups and enlarges the buffer, and nonblocking reads ignore it | `tcp_set_rcvlowat`, `tcp_epollin_ready`, `tcp_recvmsg_locked` | Holds, up to half of the maximum in `tcp_rmem`. FIN and errors still wake the poller |
| The clamped window hides unread input | `tcp_set_window_clamp`, `tcp_measure_rcv_mss`, `tcp_rcv_space_adjust` | Holds below about 2 MiB, after [a later fix](#fault-autotuning-showed-the-pace-of-reads). The kernel can overwrite the clamp, and each flush restores it. **Not fixed:** a worker that sends more can time the reads. It can also provoke a catch-up, which is not shaped |
| One nonblocking write takes a whole share | `tcp_sndbuf_expand`, `tcp_stream_memory_free` | Holds once the buffer has grown, unless `tcp_notsent_lowat` is low. A 69 KB share was split once in 30 rounds, after 36,200 bytes. The remainder is not shaped |
| A write leaves at once | Go's `newTCPConn`; `tcp_should_autocork` | Holds: `TCP_NODELAY` is set, and corking needs unacknowledged data |
| The user timeout ends a connection after 20 s without an ACK or with a zero window, and accepted sockets inherit it | tcp(7), `tcp_probe_timer` | Holds |
| Keep-alive ends an idle half-open connection after 20 s | `tcp_keepalive_timer` | Holds. The user timeout overrides the probe count, with the same result |
| Sockets are not MPTCP | Go's `net/dial.go` | Holds: it is off for dials by default, and the listener disables it |
| Recovery does not wait for retransmission backoff | `silenceTimeout`, `connectionTimeout` | Holds: servers redial after 2 s and members after 2.5 s |
| A burst of dials waits in the backlog | Go's `net/sock_linux.go`; ip-sysctl.rst | Holds up to `somaxconn`, 4,096 by default. Further dials are retransmitted, not reset |
| A restarted server can bind its port | Go's `net/sockopt_linux.go` | Holds: `SO_REUSEADDR` is set |
| The last frames leave after a close | `__tcp_close` | Not with unread input, which causes RST and drops unsent data. That costs what a crash does |
| Input that precedes RST stays readable | `tcp_recvmsg_locked` | Holds, and is tested |

## Files

| Assumption | Source | Verdict |
| --- | --- | --- |
| Data that is written again after a failed fsync becomes durable | ext4, as above | **False; fixed** |
| A new process can sync what its predecessor left in the cache | `errseq_sample` | Holds for dirty pages and unreported errors. **False after a reported error; fixed.** The outbox log was safe, since it is copied to a new file |
| fdatasync covers the size and the device's cache, but not the name | fsync(2), `ext4_sync_file` | Holds |
| Syncing through a new descriptor reports earlier writeback errors | `errseq_sample`, `fs/open.c` | Holds while the inode stays cached. Files that are synced this way can be rebuilt or fetched |
| A directory's fsync makes its names durable | fsync(2), `ext4_fsync_journal` | Holds |
| Rename is atomic, and can take effect despite an error | rename(2); renameio's `CloseAtomicallyReplace` | Holds. The order is file sync, rename, directory sync, for key and settings files too |
| Truncation removes a refused request | fsync(2) | Not durably: it can return after a power loss. The manual now says so |
| Unsynced data and names can be lost in any order | `memfs` | Assumes nothing of the kernel. Checksums reject torn records |
| A power loss leaves each sector old or new | No kernel guarantee | **A requirement on the device.** An outbox append rewrites the last page of both copies before one fsync |
| An unreadable sector can be repaired in place | `classifyError`, `scanTail` | Only if the write succeeds. `EIO` in the last blocks or the consensus state prevents the start. No answer is wrong |
| The lock ends with its process and excludes a second open in the same one | flock(2); gofrs/flock | Holds, unless `LOCK` is deleted while the node runs |
| ext4 starts writeback when a file that was truncated to zero is closed | `ext4_release_file` | Holds |

## Second reading, from commit f98893d

Another model that wrote none of the code read the changes since `baseline` against Linux 6.12.124 and Go 1.26.8. It wrote the
fixes, which [a third model reviewed](test-review.md). Each regression test failed before its fix.

### Fault: autotuning showed the pace of reads

The table above says that the clamp hides unread input below 2 MiB. But `tcp_rcv_space_adjust` runs in every read, and replaces the
clamp whenever it enlarges the buffer. Its estimate is quadratic in the bytes read per round trip, so it can exceed the 3 MB that
`SO_RCVLOWAT` had reserved. A passive observer then sees whether the process read promptly.

One shaped connection ran on loopback in a network namespace, with CUBIC on Linux 7.3. Each setting ran once with a prompt reader and once with one that
was 130 ms late. The 30 settings combine five delivery sizes from 87 KB to 1.9 MB, a `tcp_rmem` maximum of 6 or 32 MiB, and an MTU of
1,500 (with and without segmentation offload) or 9,000. The rows have no offload, and give the window in KiB after the first delivery.

| Delivery, MTU, maximum | Before: prompt, late | After: prompt, late |
| --- | --- | --- |
| 87 KB, 1,500, 32 MiB | 244, 244 | 244, 244 |
| 880 KB, 1,500, 32 MiB | 285, 256 | 256, 256 |
| 1.4 MB, 1,500, 32 MiB | 947, 256 | 256, 256 |
| 1.9 MB, 1,500, 6 MiB | 1,924, 256 | 256, 256 |
| 1.4 MB, 9,000, 6 MiB | 1,925, 1,491 | 2,851, 2,851 |
| Settings that differ after any of the first three deliveries | 8 | 1, by 1 KiB |

Deliveries of up to 350 KB showed no difference. A longer round trip could lower that size, and was not tested.
The socket now gets the maximum of `tcp_rmem` before its handshake, so autotuning has nothing to add
(`TestAutotuningCannotEnlargePolledReceiveBuffer`). That is a limit and allocates nothing. `SO_RCVBUF` would disable autotuning, but
`rmem_max` caps it. `tcp_measure_rcv_mss` still overwrites the clamp, as in the last row; it depends on arrivals alone.

### Other faults

| Assumption | Source | Consequence | Fix and test |
| --- | --- | --- | --- |
| `ReplaceFile` can reuse its temporary file | The ext4 behaviour above, as `memfs` models it | After a failed fsync, the next call installed a transitions file that read as zeros after a power loss | Discard its cache; `TestReplaceFileIsDurableAfterFailedSync` |
| `RLIMIT_CORE` 0 prevents a core dump | `do_coredump` ignores it if `core_pattern` is a pipe | Outside the systemd units, the dump handler could receive keys and shares. No dump was produced to confirm this | Clear `coredump_filter`, as the units do; `TestCoreDumpExcludesMemory`. Registers are still dumped |
| `SetGCPercent(-1)` stops the collector | Its documentation excepts the memory limit | With `GOMEMLIMIT` set, collections ran inside the send gate: 65 in the test | Suspend the limit too; `TestGateSuspendsCollectorAtMemoryLimit` |

### Other assumptions

| Assumption | Source | Verdict |
| --- | --- | --- |
| A peek sends no ACK | `tcp_recvmsg_locked` calls `__tcp_cleanup_rbuf` for peeks too | Holds: the retained byte keeps `sk_rmem_alloc` above 0, and a window update needs the window to double |
| `TCP_QUICKACK` before a flush sends no pending ACK | `__tcp_sock_set_quickack` | Holds, for the same reason |
| Unread input does not postpone ACKs | `__tcp_ack_snd_check` | Holds below `SO_RCVLOWAT`. A segment that arrives during a read is acknowledged when that call ends |
| ACKs do not depend on the reader under either congestion control | 30 rounds of 87 KB with CUBIC and with BBR, without offload | Holds: 1,198 ACKs at MTU 1,500 and 331 at 9,000 for both readers, each within 0.3 ms of a segment or at the kernel's timer |
| `MSG_TRUNC` discards without writing to the buffer | `tcp_recvmsg_locked` | Holds |
| A peek returns all queued bytes | The same function | Not past TCP urgent data. A peer that sends some appears silent, which it can be anyway |
| An expired write deadline does not stop a nonblocking write | `writeAvailable` uses `RawConn.Control`, which has no deadline | Holds. A blocking write sets a new one |
| The member's new fsyncs, of a change block and of the pacing state, are never retried on the same pages | `chain.flush`, `commitRequests`, `compactLog` | Holds: the first stops the member, and the second discards the tail. A rewrite uses a new file |
| Index runs and backups reuse no file after a failed fsync | `removeRunFile`, `stageCopy` | Holds for writes. A run can be synced twice, but has checksums and is rebuilt |
| renameio makes the new name durable | `writeOutput` syncs no directory | Not for `--output` files, which a power loss can remove but not tear. They can be exported again. Keys and settings sync the directory |
