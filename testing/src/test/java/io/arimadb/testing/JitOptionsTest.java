package io.arimadb.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The JVM ignores a compile command whose pattern matches no class, so a move or a rename would silently lose it. */
class JitOptionsTest {
    /** All patterns end in a wildcard. The JDK's classes are not on the class path. */
    private static final Pattern CLASS_PREFIX =
            Pattern.compile("CompileCommand=\\w+,((?!java\\.|com\\.sun\\.)[\\w.]+)\\*::");

    /** A loop generator defines classes of this name in its own package, at run time. */
    private static final String GENERATED_NAME = "GeneratedLoop";

    @Test
    void everyCompileCommandMatchesAClass() throws IOException {
        List<String> classNames = ClassPath.from(getClass().getClassLoader()).getAllClasses().stream()
                .map(ClassPath.ClassInfo::getName)
                .filter(name -> !name.contains("Test"))
                .toList();
        List<String> prefixes = new ArrayList<>();
        for (Path file : RepositoryFiles.listFiles(".options")) {
            CLASS_PREFIX.matcher(Files.readString(file)).results().forEach(match -> prefixes.add(match.group(1)));
        }

        assertThat(prefixes).contains("io.arimadb.model.", "io.arimadb.model.kernel." + GENERATED_NAME);
        for (String prefix : prefixes) {
            Pattern expected = prefix.endsWith(GENERATED_NAME)
                    ? Pattern.compile(Pattern.quote(prefix.replace(GENERATED_NAME, "")) + "\\w*LoopGenerator")
                    : Pattern.compile(Pattern.quote(prefix) + ".*");
            assertThat(classNames.stream().anyMatch(expected.asMatchPredicate()))
                    .as("a class matches %s", prefix)
                    .isTrue();
        }
        assertThat(RepositoryFiles.ROOT.resolve("model/src/main/java/io/arimadb/model/kernel/LoopCompiler.java"))
                .content()
                .contains('"' + GENERATED_NAME + '"');
    }
}
