# A user could get the searches of another of the same name

It has no script. It was admitted in the documents.

## Symptom

At a restore, a user who already existed got the tables, privileges and searches of the backup's user of that name. A name that
was reused before 0.3.0 keeps the former user's searches.

## Cause

A restore matched users by name. Releases before 0.3.0 stored no user id.

## Fix

A restore fails with 42710 if an existing user has the name, but not the identity, of one of the backup's. It checks at its start
and again in the record that publishes it (catalog format 6); a first version checked just before that record, and missed a user who was
created in between. Users from before 0.3.0 all have the id 0, so they also need the same salted verifier. Administrators are exempt: they gain no right, and the restoring one must exist.

The old names cannot be fixed. Take two histories of 0.2.0: in one, alice submits a search; in the other she does, and is then
dropped and created again with the same verifier. Once a snapshot has replaced the log, their users and searches are equal, but
the search must keep its owner in the first and lose it in the second. [user-and-table-identity.md](../../user-and-table-identity.md)
lists the other evidence that was examined. Dropping and creating the user once more separates them.

## Test

`CatalogRestoreTest.refusesToGiveAnExistingUserTheRightsOfABackedUpOne` and the two tests after it.
The old names have no test, since the information was never stored. The two tests that restored over an existing user now make that user
an administrator.

## Cost

Users that were created before a restore must be dropped if the backup has their names.

## Failed or rejected attempts

Rejected on paper: orphaning the searches of every user without an id would take their own searches from all users of an upgraded
cluster.
