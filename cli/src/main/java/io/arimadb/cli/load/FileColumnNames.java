package io.arimadb.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.cli.load.file.InputFile;
import io.arimadb.expression.SqlLimits;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Gives each column of a file a name that a table can have. */
final class FileColumnNames {
    private FileColumnNames() {}

    /**
     * Returns the names.
     *
     * @param givenNames replace the header's names, unless empty
     * @param defaultNames the first of these lists whose size fits names the columns of a file without a header
     */
    static List<String> chooseNames(
            InputFile input,
            List<String> givenNames,
            List<List<String>> defaultNames,
            Consumer<String> noticeConsumer) {
        List<String> names = givenNames.isEmpty() ? input.getHeader() : givenNames;
        if (names.isEmpty() && !input.getSample().isEmpty()) {
            int width = input.getSample().getFirst().cells().size();
            names = defaultNames.stream()
                    .filter(list -> list.size() == width)
                    .findFirst()
                    .orElse(Collections.nCopies(width, ""));
        }
        List<String> validNames = new ArrayList<>();
        for (String name : names) {
            String truncatedName = truncateName(name);
            if (!truncatedName.equals(name)) {
                noticeConsumer.accept("the column name \"%s\" is truncated to \"%s\"; to choose names, pass --columns"
                        .formatted(name, truncatedName));
            }
            validNames.add(name.isEmpty() ? "column_" + (validNames.size() + 1) : truncatedName);
        }
        return validNames;
    }

    /** Keeps the whole characters that fit in an identifier, as PostgreSQL does. */
    static String truncateName(String name) {
        CharBuffer characters = CharBuffer.wrap(name);
        UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(SqlLimits.MAX_IDENTIFIER_BYTES), true);
        return name.substring(0, characters.position());
    }
}
