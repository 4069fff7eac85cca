# What the corrections of release 0.5.0 cost

`benchmarks/scripts/time-basics` ran on 49b30cdc (release 0.4.0) and 8f759292 in turn, three times each, on 32 cores of a shared AMD EPYC
host. The table has the seconds of each run.

| Case | 49b30cdc | 8f759292 |
|---|---|---|
| Cold search of 5e7 rows | 2.6, 3.2, 2.9 | 3.7, 3.0, 3.5 |
| Five warm searches | 0.8, 1.1, 0.9 | 1.3, 1.0, 1.2 |
| Load of a CSV file with 1e7 rows | 3.9, 2.8, 3.5 | 4.3, 3.7, 4.1 |
| 300 commits of one row | 8.2, 11.5, 12.5 | 16.8, 10.0, 11.6 |

The medians of the searches and the load are 17% to 33% higher, and those of the commits are equal. The ranges overlap in every row, so three
runs do not establish the size of the cost. The likely causes are TLS between the processes of a local cluster, and the loader's checks of
every row instead of the first 1,000. Neither was timed alone.

Not timed: a commit while a coordinator is down, which [waits for workers](bugs/catalog/old-disk-within-witness-lag.md), and the reference cluster.
Each bug's file has the other costs of its fix.
