# One missing reading got a value far outside the series

Case `analyst_drawn_value_diverges.py`, found by a model that tested the analyst's functions.

**Symptom.** One missing reading on a solar plant's first morning turned a forecast of 770 into 294,500. One after a counter's reset
raised the variance from 1.2e13 to 8.1e18.

**Cause.** Nothing bounded a draw. After a flat stretch, or with a jump in the last rows, a few equations determine some weights of the
window's autoregression, which can be explosive. A sound model also carried half of a spike into the gap beside it.

**Fix.** `GapBaseline` gives each gap values without a model: the line, with the median shape of three nearby seasons. After every
draw, a gap that strays from them by over 5 times the readings' own root mean square distance from such lines returns to them. A gap whose
ends differ by a jump (6 times the window's rises, and 6 times the steps on both sides) is not drawn: it continues the quieter side.

A ridge penalty or a test for stable roots was not built. Neither bounds a draw beside an outlier, and both bias sound windows.

**Test.** `GapRobustnessTest.missingReadingsNearAnEventBarelyMoveTheFits`: 24 seeds for each of seven events. Five events failed before.

**Cost.** A copy and two or more scans of each window that has a gap. The drawn values change, so see [the upgrade](../searches/search-across-upgrade.md).
