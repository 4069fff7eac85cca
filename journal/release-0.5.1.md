# What the corrections of release 0.5.1 cost

`benchmarks/scripts/time-basics` ran on 1aa1bb47 ([release 0.5.0](release-0.5.0.md)) and a7ab851d in turn, three times each, on 32 cores of a
shared AMD EPYC host. The table has the seconds of each run.

| Case | 1aa1bb47 | a7ab851d |
|---|---|---|
| Cold search of 5e7 rows | 2.9, 2.6, 2.8 | 2.7, 2.9, 2.7 |
| Five warm searches | 1.1, 0.9, 1.0 | 1.0, 1.1, 1.0 |
| Load of a CSV file with 1e7 rows | 5.0, 4.0, 4.2 | 4.2, 3.8, 3.8 |
| 300 commits of one row | 10.6, 11.0, 11.7 | 10.3, 11.4, 9.5 |

The ranges overlap in every row, so these runs show no cost. They have no missing readings and no slow disk, where the
[draws](bugs/gaps/drawn-value-bias.md) and the limit on blocks in flight are several times slower. Each bug's file has the costs of its fix.
