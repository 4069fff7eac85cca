# A typed expression tree

## Problem

The translator produced only DuckDB text, so nothing else could use what it had resolved. Predicates were interpreted three
times: by the translator, by pushdown on DuckDB's JSON nodes (with its own rules for operators, negation and comparable types),
and by DELETE on its own syntax tree. Filters and projections that workers evaluate in Java would have been a fourth.

## Design

`BoundExpression`, in the module `expression`, is a sealed tree in which each node has its `SqlType`.

| Class | Job |
|---|---|
| `ExpressionTranslator`, `PredicateTranslator` | Resolve names, overloads and casts, and build the tree |
| `DuckDbPrinter`, `DuckDbCasts` | Print it. A node's SQL is kept beside it in `Expr`, so each node is printed once |
| `ColumnCondition` | Reduce a predicate on one column and parameters to the matching ranks, and whether NULL matches |
| `ScanCondition`, `DeleteBinder` | Bind a WHERE term of a query, or the condition of a DELETE, for that analysis |

Subqueries, aggregates, windows, arrays, rows, COALESCE, NULLIF, casts with modifiers, catalog functions, time texts and
computed intervals are still an `Opaque` leaf of DuckDB text, which hides its operands.

## Options

None was timed. They were compared by reading what each would change.

- **Push down after translating the whole statement.** This is the usual order, but a source's columns depend on what is pushed
  into it (an aggregate replaces them), and the translator needs the columns. Pushdown therefore stays first, and binds each term
  on its own. `PredicateTranslator` takes the translation of operands as a function, so both callers share it.
- **Evaluate a term's constants from their trees.** A constant can be a subquery on a common table, which is opaque. Each operand
  other than the column therefore becomes a `Parameter`, like an InitPlan of PostgreSQL, and is compiled as before. That can cost a
  call of DuckDB, so a term is bound twice: with untyped parameters to find its form, and with the real types if the form can be pushed.
- **Apply the translator's casts to the constant.** A `numeric` parameter or a literal of more than 20 digits is a double in DuckDB,
  whereas `KeySet` compares it exactly. The analysis drops the casts that a comparison added, which is why `Cast` marks them: a written
  `ts::real` must not be dropped. An IN list keeps them, since all candidates choose its type.
- **Parse DELETE with DuckDB and the translator.** A DELETE may list about 100,000 keys, and a query may have 50,000 tokens. DELETE
  keeps its parser, which also decides what it refuses, and binds that syntax tree itself.
- **A BETWEEN node.** Each bound is compared in its own type, so the operand has two casts. It is an AND, as in PostgreSQL.
- **Push OR and IN down.** The analysis handles them for DELETE, but a `ColumnFilter` makes one pass for each range, and a scan
  one request. They stay in DuckDB until those costs are bounded.

## What failed

Adding `<>` to `ComparisonOperator` made the old pushdown take it for a range, since membership in the enum had been its test.
`PushdownEquivalenceTest` failed in 13 cases. DELETE's parser relied on the same thing. It now asks for an interval bound.

## What changed

The translator's type check now also covers the time column. `ts > true` fails when it is prepared instead of when it runs, with the
same SQLSTATE, and `ts > NULL::boolean` fails as in PostgreSQL instead of returning no rows. A constant of a string type is still
read as a literal of the time column's type.
