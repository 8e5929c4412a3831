# The main job on separate machines

## The question

6,000 members and their servers saturate a machine with 32 threads, and the emulated links scale 300 members up to that size, with frames 20 times as long.
Neither shows what a deployment gets. So: with protocol 4 and named rounds, what is the p99 of the Compact load on the reference network, where does
the time go, and what does one slow aggregator cost? The smallest set of machines that answers it has 15 servers with 4 cores, and 30 machines with 8 cores and 200 member processes each.
