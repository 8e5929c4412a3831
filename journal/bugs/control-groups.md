# A subgroup does not hide private work

A member's [two processes](private-process.md#what-remains) share a control group, so a busy member sends later under a quota or beside busy groups. We tested
whether the systemd unit could close that with a delegated subgroup for the private process. It cannot, and nothing has changed.

## Experiment

Two members had one core each. One served batches and searches, and the other's private process was stopped. A script moved the processes between control groups, and then
swapped the roles. The table has the mean offset of the late part in its round, which is about 12 ms for an undisturbed member, and in brackets the rounds above 30 ms.

| The private process is in | 12 busy groups of equal weight, 36 rounds: busy, idle | Quota of 21% of a core, 78 rounds: busy, idle |
| --- | --- | --- |
| The public one's group | 30 (18), 13 (0) ms | 27 (27, and 3 without a late part), 13 (0) ms |
| A subgroup with the least weight | 29 (16), 16 (2) ms | 25 (24), 13 (0) ms |
| That subgroup with a quota of 7.5% | | 13 (0), 13 (0) ms |
| A group beside the node's, with the same limits | 19 (5), 20 (6) ms | 13 (0), 12 (0) ms |

Each column is one run, on a machine with a load average of about 100. So few rounds cannot show a difference below about 2 ms.
The machine has the processor controller only in cgroup v1, so cgroup v2 and systemd's delegation are unmeasured.

## Conclusions

- Linux charges a subgroup's time to its parent, so a low weight inside the service changes neither case.
- A subgroup with its own lower quota closes the second case, and took 60% of the private process's time. We did not build it. The unit has no quota, would have to give up
  `ProtectControlGroups=`, and could not be tested. A container, where quotas are usual, normally cannot write its control groups.
- Only a separate group closes both. Moving a process there needs write access to the common parent, which a service lacks. The private process would
  have to be a second service that receives the shared memory and the socket from the first. That is untried.

`TestKnownIssueBothProcessesShareAControlGroup` stays.
