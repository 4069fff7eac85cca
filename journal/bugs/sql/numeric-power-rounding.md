# Powers, roots and quotients of numerics were rounded wrongly

Case: `sql_numeric_power_rounding`. Found by a model testing SQL; the siblings by a seeded comparison with PostgreSQL 15.

## Symptom

For a stored 2.03, `floor(n ^ 2 * 1000000)` was 4120899. `round(n / 12 * 3, 2)` of -495.98 was -123.99. `sqrt(n * n) = n` was false for
240 of 2,000 values. Release 0.4.0 had these right.

## Cause

The [decimal operators](numeric-arithmetic.md) stopped cutting a value to 15 digits before rounding it. That had hidden the errors
of `^`, `sqrt` and the logarithms, which stayed binary, and the error of a rounded quotient, which a product magnifies.

## Fix

`DecimalArithmetic` computes powers to multiples of 0.5, and square roots, in decimal. A logarithm is exact if it is an integer, and
uses the decimal distance from 1. An operand of more than 15 digits stands for the interval that rounds to it. If the operator maps
that interval onto a number that ends by the 15th digit, that number is the result.

Of 300 random expressions on 2,000 rows, 13,019 results differed where PostgreSQL's had at most 15 digits, and then 1,025. In the sample
that was read, one for each expression, a quotient or root does not terminate, and PostgreSQL rounds it at another digit.

## Test

`NumericArithmeticTest.functionsComputeInDecimal` and `roundingErrorOfAQuotientCancels`.

## Cost

`sqrt`, `ln` and `log` of a numeric are Java calls, and an operator on a quotient computes twice. On 3e6 rows and a loaded machine, one
run each, `sqrt(n)` went from 0.6 to 4.1 s, `log(n + 1)` from 0.6 to 3.0 s, and `n / 3 * 7` from 1.9 to 4.8 s.

## Failed or rejected attempts

Both on paper. A tolerance of 2 ulp in rounding would move the last microsecond of an hour into the next one in `floor(epoch / 3600)`,
from late 2029. An interval around the shortest decimal, instead of around the binary value, would make `x * 1 = x` false.
