# A numeric column merged long identifiers

A `numeric(18,0)` column stored 871687120000000011 and 871687120000000012 as 871687120000000000, by INSERT or COPY. Two different literals of 21 digits were equal.

**Rule.** An exact number is refused with `22003` where it would become a double that prints as another number. A limit of 15 digits was the alternative, but it
would refuse the 17 digits that a client prints for a double, which lose nothing.

A long literal raises its error only when it is evaluated as a `numeric`. Raising it during translation would refuse `3.14159265358979323846::float8`.

**Cost.** A dump with quotients of 20 digits needs a column of `double precision`. COPY parses a `numeric` field of over 15 characters twice.

Comparisons were [fixed later](numeric-compared-as-double.md).

Test: `NumericPrecisionTest`.
