# A follower behind a slow link never caught up

Case: `contracts_slow_link_never_catches_up.py`. Found by a model that tested the contracts with libraries and the operating
system.

**How it showed.** At 500 KB/s the same batch was sent without end.

**Cause.** A batch of 4 MiB had the fixed deadline of 5 s.

**Fix.** The deadlines of appends, snapshot parts and forwarded records grow by a second per 64 KiB.

**Test.** `CatchUpTest.batchMayTakeLongerThanTheRequestTimeout`.

**Cost.** A lost large request is repeated later; a dead connection still ends after 20 s.
