# Classes in a regular expression's brackets matched other characters, or failed

**Found by** a model that compared the fixes after 0.6.0 with PostgreSQL 15.

**Symptom.** `[\d()]` also matched `?` and `=`, so a `DELETE` removed other rows (not in any release). Extracting a match of `([\d.]+) (kW|MW)` or `(^|[[:space:]])b` failed with `XX000`.

**Cause.** `\d` in brackets became a nested Java class, but `RegexParser` and the code that makes a match interruptible end a class at its first `]`. `RegexParser` also compiled a group without the
pattern's flags, which POSIX classes need.

**Fix.** `\d`, `\D` and `[:digit:]` in brackets become ranges. A range that ends at one of them is refused, as in PostgreSQL. The group is compiled with the flags.

**Test.** `RegexFunctionsTest`.

**Cost.** Only the pattern's translation changes. It was not timed.
