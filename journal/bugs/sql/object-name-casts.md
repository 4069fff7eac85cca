# Casts to `regclass`, `regtype` and `regnamespace` misread names

No script. A model fixing SQL found the first symptom, and the others came from comparing its siblings with PostgreSQL 15.

`'pg_catalog.t'::regclass` and `pg_table_size('pg_catalog.t')` found `public.t`, and `'t'::regclass` ignored `search_path`, because the
schema was removed unread. `'int'::regtype`, `'PUBLIC'::regnamespace`, an unknown type or schema and an unknown oid were NULL.
`to_regclass` and `to_regtype` printed an oid instead of a name.

The macros of `catalog_functions.sql` now compare all parts of a name, read a type name with the parser of CREATE TABLE, and raise
42704 or 3F000. Test: "Names of relations, types and schemas" in `queries.sql` of `DifferentialQueryTest`.

A model testing that fix (`interval_tags_and_object_names`) found two regressions: `GROUP BY to_regclass(x)` failed, and so did
`'jsonb'::regtype`. An oid is now grouped together with its name, and the common standard types have their oids. It also found that `'23'::regtype`
failed, and that non-ASCII capitals were folded.

The name was still chosen by the syntax of the outermost select list, so a CTE, `coalesce`, a UNION or `||` showed the oid. The three types are now
values of `SqlType`, which travel with the oid. Test: `DifferentialQueryTest.showsTheNameOfAnObjectFromASubquery`. Cost: such a result column is text, so it sorts
by name, and needs `::oid` to be inserted as a number. An array of them in a result is refused with 0A000.

A model testing that (`regclass_displayed_too_early`) found the name where the oid is needed. A pushed-down condition and `GROUP BY 1` now use the oid. INSERT into an integer column,
a DELETE's bound and a window function's result still failed in release 0.5.1, but not in 0.5.0. A result column now says that it shows an object's name, and `ObjectAssignments` selects
the oid instead unless the target column is text. The name of a window function's result is looked up in an outer query. Tests: `assignsTheOidOfAnObjectToAnIntegerColumn` and
`columnTypeChoosesBetweenTheOidAndTheNameOfAnObject` in `AssignmentTest`, and `DifferentialQueryTest.showsTheNameOfAnObjectFromAWindowFunction`. Cost: such an INSERT or DELETE is planned twice.

A number that is cast, as in `23::regtype`, becomes its name at once, so assigning it to an integer column failed with 22P02 (`oid_cast_not_assigned`, found by a model testing
the last fix). Clients use that value as text, so it stays a name, and a cast to an integer or oid looks it up again. A first version missed `-`, the name of oid 0 (`zero_oid_cast_not_assigned`). Test: `AssignmentTest.assignsANumberThatIsCastToRegtype`.

`regproc` still checks no name, and `format_type` prints no modifier, since no column has one.
