package io.arimadb.testing.fault;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.hook.FileChannelHook;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Fills and stalls the disks of running nodes, without privileges and without code in the servers. Their JVMs load a copy
 * of the JDK's file channel that calls {@link FileChannelHook}.
 */
final class DiskHooks implements AutoCloseable {
    private static final String CHANNEL_CLASS = "sun.nio.ch.FileChannelImpl";

    /** Closing it ends the fault. */
    interface ActiveFault extends AutoCloseable {
        @Override
        void close();
    }

    private final Path directory;

    DiskHooks() throws IOException {
        directory = Files.createTempDirectory("arimadb-disks-");
        writeClass(FileChannelHook.class.getName(), readClass(FileChannelHook.class.getName()));
        byte[] channelClass = insertHook(readClass(CHANNEL_CLASS), "write", "interceptWrite");
        writeClass(CHANNEL_CLASS, insertHook(channelClass, "force", "interceptForce"));
    }

    List<String> getJavaOptions(NodeSpec node) {
        return List.of(
                "--patch-module=java.base=" + directory.resolve("classes"),
                "-D" + FileChannelHook.CONTROL_PROPERTY + "=" + directory.resolve(node.getName()));
    }

    /** {@code fault} is one of those of {@link FileChannelHook}. */
    ActiveFault startFault(List<ProcessNode> nodes, String fault) {
        setFault(nodes, fault, true);
        return () -> setFault(nodes, fault, false);
    }

    @Override
    public void close() throws IOException {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private void setFault(List<ProcessNode> nodes, String fault, boolean isActive) {
        try {
            for (ProcessNode node : nodes) {
                Path file = directory.resolve(node + "." + fault);
                if (isActive) {
                    Files.createFile(file);
                } else {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes each overload of the channel's {@code methodName} start by passing its file's path to {@code hookName}. */
    private static byte[] insertHook(byte[] channelClass, String methodName, String hookName) {
        ClassTransform transform = ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString(methodName), new CodeTransform() {
                    @Override
                    public void atStart(CodeBuilder code) {
                        code.aload(0)
                                .getfield(ClassDesc.of(CHANNEL_CLASS), "path", CD_String)
                                .invokestatic(
                                        ClassDesc.of(FileChannelHook.class.getName()),
                                        hookName,
                                        MethodTypeDesc.of(CD_void, CD_String));
                    }

                    @Override
                    public void accept(CodeBuilder code, CodeElement element) {
                        code.with(element);
                    }
                });
        return ClassFile.of().transformClass(ClassFile.of().parse(channelClass), transform);
    }

    private static byte[] readClass(String className) throws IOException {
        try (InputStream input =
                requireNonNull(DiskHooks.class.getClassLoader().getResourceAsStream(getFileName(className)))) {
            return input.readAllBytes();
        }
    }

    private void writeClass(String className, byte[] content) throws IOException {
        Path file = directory.resolve("classes").resolve(getFileName(className));
        MoreFiles.createParentDirectories(file);
        Files.write(file, content);
    }

    private static String getFileName(String className) {
        return className.replace('.', '/') + ".class";
    }
}
