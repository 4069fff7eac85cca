package io.arimadb.sql.query.duckdb;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Collections;
import java.util.function.Consumer;

/** A Java function that DuckDB calls with integers and pointers. An exception that escaped would abort the process. */
record NativeCallback(Consumer<long[]> body) {
    /** Returns a function pointer that is valid until the process ends. */
    long createStub(int parameterCount) {
        try {
            MethodHandle handle = MethodHandles.publicLookup()
                    .findVirtual(Consumer.class, "accept", MethodType.methodType(void.class, Object.class))
                    .bindTo(body)
                    .asType(MethodType.methodType(void.class, long[].class))
                    .asCollector(long[].class, parameterCount);
            FunctionDescriptor descriptor = FunctionDescriptor.ofVoid(
                    Collections.nCopies(parameterCount, JAVA_LONG).toArray(MemoryLayout[]::new));
            return Linker.nativeLinker()
                    .upcallStub(handle, descriptor, Arena.global())
                    .address();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create a DuckDB callback", e);
        }
    }
}
