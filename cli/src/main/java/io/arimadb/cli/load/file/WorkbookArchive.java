package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.arimadb.cli.client.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Scanner;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * What the worksheet reader cannot take from a workbook's XML itself.
 *
 * @param readablePath the workbook, or a temporary copy in which ISO date cells, which the reader rejects, are text
 * @param isCalculated false if the workbook's writer left the formulas to the application that opens it
 */
record WorkbookArchive(Path readablePath, boolean isCalculated) {
    private static final int SCANNED_BYTES = 1 << 20;
    private static final Pattern ISO_DATE_CELL = Pattern.compile("(<(\\w+:)?c\\s[^<>]*\\bt=)[\"']d[\"']");
    private static final Pattern UNCALCULATED = Pattern.compile("fullCalcOnLoad=[\"'](1|true)");

    static WorkbookArchive open(Path path) throws IOException {
        try (ZipFile archive = new ZipFile(path.toFile())) {
            ZipEntry workbook = archive.stream()
                    .filter(entry -> entry.getName().matches("xl/workbook\\d*\\.xml"))
                    .findFirst()
                    .orElseThrow(() -> new InvalidInputException(
                            "%s is a ZIP archive, or a spreadsheet in another format than .xlsx; extract it, or save it as .xlsx or CSV",
                            path));
            List<ZipEntry> sheetsWithDates = new ArrayList<>();
            for (ZipEntry entry : Collections.list(archive.entries())) {
                if (entry.getName().startsWith("xl/worksheets/") && findPattern(archive, entry, ISO_DATE_CELL)) {
                    sheetsWithDates.add(entry);
                }
            }
            return new WorkbookArchive(
                    sheetsWithDates.isEmpty() ? path : copyWithTextDates(archive, sheetsWithDates),
                    !findPattern(archive, workbook, UNCALCULATED));
        }
    }

    private static boolean findPattern(ZipFile archive, ZipEntry entry, Pattern pattern) throws IOException {
        try (InputStream input = archive.getInputStream(entry)) {
            return pattern.matcher(new String(input.readNBytes(SCANNED_BYTES), ISO_8859_1))
                    .find();
        }
    }

    private static Path copyWithTextDates(ZipFile archive, List<ZipEntry> sheets) throws IOException {
        Path directory = Files.createTempDirectory("arimadb-load");
        directory.toFile().deleteOnExit();
        Path copy = Files.copy(Path.of(archive.getName()), directory.resolve("copy.xlsx"));
        copy.toFile().deleteOnExit();
        copy.toFile().setWritable(true);
        try (FileSystem target = FileSystems.newFileSystem(copy)) {
            for (ZipEntry sheet : sheets) {
                try (Scanner tags = new Scanner(archive.getInputStream(sheet), ISO_8859_1).useDelimiter("(?=<)");
                        Writer writer = Files.newBufferedWriter(target.getPath(sheet.getName()), ISO_8859_1)) {
                    while (tags.hasNext()) {
                        writer.write(ISO_DATE_CELL.matcher(tags.next()).replaceFirst("$1\"str\""));
                    }
                    if (tags.ioException() != null) {
                        throw tags.ioException();
                    }
                }
            }
        }
        return copy;
    }
}
