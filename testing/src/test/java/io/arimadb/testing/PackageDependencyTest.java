package io.arimadb.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class PackageDependencyTest {
    /** The top-level packages that still contain a cycle. Remove one when its cycles are gone, and add none. */
    private static final Set<String> MODULES_WITH_CYCLES = Set.of("benchmarks", "cli", "testing");

    private static final Pattern PACKAGE = Pattern.compile("^package io\\.arimadb\\.([a-z0-9.]+);", Pattern.MULTILINE);
    private static final Pattern REFERENCE = Pattern.compile("io\\.arimadb\\.([a-z0-9.]+)\\.[A-Z]");

    @Test
    void packagesDependOnlyDownward() throws IOException {
        MutableGraph<String> dependencies = readDependencies();
        Set<String> cyclicEdges = new TreeSet<>();
        dependencies.edges().stream()
                .filter(edge ->
                        Graphs.reachableNodes(dependencies, edge.target()).contains(edge.source()))
                .forEach(edge -> cyclicEdges.add(edge.source() + " -> " + edge.target()));

        assertThat(dependencies.successors("coordinator.pass")).contains("coordinator.chunk");
        assertThat(cyclicEdges)
                .filteredOn(edge -> !MODULES_WITH_CYCLES.contains(getModule(edge)))
                .isEmpty();
        assertThat(cyclicEdges).map(PackageDependencyTest::getModule).containsAll(MODULES_WITH_CYCLES);
    }

    private static String getModule(String edge) {
        return edge.replaceFirst("[. ].*", "");
    }

    private static MutableGraph<String> readDependencies() throws IOException {
        MutableGraph<String> dependencies = GraphBuilder.directed().build();
        for (Path file : listSourceFiles()) {
            String source = Files.readString(file);
            Matcher declaration = PACKAGE.matcher(source);
            if (declaration.find()) {
                REFERENCE
                        .matcher(source)
                        .results()
                        .map(reference -> reference.group(1))
                        .filter(target -> !target.equals(declaration.group(1)))
                        .forEach(target -> dependencies.putEdge(declaration.group(1), target));
            }
        }
        return dependencies;
    }

    private static List<Path> listSourceFiles() throws IOException {
        return RepositoryFiles.listFiles(".java").stream()
                .filter(file -> file.toString().contains("/src/main/java/"))
                .toList();
    }
}
