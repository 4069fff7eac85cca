package io.arimadb.cli.load;

import static io.arimadb.expression.type.TextValues.quoteForMessage;

import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.cli.load.file.Row;
import java.util.ArrayList;
import java.util.List;

/** The notes and totals after the last data row so far. They are invalid rows if another data row follows. */
final class Footer {
    static final int MAX_ROW_COUNT = 20;

    /** What an invalid row is, if no data row follows. */
    enum Kind {
        DATA,
        NOTE,
        /** A reading without a time, which may be a total without a label. */
        UNTIMED
    }

    private record Note(Row row, InvalidInputException error, Kind kind) {}

    private final List<Note> notes = new ArrayList<>();
    private boolean hasDataRow;

    void recordDataRow() {
        throwFirstError();
        hasDataRow = true;
    }

    /** Records a row that failed with {@code error}, or throws the first error if it is {@link Kind#DATA}. */
    void recordInvalidRow(Row row, InvalidInputException error, Kind kind) {
        notes.add(new Note(row, error, kind));
        if (kind == Kind.DATA || notes.size() > MAX_ROW_COUNT) {
            throwFirstError();
        }
    }

    /** Continues with the next part of the file. */
    void append(Footer next) {
        if (next.hasDataRow) {
            recordDataRow();
        }
        next.notes.forEach(note -> recordInvalidRow(note.row, note.error, note.kind));
    }

    /** Reports the skipped rows at the end of {@code file}. */
    void reportNotes(SourceFile file) {
        if (!hasDataRow) {
            throwFirstError();
        }
        List<Note> untimedRows =
                notes.stream().filter(note -> note.kind == Kind.UNTIMED).toList();
        if (untimedRows.size() > 1) {
            throw untimedRows.getFirst().error;
        }
        if (untimedRows.size() == 1 && file.options().lastRow != LoadOptions.LastRow.TOTAL) {
            throw new InvalidInputException(
                    "%s; if the row is a total, pass --last-row total",
                    untimedRows.getFirst().error.getMessage());
        }
        notes.forEach(note -> reportSkippedRow(file, note.row, "the footer"));
    }

    static void reportSkippedRow(SourceFile file, Row row, String description) {
        file.noticeConsumer()
                .accept("%s: skipping %s %s"
                        .formatted(
                                file.input().describeLocation(row),
                                description,
                                quoteForMessage(String.join(" ", row.cells()).strip())));
    }

    private void throwFirstError() {
        if (!notes.isEmpty()) {
            throw notes.getFirst().error;
        }
    }
}
