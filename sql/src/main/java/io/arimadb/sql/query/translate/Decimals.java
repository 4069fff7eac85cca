package io.arimadb.sql.query.translate;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.arimadb.expression.type.SqlType;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;

/** Finds the calls on {@code numeric} whose result has a scale that is known before execution, and so can be exact. */
final class Decimals {
    /** Leaves 20 of a DECIMAL's digits before the point. */
    private static final int MAX_COMPUTED_SCALE = 18;

    private Decimals() {}

    static Optional<Call> findExactCall(Signature signature, List<Expr> arguments) {
        String name = signature.name();
        if (!signature.result().equals("numeric") || arguments.isEmpty()) {
            return Optional.empty();
        }
        if (signature.parameters().equals(List.of("numeric", "int4"))) {
            return findRounding(name, CastTranslator.castToNumeric(arguments.getFirst()), arguments.getLast());
        }
        List<Expr> operands =
                arguments.stream().map(CastTranslator::castToNumeric).toList();
        if (!operands.stream().allMatch(operand -> operand.type().isDecimal())) {
            return Optional.empty();
        }
        SqlType commonType = Coercions.getCommonType(operands, name);
        int productScale =
                operands.stream().mapToInt(operand -> operand.type().scale()).sum();
        return Optional.ofNullable(
                switch (name) {
                    case "sum" -> new Call("<<sum({0})>>", arguments, commonType);
                    case "+", "-", "abs", "@" ->
                        new Call(signature.template(), Coercions.castAll(operands, commonType), commonType);
                    case "%", "mod" -> new Call("{0} % {1}", Coercions.castAll(operands, commonType), commonType);
                    case "*" ->
                        productScale <= MAX_COMPUTED_SCALE
                                ? new Call(signature.template(), operands, SqlType.ofDecimal(productScale))
                                : null;
                    case "sign", "floor", "ceil", "ceiling", "round", "trunc" ->
                        new Call(name + "({0})", operands, SqlType.ofDecimal(0));
                    default -> null;
                });
    }

    /** Rounding to a literal number of digits gives an exact result even from a double, and keeps trailing zeros. */
    private static Optional<Call> findRounding(String name, Expr operand, Expr digits) {
        Integer scale = Ints.tryParse(Strings.nullToEmpty(digits.literal()));
        if (scale == null || scale > MAX_COMPUTED_SCALE || scale < -MAX_COMPUTED_SCALE) {
            return Optional.empty();
        }
        String template = operand.type().isDecimal()
                ? "%s({0}, %d)".formatted(name, scale)
                : "java_format_rounded({0}, %d, '%s')"
                        .formatted(scale, name.equals("round") ? RoundingMode.HALF_UP : RoundingMode.DOWN);
        return Optional.of(new Call(
                template,
                List.of(operand, Literals.createNumber(scale.toString())),
                SqlType.ofDecimal(Math.max(0, scale))));
    }
}
