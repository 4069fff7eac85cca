# Jittering times near midnight get another schedule

Open. No script. Found by a model fixing the time grid, and by one testing that fix on 500 generated series.

| Rows | Result |
|---|---|
| Weekdays at 23:59, with 5 minutes of jitter either way | Forecast times are up to an hour off in 3 of 13 zones |
| 46 weekday midnights in Asia/Tokyo, up to 50 minutes late, 5% missing | The grid is `1 day`. Seen once; fa306657 was right |
| Days in America/New_York with that jitter | The grid is `86404914 milliseconds`. Seen once; fa306657 also gave wrong times |

Of the 500 series, e71c6858 corrected 77 and made one worse, and 22 were wrong before and after it. No further fix has been tried.
