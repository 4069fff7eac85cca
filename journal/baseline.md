# The baseline

The tag `baseline` is commit `6cd84745a50a9e8400608fd145b02720c0136628`: an order search that runs end to end, before speed
work. Later commits are measured against it with

```sh
bin/arimadb bench search --rows 1e8 --runs 2 --skip-writes
```

On an idle machine with 32 AMD EPYC cores, alternating with commit `ea258905a43a`. Every run is listed, in seconds.

| | `baseline` | `ea258905a43a` | Ratio of medians |
|---|---|---|---|
| First cold search | 6.557, 4.374, 3.955 | 1.644, 1.346, 1.373 | 3.2 |
| Cold | 2.031, 1.790, 1.811 | 0.807, 0.513, 0.562 | 3.2 |
| Warm, first series | 0.872, 0.692, 0.684 | 0.170, 0.138, 0.154 | 4.5 |
| Warm, second series | 0.697, 0.622, 0.644 | 0.149, 0.098, 0.108 | 6.0 |
| Passes of an order with an MA part | 2 | 1 | |

## Making a series cold

Generating 1e9 shuffled rows takes 30 to 60 s, and 4.4e9 took 321 s, so a benchmark cannot regenerate a long series for each
cold search. Instead it inserts and deletes three keys outside the series, whose logged key range spans it. The first version
did both in one transaction, and the next search moved 0 bytes: a transaction drops buffered rows that it deletes. With two
commits, the search moves as many bytes as one on a new table.

## Open gaps at `ea258905a43a`

- The double-seasonal fit takes 20 passes and 63 s on 1e9 rows. In a CPU profile of an earlier commit on 1e8 rows (30 passes,
  a loaded machine, generation included), the largest frames were vector stores (16%) and array copies (11%).
- On load-shaped rows, (2,1,1) and (3,1,1) take 10 passes each, and the warm search takes 5 times as long as on ARIMA rows.
- `arimadb load` is slower than one COPY of the same files. It has not been profiled.
