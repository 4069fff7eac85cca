# The cold and the restarted search

## Question for a cluster

On one machine, a worker spends 2.5 s on its 3e7 feeder rows in a cold search, and 3.6 s at full precision. The reference cluster takes 17
and 41 s. Processes on one machine share a page cache and a loopback device, and their memory is already backed by the host. So they cannot show
how the rest divides between the network, the disks, the first touch of pages, the compiler and the wait for slow machines.
24 one-core workers with 3e7 rows each and one coordinator are the smallest cluster with a fair sample of slow machines.

They took 6.9 and 20 s, so half of the reference cluster's time comes with its size. The second question is what grows from 24 workers to 100: the
calls of each batch, the slowest machine, or the leader's work. Only 100 workers can answer that.

The third question is whether relays still pay at their threshold of 256 workers, now that a sort makes fewer calls. On 100 workers they lost, but the
calls of a direct sort grow with the cluster and a relay's bytes do not. 250 workers with 1e10 rows are the smallest cluster at that threshold.
