# An archive unpacked over an earlier release ran a mixture of both

Case: `operator_archive_over_old_release`. Found by a model testing the operator's tools.

The jars' names contain their versions, so the earlier ones stayed, and the class path was `lib/*`. The cluster then failed with
`NoSuchMethodError`, depending on the order of the directory.

**Fix.** The archive lists its jars, and the launcher uses that list.

**Test.** `bin/test-install` adds a jar to an unpacked archive, and requires that it is not on the class path.
