package io.arimadb.cli.load.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Strings;
import com.google.common.collect.Range;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.dhatim.fastexcel.reader.CellAddress;

/**
 * What the worksheet reader cannot take from a workbook's XML itself.
 *
 * @param readablePath the workbook, or a temporary copy in which ISO date cells, which the reader rejects, are text
 * @param isCalculated false if the workbook's writer left the formulas to the application that opens it
 * @param sheets by the id of their relationship to the workbook
 */
record WorkbookArchive(Path readablePath, boolean isCalculated, boolean hasStyles, Map<String, SheetEntry> sheets) {
    /** {@code hasEmptyPlaceholders} if a formula has an empty result that is no string, which no calculation gives. */
    record SheetEntry(String name, boolean hasIsoDates, boolean hasEmptyPlaceholders, List<MergedRange> mergedRanges) {}

    /** A merged cell with a {@code reference} such as A2:A49. Rows count from 1, and columns from 0. */
    record MergedRange(String reference, Range<Long> rows, Range<Integer> columns) {}

    private interface ElementVisitor {
        void visitElement(XMLStreamReader element) throws XMLStreamException;
    }

    private static final Pattern CELL_RANGE =
            Pattern.compile("(?<first>[A-Z]{1,3}\\d{1,9}):(?<last>[A-Z]{1,3}\\d{1,9})");
    private static final Pattern ISO_DATE_CELL = Pattern.compile("(<(\\w+:)?c\\s[^<>]*\\bt=)[\"']d[\"']");

    static WorkbookArchive open(Path path) throws IOException {
        try (ZipFile archive = new ZipFile(path.toFile())) {
            ZipEntry workbook = archive.stream()
                    .filter(entry -> entry.getName().matches("xl/workbook\\d*\\.xml"))
                    .findFirst()
                    .orElseThrow(() -> new InvalidInputException(
                            "%s is a ZIP archive, or a spreadsheet in another format than .xlsx; extract it, or save it as .xlsx or CSV",
                            path));
            Map<String, String> targets = new HashMap<>();
            visitElements(archive, workbook.getName().replace("xl/", "xl/_rels/") + ".rels", element -> {
                if (getAttribute(element, "Type").endsWith("/worksheet")) {
                    String target = getAttribute(element, "Target");
                    targets.put(
                            getAttribute(element, "Id"), target.startsWith("/") ? target.substring(1) : "xl/" + target);
                }
            });
            Map<String, SheetEntry> sheets = new HashMap<>();
            for (Map.Entry<String, String> target : targets.entrySet()) {
                sheets.put(target.getKey(), scanSheet(archive, target.getValue()));
            }
            List<ZipEntry> sheetsWithDates = sheets.values().stream()
                    .filter(SheetEntry::hasIsoDates)
                    .map(sheet -> archive.getEntry(sheet.name))
                    .toList();
            Set<String> recalculationFlags = new HashSet<>();
            visitElements(
                    archive,
                    workbook.getName(),
                    element -> recalculationFlags.add(getAttribute(element, "fullCalcOnLoad")));
            return new WorkbookArchive(
                    sheetsWithDates.isEmpty() ? path : copyWithTextDates(archive, sheetsWithDates),
                    Collections.disjoint(recalculationFlags, Set.of("1", "true")),
                    archive.stream().anyMatch(entry -> entry.getName().matches("(?i).*styles[^/]*\\.xml")),
                    sheets);
        }
    }

    SheetEntry getSheet(String sheetId) throws IOException {
        SheetEntry sheet = sheets.get(sheetId);
        if (sheet == null) {
            throw new IOException("the relationship " + sheetId + " is not a worksheet");
        }
        return sheet;
    }

    private static SheetEntry scanSheet(ZipFile archive, String name) throws IOException {
        Set<String> cellTypes = new HashSet<>();
        List<MergedRange> mergedRanges = new ArrayList<>();
        var state = new Object() {
            boolean isString;
            boolean hasFormula;
            boolean hasEmptyPlaceholders;
        };
        visitElements(archive, name, element -> {
            if (element.getLocalName().equals("c")) {
                String type = getAttribute(element, "t");
                cellTypes.add(type);
                state.isString = type.equals("str");
                state.hasFormula = false;
            } else if (element.getLocalName().equals("f")) {
                state.hasFormula = true;
            } else if (element.getLocalName().equals("v") && state.hasFormula && !state.isString) {
                state.hasEmptyPlaceholders |= element.getElementText().isEmpty();
            } else if (element.getLocalName().equals("mergeCell")) {
                Matcher range = CELL_RANGE.matcher(getAttribute(element, "ref").replace("$", ""));
                if (range.matches()) {
                    CellAddress first = new CellAddress(range.group("first"));
                    CellAddress last = new CellAddress(range.group("last"));
                    mergedRanges.add(new MergedRange(
                            range.group(),
                            Range.encloseAll(List.of(first.getRow() + 1L, last.getRow() + 1L)),
                            Range.encloseAll(List.of(first.getColumn(), last.getColumn()))));
                }
            }
        });
        return new SheetEntry(name, cellTypes.contains("d"), state.hasEmptyPlaceholders, mergedRanges);
    }

    private static void visitElements(ZipFile archive, String name, ElementVisitor visitor) throws IOException {
        ZipEntry entry = archive.getEntry(name);
        if (entry == null) {
            throw new IOException("the entry " + name + " is missing");
        }
        XMLInputFactory factory = XMLInputFactory.newFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        try (InputStream input = archive.getInputStream(entry)) {
            XMLStreamReader reader = factory.createXMLStreamReader(input);
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamConstants.START_ELEMENT) {
                    visitor.visitElement(reader);
                }
            }
        } catch (XMLStreamException e) {
            throw new IOException(name + ": " + e.getMessage(), e);
        }
    }

    private static String getAttribute(XMLStreamReader element, String name) {
        return Strings.nullToEmpty(element.getAttributeValue(null, name));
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
