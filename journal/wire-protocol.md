# Serving the PostgreSQL protocol

## Problem

The starting design had Netty decode messages and hand them to a virtual thread for each session. A session is blocking
code: it waits for Raft, for workers and for the query engine. Netty would therefore add a queue between two threads,
plus back-pressure in both directions, to serve at most a few hundred connections.

## Options

A throwaway server of each kind read framed messages over loopback. The Netty one used `LengthFieldBasedFrameDecoder` and
a bounded queue to a virtual thread. Ranges are over four alternating runs on 32 shared cores, at a load average of 14.

| | Netty 4.2 and a virtual thread | Blocking socket on a platform thread |
|---|---|---|
| Round trip, p50 | 220-258 µs | 90-127 µs |
| 8 KiB CopyData messages | 880-1,330 MB/s | 1,360-2,760 MB/s |
| 32-byte messages (a row each) | 61-84 MB/s | 311-411 MB/s |

Handing over whole buffers would narrow the last gap; it was not tried. Blocking sockets on virtual threads were ruled out
without a measurement: a query blocks in native code and pins its carrier, so four long queries would stall every RPC
handler of a four-core coordinator, and interrupting a virtual thread closes the socket that it is reading.

## Decision

One platform thread for each connection, on a JDK socket, with a limit of 500 sessions. TCP provides the back-pressure.
The cost is that the server, like PostgreSQL by default, notices a vanished client only when it next reads or writes.

## Smaller decisions

- **Expressions in INSERT and DELETE.** Passing a whole VALUES list to the query engine unifies each column's type across
  rows, so one expression could change how the other rows' literals round. Literals, parameters and casts are evaluated
  directly; only the remaining expressions go to the engine, as the columns of one SELECT.
- **Printing floats.** Java's `Double.toString` is also shortest, but gives `4.9E-324` and `1.0E23` where PostgreSQL gives
  `5e-324` and `9.999999999999999e+22`. Subnormals and values from 2^53 up take a slow exact search.
- **Binary `numeric`.** Binary COPY carries no types, and a numeric zero has the same 8 bytes as a subnormal double.
  Guessing from the bytes alone would corrupt one or the other, so a column records that it was declared `numeric`.
