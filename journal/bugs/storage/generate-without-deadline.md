# `arima_generate` waited for a stalled worker without end

Found by a model reading the code; it has no case.

## How it showed

A call to a worker that sends heartbeats but never answers, as with a hung disk, was never repeated or failed.

## Cause

A call was hedged only after another had finished, and the last attempt never.

## Fix

A call that reports no block for 60 s, plus 0.5 microseconds for each row of the series, is repeated. After five attempts the statement
fails with `57P03`.

## Tests

`TableGeneratorTest`.

## Cost

A very slow worker may get its blocks computed twice.
