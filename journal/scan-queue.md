# The driver at 50,000 chunks, and the queue of scans

## Problem

A series of 3e10 rows has 50,000 chunks on 1,000 workers, so the driver's work for each chunk and worker is ten times that of the reference cluster.
And 400 searches a minute queued there while the median worker was a third idle ([analysts](analysts-under-load.md)).
