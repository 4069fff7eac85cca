package io.arimadb.model.kernel;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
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
        public void emitExactLocalLoad(CodeBuilder code, int slot) {
            code.dload(slot);
        }

        @Override
        public void emitStore(CodeBuilder code, Runnable value, Runnable address) {
            address.run();
            value.run();
            code.dastore();
        }

        @Override
        public void emitOperator(CodeBuilder code, Operator operator) {
            switch (operator) {
                case ADD -> code.dadd();
                case SUBTRACT -> code.dsub();
                case NEGATE -> code.dneg();
                case MULTIPLY -> code.dmul();
                case DIVIDE -> code.ddiv();
                case MULTIPLY_ADD ->
                    code.invokestatic(CD_MATH, "fma", MethodTypeDesc.of(CD_double, CD_double, CD_double, CD_double));
            }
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
        public void emitExactLocalLoad(CodeBuilder code, int slot) {
            code.getstatic(ClassDesc.of(InstructionSet.class.getName()), "VECTOR_CLASS", CD_Class)
                    .aload(slot)
                    .invokevirtual(CD_Class, "cast", MethodTypeDesc.of(CD_Object, CD_Object))
                    .checkcast(CD_DOUBLE_VECTOR);
        }

        @Override
        public void emitStore(CodeBuilder code, Runnable value, Runnable address) {
            value.run();
            address.run();
            code.invokevirtual(
                    CD_DOUBLE_VECTOR, "intoArray", MethodTypeDesc.of(CD_void, CD_double.arrayType(), CD_int));
        }

        @Override
        public void emitOperator(CodeBuilder code, Operator operator) {
            code.invokevirtual(
                    CD_DOUBLE_VECTOR,
                    operator.vectorMethodName,
                    MethodTypeDesc.of(CD_DOUBLE_VECTOR, Collections.nCopies(operator.operandCount - 1, CD_VECTOR)));
        }

        private void emitSpecies(CodeBuilder code) {
            code.getstatic(ClassDesc.of(ChunkValues.class.getName()), "SPECIES", CD_SPECIES);
        }
    };

    public enum Operator {
        ADD("add", 2),
        SUBTRACT("sub", 2),
        NEGATE("neg", 1),
        MULTIPLY("mul", 2),
        DIVIDE("div", 2),
        /** The product of the first two operands plus the third, rounded once. */
        MULTIPLY_ADD("fma", 3);

        private final String vectorMethodName;
        private final int operandCount;

        Operator(String vectorMethodName, int operandCount) {
            this.vectorMethodName = vectorMethodName;
            this.operandCount = operandCount;
        }
    }

    /** The exact class of all vectors, which generated code reads. */
    public static final Class<?> VECTOR_CLASS = ChunkValues.SPECIES.vectorType();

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

    public static InstructionSet forLaneCount(int laneCount) {
        return laneCount == 1 ? SCALAR : VECTOR;
    }

    public TypeKind getValueKind() {
        return valueKind;
    }

    int getRegisterLaneCount() {
        return registerLaneCount;
    }

    public abstract void emitLoad(CodeBuilder code, Runnable address);

    /** Fills a register with the double that {@code value} pushes. */
    public abstract void emitBroadcast(CodeBuilder code, Runnable value);

    /**
     * Pushes the local variable in {@code slot}, cast to its exact class. In a large loop C2 inlines the operations late, so it lacks the class
     * of their results, and may then allocate a vector that is stored or carried to the next step. See journal/sparse-sweeps.md.
     */
    public abstract void emitExactLocalLoad(CodeBuilder code, int slot);

    /** @param value pushes a value that has been cast by {@link #emitExactLocalLoad} */
    public abstract void emitStore(CodeBuilder code, Runnable value, Runnable address);

    public void emitStore(CodeBuilder code, int valueSlot, Runnable address) {
        emitStore(code, () -> emitExactLocalLoad(code, valueSlot), address);
    }

    public abstract void emitOperator(CodeBuilder code, Operator operator);
}
