# One run on 1,000 machines

## Questions

No release since [0.1.0](scaling.md) had run on more than 250 workers. Many workers in one JVM share their compiled code, their cores and their file descriptors, so only separate machines can answer these:

| Question | Goal |
|---|---|
| Do a load and a concatenated search of 3e10 rows of 1e6 meters take what a tenth takes on 100 workers? Or do the driver's work for 29,000 chunks and the slowest of 996 machines set the time? | 10 s cold, 0.5 s warm |
| Does `arima_fit_each` keep 996 workers busy from one session? | 30 s |
| Do 400 searches a minute finish while a machine and the leader fail, when each pass calls every worker? | p95 of 3 s |
| Do heartbeats, relays and new connections disturb each other at that size? | No failed statement, and no wrong answer |
