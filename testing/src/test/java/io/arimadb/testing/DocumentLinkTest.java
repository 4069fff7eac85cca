package io.arimadb.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DocumentLinkTest {
    private static final Pattern CODE = Pattern.compile("(?s:```.*?```)|`[^`\n]*`");
    private static final Pattern LINK = Pattern.compile("]\\((?!https?:|\\d+,)([^)#\\s]*)(?:#([^)]*))?\\)");
    private static final Pattern HEADING = Pattern.compile("^#+ (.*)", Pattern.MULTILINE);
    private static final Pattern CITED_PAGE = Pattern.compile("\\b(?:docs|journal)/[\\w./-]+\\.md");

    @Test
    void linksLeadToExistingFilesAndHeadings() throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        List<Path> pages = RepositoryFiles.listFiles(".md");
        for (Path page : pages) {
            String text = CODE.matcher(Files.readString(page)).replaceAll("");
            for (var link : LINK.matcher(text).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
                    brokenLinks.add(page + ": " + link.group());
                }
            }
        }

        assertThat(pages).contains(RepositoryFiles.ROOT.resolve("README.md"));
        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void pagesThatSourcesCiteExist() throws IOException {
        List<String> missingPages = new ArrayList<>();
        for (Path file : RepositoryFiles.listFiles(".java", ".proto", ".options", ".py")) {
            CITED_PAGE
                    .matcher(Files.readString(file))
                    .results()
                    .filter(page -> !Files.exists(RepositoryFiles.ROOT.resolve(page.group())))
                    .forEach(page -> missingPages.add(file + ": " + page.group()));
        }

        assertThat(missingPages).isEmpty();
    }

    @Test
    void journalIndexListsEveryEntryAndBugDirectory() throws IOException {
        Path journal = RepositoryFiles.ROOT.resolve("journal");
        List<String> targets = RepositoryFiles.listFiles(".md").stream()
                .filter(page -> page.startsWith(journal) && !page.endsWith("README.md"))
                .map(page -> "(" + journal.relativize(page.getParent().equals(journal) ? page : page.getParent()) + ")")
                .toList();

        assertThat(Files.readString(journal.resolve("README.md"))).contains(targets);
    }

    /** Follows GitHub's rule: lower case, without punctuation, and hyphens for spaces. */
    private static List<String> listAnchors(Path page) throws IOException {
        return HEADING.matcher(Files.readString(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }
}
