package io.arimadb.sql.query.process;

import com.google.common.collect.ImmutableList;
import io.arimadb.expression.function.ScalarFunction;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.EmbeddedDatabase;
import io.arimadb.sql.query.duckdb.ScanSource;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;

/** The main loop of a query process. It listens in a directory that is private to it and its coordinator. */
public final class QueryServer {
    static final String SOCKET_NAME = "socket";
    static final String SOCKET_DIRECTORY_PROPERTY = "arimadb.socketDirectory";

    static final String SPILL_DIRECTORY_PROPERTY = "arimadb.spillDirectory";

    private static final String WARM_UP_SQL = "SELECT json_serialize_sql($1::VARCHAR)::VARCHAR, [1.5], 1 FROM range(2)";

    private QueryServer() {}

    /** Serves until the coordinator has exited. The arguments are those of {@link EmbeddedDatabase}. */
    public static void serveStatements(
            List<ScalarFunction> functions, String setupScript, Function<String, ScanSource> sourcesByName)
            throws IOException {
        Path directory = Path.of(System.getProperty(SOCKET_DIRECTORY_PROPERTY));
        Path libraryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
        Path spillDirectory = Path.of(System.getProperty(SPILL_DIRECTORY_PROPERTY));
        Thread.ofPlatform()
                .daemon()
                .start(() -> readCancellations(List.of(directory, libraryDirectory, spillDirectory)));
        List<ScalarFunction> allFunctions = ImmutableList.<ScalarFunction>builder()
                .addAll(functions)
                .add(ServedStatement.SIGNAL_SESSION)
                .addAll(ServedStatement.RANDOM_FUNCTIONS)
                .build();
        Executor executor = Executors.newCachedThreadPool(Thread.ofPlatform()
                .name("statement-", 1)
                .stackSize(QueryEngine.THREAD_STACK_BYTES)
                .daemon()
                .factory());
        try (EmbeddedDatabase database =
                        new EmbeddedDatabase(allFunctions, setupScript, sourcesByName, spillDirectory.toString());
                ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            // The driver has extracted its native library here.
            deleteDirectory(libraryDirectory);
            try (RowCursor cursor =
                    database.executeQuery(WARM_UP_SQL, _ -> "SELECT 1", sourcesByName, ZoneOffset.UTC)) {
                cursor.next();
            }
            // The final name tells the coordinator that connections are accepted.
            Path boundPath = directory.resolve("bound");
            listener.bind(UnixDomainSocketAddress.of(boundPath), QueryProcess.MAX_STATEMENT_COUNT);
            Files.move(boundPath, directory.resolve(SOCKET_NAME));
            while (true) {
                executor.execute(new ServedStatement(database, listener.accept()));
            }
        }
    }

    /** Deletes a query process's directory as far as possible. Both processes may do so at once. */
    static void deleteDirectory(Path directory) {
        Stream.ofNullable(directory.toFile().listFiles()).flatMap(Stream::of).forEach(File::delete);
        var _ = directory.toFile().delete();
    }

    /** Halts at the end of standard input, which the kernel closes however the coordinator exits. */
    private static void readCancellations(List<Path> directories) {
        try (DataInputStream input = new DataInputStream(System.in)) {
            while (true) {
                ServedStatement.cancelStatement(input.readLong());
            }
        } catch (IOException _) {
            // The coordinator has exited.
        }
        directories.forEach(QueryServer::deleteDirectory);
        Runtime.getRuntime().halt(0);
    }
}
