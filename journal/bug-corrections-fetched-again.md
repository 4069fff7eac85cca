# `ClusteredSearchTest` sometimes counts too many bytes (open)

Found by a model running the test suite on a loaded machine. `eachCorrectionCrossesTheNetworkOnce` counted 20,794 bytes, against a bound of 18,720. The fits were right.

Most searches fetch about 1,200 bytes, but some fetch up to 7,000, about the sum of all earlier corrections. Which ones do varies between runs, also on 4731dcf7, where one run
reached 18,942. Background work that makes workers fetch those corrections again would explain it; that was not confirmed. No fix was tried, and the test is unchanged.
