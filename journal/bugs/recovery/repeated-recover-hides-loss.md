# A repeated recovery reported no lost commit

**Found by** a model that tested the operator's tools.

**Cause.** The report asked whether the catalog accounts for the workers' position. A recovered catalog accounts for all earlier terms, also if the first run reached no worker and so reported nothing.

**Fix.** The report asks whether the catalog includes that position.

**Test.** `LossReportTest.repeatedRecoveryReportsTheSameLoss`.

**Cost.** None.
