package io.arimadb.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;

/** Runs test code in a JVM with a limited vector width. */
public final class NarrowVectors {
    private NarrowVectors() {}

    /** Returns the output of {@code mainClass} with vectors of at most {@code vectorBytes}. */
    public static String runMain(Class<?> mainClass, int vectorBytes) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-modules=jdk.incubator.vector",
                        "-XX:MaxVectorSize=" + vectorBytes,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName())
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }
}
