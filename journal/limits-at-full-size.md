# The limits at full size

## Questions for clusters

One machine has neither 100 workers for one coordinator to keep busy, nor zones that fall silent, so these need the reference cluster.

1. What do the nightly forecast, the UPDATE of a month and the scattered DELETE wait for on 4.4e9 rows of 150,000 meters?
2. Where do a write and a search spend their time when a zone is cut off, and when it returns?
3. Does the fixed code run all of `push_limits.py` without an exit or a failed probe, and which goals does it meet?
