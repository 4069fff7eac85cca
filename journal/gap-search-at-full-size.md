# The search with gaps at full size

## Questions for clusters

One machine has no network, no tail and no driver that serves 100 workers, so it cannot answer these. Each needs the reference cluster, since the driver's share grows with the chunks and the workers.

| Question | Code |
|---|---|
| Where does the time of a search with gaps go, now that every order ends with finite differences? | 4d5ce984 |
| What is left once the sample, the longer overlaps and the new kernels have landed: computing, barriers or tails? | Midway |
| Which goals does the final code meet, what stands in the way of the others, and does it give equal bits when machines fail? | Final |
