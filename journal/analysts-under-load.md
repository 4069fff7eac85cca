# Many analysts at once

## Questions for clusters

On one machine, all processes share the cores and the JIT compilers take them from each other, so a queue on a worker or a coordinator cannot be told from a busy host.

| Question | Workers |
|---|---|
| Since searches have drivers, what do 400 searches a minute wait for? What do a lost machine, a lost leader and a batch job add? | 24, with as many rows each as on the reference cluster |
