# Backtests of a colleague's model blocked that colleague's forecasts

Found by a model that tested the limits between users (`analysis_charged_to_model_owner.py`).

**Symptom.** While one user ran eight backtests of another's model, the owner's `from_newest_rows` forecast of a small table took 6.5 s instead of 0.2 s.

**Cause.** An analysis copied the search's definition, including its owner, who then paid for the leader's cores, the memory and the workers' queues.

**Fix.** Forecasts, backtests and residuals carry the calling user.

**Test.** `FitServiceTest.analysisOfAModelCountsAgainstItsCaller`.

**Cost.** None.
