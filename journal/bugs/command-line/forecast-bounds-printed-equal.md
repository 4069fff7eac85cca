# A forecast and its bounds were printed as one number

A model testing the clients reported this as a lead, without a script. `ResultTable` rounded by magnitude alone, so the text of `forecast` showed 1000.08, 1000.1 and
1000.12 all as `1000.1`. It now adds digits until the different numbers of each row print differently. `--json` was correct. Test: `ResultTableTest`.
