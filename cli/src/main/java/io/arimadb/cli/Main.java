package io.arimadb.cli;

import static java.util.Objects.requireNonNull;

import io.arimadb.cli.backup.BackupCommand;
import io.arimadb.cli.backup.RestoreCommand;
import io.arimadb.cli.client.UsageException;
import io.arimadb.cli.cluster.ClusterCommand;
import io.arimadb.cli.export.ExportCommand;
import io.arimadb.cli.fit.BacktestCommand;
import io.arimadb.cli.fit.DemoCommand;
import io.arimadb.cli.fit.EstimateCommand;
import io.arimadb.cli.fit.FitCommand;
import io.arimadb.cli.fit.ForecastCommand;
import io.arimadb.cli.load.LoadCommand;
import io.arimadb.cli.sample.SampleCommand;
import io.arimadb.cli.server.CertsCommand;
import io.arimadb.cli.server.CoordinatorCommand;
import io.arimadb.cli.server.RecoverCommand;
import io.arimadb.cli.server.WorkerCommand;
import io.arimadb.common.ArimadbException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/arimadb}. */
@Command(
        name = "arimadb",
        description = "A distributed time-series database that fits ARIMA models where the rows are stored.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        abbreviateSynopsis = true,
        requiredOptionMarker = '*',
        usageHelpWidth = 110)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            SampleCommand.class,
            LoadCommand.class,
            ExportCommand.class,
            FitCommand.class,
            ForecastCommand.class,
            BacktestCommand.class,
            EstimateCommand.Fill.class,
            EstimateCommand.Anomalies.class,
            BackupCommand.class,
            RestoreCommand.class,
            CoordinatorCommand.class,
            WorkerCommand.class,
            RecoverCommand.class,
            CertsCommand.class);

    /** The JVM substitutes this for each byte that it cannot decode, which would make different names equal. */
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private Main() {}

    public static void main(String[] arguments) {
        for (String argument : arguments) {
            if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
                System.err.printf(
                        "arimadb: the argument \"%s\" is not valid %s; set LC_ALL to an installed locale with the terminal's encoding%n",
                        argument, System.getProperty("native.encoding"));
                System.exit(2);
            }
        }
        CommandLine commandLine = new CommandLine(new Main());
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        int exitStatus = configureCommandLine(commandLine).execute(arguments);
        if (exitStatus == 0 && System.out.checkError()) {
            System.err.println("arimadb: the command took effect, but its standard output could not be written");
            exitStatus = 1;
        }
        System.exit(exitStatus);
    }

    /** Returns the subcommand that the first argument names, or else all. Building all takes half a second. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        return named.isEmpty() ? SUBCOMMANDS : named;
    }

    /** Wraps a picocli command so that an expected failure prints its message, without a stack trace, and returns 1, or 2 for incorrect usage. */
    public static CommandLine createCommandLine(Object command) {
        return configureCommandLine(new CommandLine(command));
    }

    private static CommandLine configureCommandLine(CommandLine root) {
        return root.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setOverwrittenOptionsAllowed(true)
                .setExecutionExceptionHandler((exception, commandLine, _) -> {
                    commandLine.getErr().println("arimadb: " + describeFailure(exception));
                    return exception instanceof UsageException ? 2 : 1;
                });
    }

    /** Rethrows an unexpected exception, so that picocli prints its stack trace. */
    private static String describeFailure(Exception exception) throws Exception {
        return switch (exception) {
            case ArimadbException e -> e.getMessage();
            case SQLException e -> String.valueOf(e.getMessage()).replaceFirst("^ERROR: ", "");
            case NoSuchFileException e -> e.getFile() + " does not exist";
            case FileAlreadyExistsException e -> e.getFile() + " already exists";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case IOException e -> String.valueOf(e.getMessage());
            case UncheckedIOException e -> describeFailure(requireNonNull(e.getCause()));
            default -> throw exception;
        };
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"arimadb " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
