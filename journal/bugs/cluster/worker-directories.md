# Workers accepted shared, aliased and unconfigured directories

Cases: `operator_shared_worker_directory`, `operator_segment_directories`. Found by a model testing the operator's procedures.

## How it showed

Three workers on one directory acknowledged one file as three replicas, and a second worker got the only files deleted as surplus. Two
segments that linked to one directory deleted every block as its own duplicate at the next start. A lower `--segments` hid rows.

## Cause

Nothing locked or compared the directories.

## Fix

`DataDirectory` runs before anything else is opened. It compares the file keys of all segments and of their `blocks` directories,
refuses an unconfigured segment that has blocks, and locks the data directory and each `blocks` directory. The lock is inside `blocks`,
so that a link at either level is covered.

## Tests

`DataDirectoryTest`.

## Cost

The file system must support POSIX locks, as for a coordinator.
