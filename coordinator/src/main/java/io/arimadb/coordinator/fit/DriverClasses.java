package io.arimadb.coordinator.fit;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The classes with which a coordinator lays out and drives a search. It cannot rehearse that without a table. */
final class DriverClasses {
    private static final Logger LOGGER = LoggerFactory.getLogger(DriverClasses.class);
    private static final Pattern NAME_PREFIX =
            Pattern.compile("io\\.arimadb\\.(rpc|coordinator\\.(chunk|fit|layout|maintenance|pass))\\.");

    private DriverClasses() {}

    /** Loads and verifies them. Running their initializers could deadlock with a search that runs them in another order. */
    static void linkClasses() {
        ClassLoader loader = DriverClasses.class.getClassLoader();
        try {
            for (ClassPath.ClassInfo info : ClassPath.from(loader).getAllClasses()) {
                if (NAME_PREFIX.matcher(info.getName()).lookingAt()) {
                    var _ = info.load().getDeclaredConstructors();
                }
            }
        } catch (IOException | LinkageError e) {
            LOGGER.info("Driver warm-up stopped: {}", e.toString());
        }
    }
}
