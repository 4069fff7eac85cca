package io.arimadb.model;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Order.Factor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Parses the order list of a search, such as {@code (0..3,1,0..2); (2,0,1)(0..1,1,1)[48]}. */
public final class OrderList {
    public static final int MAX_ORDER_COUNT = 256;
    public static final int MAX_TEXT_LENGTH = 16_384;

    private static final String RANGE = "\\s*+(\\d{1,9})\\s*+(?:\\.\\.\\s*+(\\d{1,9})\\s*+)?";
    private static final Pattern FACTOR = Pattern.compile(
            "\\(" + RANGE + "," + RANGE + "," + RANGE + "\\)\\s*+(?:\\[\\s*+(?<period>\\d{1,9})\\s*+]\\s*+)?");

    /** p, d, q and the period. */
    private static final int FIELDS_PER_FACTOR = 4;

    private OrderList() {}

    /** Returns the distinct orders of {@code text} as listed, with the last range of an entry varying fastest. */
    public static List<Order> parse(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the order list has " + text.length() + " characters; the limit is " + MAX_TEXT_LENGTH);
        }
        Set<Order> orders = new LinkedHashSet<>();
        for (String entry : Splitter.on(';').trimResults().omitEmptyStrings().split(text)) {
            for (List<Integer> fields : Lists.cartesianProduct(parseFields(entry))) {
                orders.add(createOrder(fields));
                checkOrderCount(orders.size());
            }
        }
        if (orders.isEmpty()) {
            throw createSyntaxError(text, "the list is empty");
        }
        return List.copyOf(orders);
    }

    /** Returns the values that each field of each factor takes. */
    private static List<List<Integer>> parseFields(String entry) {
        List<List<Integer>> fields = new ArrayList<>();
        Matcher matcher = FACTOR.matcher(entry);
        long orderCount = 1;
        for (int position = 0; position < entry.length(); position = matcher.end()) {
            if (!matcher.region(position, entry.length()).lookingAt()) {
                throw createSyntaxError(entry, "expected (p,d,q) at character " + (position + 1));
            }
            for (int group = 1; group < 7; group += 2) {
                int first = Integer.parseInt(matcher.group(group));
                int last = matcher.group(group + 1) == null ? first : Integer.parseInt(matcher.group(group + 1));
                if (last < first) {
                    throw createSyntaxError(entry, "the range " + first + ".." + last + " is empty");
                }
                orderCount *= last - first + 1;
                checkOrderCount(orderCount);
                fields.add(IntStream.rangeClosed(first, last).boxed().toList());
            }
            String period = matcher.group("period");
            if (period == null && position > 0) {
                throw createSyntaxError(entry, "a seasonal factor needs a period in brackets");
            }
            fields.add(List.of(period == null ? 1 : Integer.parseInt(period)));
        }
        return fields;
    }

    private static Order createOrder(List<Integer> fields) {
        List<Factor> factors = new ArrayList<>();
        for (List<Integer> factor : Lists.partition(fields, FIELDS_PER_FACTOR)) {
            factors.add(new Factor(factor.get(0), factor.get(1), factor.get(2), factor.get(3)));
        }
        factors.sort(Comparator.comparingInt(Factor::period));
        if (factors.getFirst().period() != 1) {
            factors.addFirst(new Factor(0, 0, 0, 1));
        }
        return new Order(factors);
    }

    private static void checkOrderCount(long orderCount) {
        if (orderCount > MAX_ORDER_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the order list has at least " + orderCount + " orders; the limit for one search is "
                            + MAX_ORDER_COUNT);
        }
    }

    private static ArimadbException createSyntaxError(String entry, String reason) {
        return new ArimadbException(
                ErrorCode.INVALID_PARAMETER_VALUE,
                "malformed order \"" + entry + "\": " + reason
                        + "; write orders such as (0..3,1,0..2); (2,0,1)(0,1,1)[48]");
    }
}
