package io.arimadb.model.kernel;

import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import io.arimadb.model.series.ChunkValues;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Collections;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.Vector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The bytecode of a generated loop's operations, on doubles or on vectors of them. Operands are on the stack; an {@code
 * address} pushes an array and an index.
 */
public enum InstructionSet {
    SCALAR(TypeKind.DOUBLE, 1) {
        @Override
        public void emitLoad(CodeBuilder code, Runnable address) {
            address.run();
            code.daload();
        }

        @Override
        public void emitBroadcast(CodeBuilder code, Runnable value) {
            value.run();
        }

        @Override
        public void emitStore(CodeBuilder code, int valueSlot, Runnable address) {
            address.run();
            code.dload(valueSlot).dastore();
        }

        @Override
        void emitAdd(CodeBuilder code) {
            code.dadd();
        }

        @Override
        void emitFma(CodeBuilder code) {
            code.invokestatic(CD_MATH, "fma", MethodTypeDesc.of(CD_double, CD_double, CD_double, CD_double));
        }
    },

    VECTOR(TypeKind.REFERENCE, VectorKernel.SPECIES.length()) {
        @Override
        public void emitLoad(CodeBuilder code, Runnable address) {
            emitSpecies(code);
            address.run();
            code.invokestatic(
                    CD_DOUBLE_VECTOR,
                    "fromArray",
                    MethodTypeDesc.of(CD_DOUBLE_VECTOR, CD_SPECIES, CD_double.arrayType(), CD_int));
        }

        @Override
        public void emitBroadcast(CodeBuilder code, Runnable value) {
            emitSpecies(code);
            value.run();
            code.invokestatic(
                    CD_DOUBLE_VECTOR, "broadcast", MethodTypeDesc.of(CD_DOUBLE_VECTOR, CD_SPECIES, CD_double));
        }

        @Override
        public void emitStore(CodeBuilder code, int valueSlot, Runnable address) {
            code.aload(valueSlot);
            address.run();
            code.invokevirtual(
                    CD_DOUBLE_VECTOR, "intoArray", MethodTypeDesc.of(CD_void, CD_double.arrayType(), CD_int));
        }

        @Override
        void emitAdd(CodeBuilder code) {
            emitVectorCall(code, "add", 1);
        }

        @Override
        void emitFma(CodeBuilder code) {
            emitVectorCall(code, "fma", 2);
        }

        private void emitSpecies(CodeBuilder code) {
            code.getstatic(ClassDesc.of(ChunkValues.class.getName()), "SPECIES", CD_SPECIES);
        }
    };

    private static final ClassDesc CD_MATH = ClassDesc.of(Math.class.getName());
    private static final ClassDesc CD_VECTOR = ClassDesc.of(Vector.class.getName());
    private static final ClassDesc CD_DOUBLE_VECTOR = ClassDesc.of(DoubleVector.class.getName());
    private static final ClassDesc CD_SPECIES = ClassDesc.of(VectorSpecies.class.getName());

    private final TypeKind valueKind;
    private final int registerLaneCount;

    InstructionSet(TypeKind valueKind, int registerLaneCount) {
        this.valueKind = valueKind;
        this.registerLaneCount = registerLaneCount;
    }

    static InstructionSet forLaneCount(int laneCount) {
        return laneCount == 1 ? SCALAR : VECTOR;
    }

    /** Calls a method of {@link DoubleVector} that takes {@code argumentCount} vectors and returns one. */
    public static void emitVectorCall(CodeBuilder code, String methodName, int argumentCount) {
        code.invokevirtual(
                CD_DOUBLE_VECTOR,
                methodName,
                MethodTypeDesc.of(CD_DOUBLE_VECTOR, Collections.nCopies(argumentCount, CD_VECTOR)));
    }

    TypeKind getValueKind() {
        return valueKind;
    }

    int getRegisterLaneCount() {
        return registerLaneCount;
    }

    public abstract void emitLoad(CodeBuilder code, Runnable address);

    /** Fills a register with the double that {@code value} pushes. */
    public abstract void emitBroadcast(CodeBuilder code, Runnable value);

    public abstract void emitStore(CodeBuilder code, int valueSlot, Runnable address);

    abstract void emitAdd(CodeBuilder code);

    abstract void emitFma(CodeBuilder code);
}
