package io.arimadb.sql.query.plan;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableSet;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.Literals;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the scales that depend on a query's parameter values. A numeric is exact only if its scale is known at compile
 * time, so a query is compiled again for the scales of its values.
 */
public final class ParameterScales {
    private final ImmutableSet<Integer> usedNumbers;

    /** The parameters in the second argument of {@code round} or {@code trunc}. */
    private final ImmutableSet<Integer> digitCountNumbers;

    ParameterScales(Node query) {
        usedNumbers = findParameterNumbers(Stream.of(query));
        digitCountNumbers =
                findParameterNumbers(query.findAll(node -> node.isCallOf("round") || node.isCallOf("trunc")).stream()
                        .flatMap(call -> call.getArguments().stream().skip(1)));
    }

    /** Returns the scales by parameter number. A numeric that cannot be exact has none, and must fit in a double. */
    public Map<Integer, Integer> findScales(List<PgType> types, List<@Nullable Object> values) {
        Map<Integer, Integer> scales = new HashMap<>();
        for (int number : usedNumbers) {
            PgType type = types.get(number - 1);
            Object value = values.get(number - 1);
            if (type == PgType.NUMERIC || type.getElementType() == PgType.NUMERIC) {
                List<?> elements = value instanceof List<?> list ? list : Collections.singletonList(value);
                List<Integer> elementScales = elements.stream()
                        .filter(Objects::nonNull)
                        .map(element -> element instanceof BigDecimal decimal
                                ? Literals.getNumericType(decimal).scale()
                                : -1)
                        .toList();
                if (elementScales.stream().allMatch(scale -> scale >= 0)) {
                    scales.put(number, elementScales.stream().reduce(0, Math::max));
                } else {
                    elements.forEach(Casts::checkFitsInDouble);
                }
            } else if (digitCountNumbers.contains(number)
                    && (value instanceof Short || value instanceof Integer || value instanceof Long)
                    && ((Number) value).longValue() == ((Number) value).shortValue()) {
                scales.put(number, ((Number) value).intValue());
            }
        }
        return scales;
    }

    private static ImmutableSet<Integer> findParameterNumbers(Stream<Node> trees) {
        return trees.flatMap(tree -> tree.findAll(node -> node.hasClass("PARAMETER")).stream())
                .map(Compiler::getNumber)
                .collect(toImmutableSet());
    }
}
