# A million series

## Problem

The headroom is 1e6 series of 3e4 rows on 1,000 workers, which a load by series stores in 43,479 blocks. Each such block spans all partitions, so its key range overlaps
every series. A task on 17 series therefore named all blocks, and called all 333 replica groups.

## Decision

The catalog has the range of ordinals of each block that spans partitions. Tasks on series run on a worker that stores them, and a table in series order is not clustered.
