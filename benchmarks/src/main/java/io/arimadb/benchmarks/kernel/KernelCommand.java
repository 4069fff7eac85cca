package io.arimadb.benchmarks.kernel;

import java.util.concurrent.Callable;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.CommandLineOptionException;
import org.openjdk.jmh.runner.options.CommandLineOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Runs the JMH benchmarks of this package. */
@Command(name = "kernel", description = "Times the kernels on one core with JMH.")
public final class KernelCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "JMH_ARGUMENT",
            description = "After --, for example: runFusedKernel -p 'order=(8:1:8)' -p derivativeOrder=HESSIAN")
    private String[] arguments = {};

    @Override
    public Integer call() throws CommandLineOptionException, RunnerException {
        new Runner(new CommandLineOptions(arguments)).run();
        return 0;
    }
}
