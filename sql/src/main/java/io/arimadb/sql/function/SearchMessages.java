package io.arimadb.sql.function;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The warnings and errors of a finished search, each once, since its orders usually share them. */
public final class SearchMessages {
    private static final int MAX_ERROR_COUNT = 3;

    /** The columns of {@code arima_fits} with these names. */
    public record Fit(
            String model, @Nullable String error, @Nullable String warning) {}

    private SearchMessages() {}

    public static List<String> describeSearch(List<Fit> fits) {
        List<String> messages = new ArrayList<>(fits.stream()
                .map(Fit::warning)
                .filter(Objects::nonNull)
                .distinct()
                .toList());
        Map<String, List<String>> modelsByError = new LinkedHashMap<>();
        for (Fit fit : fits) {
            if (fit.error != null) {
                modelsByError.computeIfAbsent(fit.error, _ -> new ArrayList<>()).add(fit.model);
            }
        }
        modelsByError.entrySet().stream()
                .limit(MAX_ERROR_COUNT)
                .forEach(entry ->
                        messages.add(nameOrders(entry.getValue(), fits.size()) + " failed: " + entry.getKey()));
        List<String> otherModels = modelsByError.values().stream()
                .skip(MAX_ERROR_COUNT)
                .flatMap(List::stream)
                .toList();
        if (!otherModels.isEmpty()) {
            messages.add(
                    nameOrders(otherModels, fits.size()) + " also failed; the column error of arima_fits says why");
        }
        return messages;
    }

    private static String nameOrders(List<String> models, int fitCount) {
        if (models.size() == 1) {
            return models.getFirst();
        }
        return models.size() == fitCount
                ? "all " + fitCount + " orders"
                : models.size() + " orders, such as " + models.getFirst() + ",";
    }
}
