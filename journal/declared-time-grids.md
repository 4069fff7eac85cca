# Declared time grids

## Problem

Up to 0.5.2 a fit chose its zone, phase and interval by likelihood, and each patch added a prior or a tie-break. Forecast times were still wrong without a message:

- Berlin's midnights from April to 26 October continued at 23:00.
- 02:15 in New York got Chicago's clock change.
- Kolkata's midnights ±30 minutes got the previous date.
- Nine jittered hours got an interval of 62 minutes.

The first three have the same rows as another schedule, so no inference can get both. The information has to come from the user.

## Decision

The zone is an argument, by default the session's. One rule infers the interval, and other rows are refused with the argument that resolves it
([the rules](../docs/time-grid.md)). `ZoneInference`, `Jitter`, `RowBursts` and the priors of `GridPhase` are gone. The list of zones is still read, but only as evidence for a refusal.

400 generated `timestamptz` series went through SQL on both builds: 8 zones, 8 intervals from 30 minutes to month ends, 12 to 700 rows, four times of day, no jitter up to ±30 minutes, and 0 or 5% missing.
A forecast of 200 steps (24 for months) is *close* if it stays within the jitter of the true times.

| Build | Session | Exact | Close | Wrong | Refused |
|---|---|---|---|---|---|
| 0.5.2 | any | 342 | 17 | 41 | 0 |
| Now | the series' zone | 382 | 8 | 0 | 10 |
| Now | UTC | 169 | 2 | 6 | 223 |

The cost is in the last row: most local series in a UTC session now need `time_zone`, and 0.5.2 guessed many of them rightly. Of the 10 refusals, 7 jitter by a quarter of
their interval, 2 are in UTC and may be midnights elsewhere, and 1 has 12 rows whose jitter of ±30 minutes passed for a clock change.

The 6 wrong forecasts are an hour off after the next clock change. Their rows span none, and are at UTC's midnight or at a time that is midnight nowhere, so they are also an ordinary series in the session's zone.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Berlin's summer midnights in a UTC session | Accepting them, since UTC is the session's zone, leaves the commonest wrong answer: `load --time-zone`, then `fit`. A warning does not change the answer. Refusing every time but midnight would also refuse years of readings at 06:00 UTC | Refuse if `time_zone` is absent, the session is in UTC, and another zone's midnights fit as well and continue differently |
| What is "most rows"? | Over half: half of the rows of any series lie on a grid of twice its interval | Over two thirds |
| Which of several intervals? | The one with the most adjacent pairs ties between an hour and a second when each reading is sent twice | The longest. If it would leave out over half of the rows, refuse |
| Which phase? | The roundest time within a tenth of the interval moves 22:00 and 02:15 to midnight | The roundest within three median absolute deviations before the median, or half of that after it |
| Rows that keep UTC in a session with clock changes | Refusing them, although equal spacing has one reading | Elapsed time |
| `'consecutive'` | Never refusing would forecast New York's office hours an hour off in a UTC session | The zone is checked there too. MADlib's functions have no zone and no forecast times, so they skip the check |

Only the chosen column was built, apart from the failures below.

## What failed

- **A symmetric range for the phase.** Rows at 23:00 with delays of up to 50 minutes got midnight, and so the next date. `GridPropertyTest` failed on 24 of 500 schedules, for this reason and the next two.
- **Half of the rows as an exact phase.** Delays of 0 or 1 second gave forecasts at one second past the minute.
- **23:59 with minutes of jitter** still gets midnight. 0.5.2 had a special case for it; it now needs `time_origin`.
- **Comparing local times of day between zones** refused 02:15 in New York in its own zone: the reading of the skipped time shows 03:15, which is a punctual 01:15 in Chicago. Offsets are now measured from the grid's times.
- **Comparing future clock changes for any span** refused 400 days of rows in UTC, since some zone changes its offset once in the following year. After a year of rows, only fixed offsets are compared.
- **Checking only weekends in other zones** accepted Kolkata's month ends at 00:30 as "the 30th" in UTC. Months are checked as well.
- **Naming the clock change in the message** gave 26 February for Melbourne, whose clocks changed on 1 April: several zones fit the rows. The message names no time and no zone.

## Half months and business months

Rows on the 1st and the 15th got 14 days, and first business days got Saturdays. Both are now calendars with pandas' definitions, and are inferred only if every row is on them, so they need no tolerance in days.
Holidays are not modelled: one first business day that a holiday moved leaves plain months with a warning, unless `time_interval` declares the calendar.
