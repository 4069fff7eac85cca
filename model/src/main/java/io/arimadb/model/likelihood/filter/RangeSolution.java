package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.DoubleDoubles.computeDot;
import static io.arimadb.model.likelihood.filter.Matrices.computeCongruence;
import static io.arimadb.model.likelihood.filter.Matrices.multiply;
import static io.arimadb.model.likelihood.filter.Matrices.negate;
import static io.arimadb.model.likelihood.filter.Matrices.transpose;
import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;

import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * The corrections of one range, between a start state and the later rows. It converts between the boundaries of the row filter and the
 * {@link ResidualBasis} in double-double, since that conversion is the only ill-conditioned step. Not thread-safe.
 */
final class RangeSolution {
    private final ResidualBasis basis;
    private final InformationFilter filter;
    private final Boundary start;
    private final Damping startDamping;
    private final Damping endDamping;
    private final Boundary startAdjoint;
    private final Boundary end;
    private final DD[] endScore;
    private final double[] smoothed;
    private final DD[][] conversionWeights;
    private final double edgeVariance;

    /**
     * Replaces the {@code scores} of the range's pieces by the corrections, and adds {@code sign} times the derivatives of the log determinant to the
     * filter's tables. All arguments have the size of {@code basis}.
     */
    RangeSolution(
            ResidualBasis basis,
            PieceScan scan,
            InformationFilter filter,
            double[] scores,
            Boundary start,
            LaterRows later,
            int sign) {
        this.basis = basis;
        this.filter = filter;
        this.start = start;
        double[] startState = toState(start.vector());
        scan.completeScores(startState, scores);
        Boundary certainAdjoint = eliminateCorrections(scan, later);
        startDamping = Damping.of(start.matrix(), certainAdjoint.matrix());
        startAdjoint = startDamping.dampAdjoint(certainAdjoint);

        double[] change = toState(multiply(start.matrix(), startAdjoint.vector()));
        double[] smoothedStart = PaddedMatrices.add(startState, change);
        filter.solveCorrections(change);
        double[] smoothedEnd = PaddedMatrices.add(scan.getEndState(), change);
        endScore = later.computeScore(toPredictions(smoothedEnd));
        smoothed = Doubles.concat(smoothedStart, smoothedEnd, toScore(startAdjoint.vector()), toScore(endScore));

        DD[][] startCovariance = multiply(startDamping.matrix(), start.matrix());
        double[] covariance = PaddedMatrices.fromMatrix(computeCongruence(basis.fromPredictions, startCovariance));
        double startVariance = PaddedMatrices.computeTrace(covariance, basis.size);
        filter.propagateCovariance(covariance, sign);
        edgeVariance = startVariance + PaddedMatrices.computeTrace(covariance, basis.size);
        DD[][] endCovariance =
                computeCongruence(basis.toPredictions, PaddedMatrices.toSymmetricMatrix(covariance, basis.size));
        conversionWeights = Matrices.subtract(
                multiply(endCovariance, later.adjoint().matrix()), multiply(startCovariance, certainAdjoint.matrix()));

        // The filter's end state is the smoothed one without the later rows.
        endDamping = Damping.of(negate(endCovariance), later.adjoint().matrix());
        DD[][] filteredCovariance = multiply(endDamping.matrix(), endCovariance);
        end = new Boundary(
                DoubleDoubles.subtractVectors(toPredictions(smoothedEnd), multiply(filteredCovariance, endScore)),
                filteredCovariance);
    }

    Boundary getStartAdjoint() {
        return startAdjoint;
    }

    Boundary getEndState() {
        return end;
    }

    DD[] getEndScore() {
        return endScore;
    }

    /** Returns the {@link PieceBoundaries} of the corrected rows. */
    double[] getSmoothedBoundaries() {
        return smoothed;
    }

    /** Returns the derivative of the end state's vector by that of the start state, if no rows follow. Requires the filter's tape. */
    DD[][] computeTransition() {
        DD[][] columns = new DD[basis.size][];
        for (int i = 0; i < basis.size; i++) {
            double[] change = new double[WIDTH];
            change[i] = 1;
            filter.propagateChange(change);
            columns[i] = toPredictions(change);
        }
        return multiply(multiply(transpose(columns), basis.fromPredictions), startDamping.matrix());
    }

    /** Returns the row filter's sum of squares on the range, minus that of the corrected rows. */
    DD computeEdgeSse() {
        return computeDot(startAdjoint.vector(), multiply(start.matrix(), startAdjoint.vector()))
                .subtract(computeDot(endScore, multiply(end.matrix(), endScore)));
    }

    double getLogDeterminant() {
        return filter.getLogDeterminant() + startDamping.logDeterminant() + endDamping.logDeterminant();
    }

    /** Adds the derivatives of the log determinant that are not in the filter's tables. */
    void addEdgeGradient(WeightGradient gradient) {
        basis.addConversionGradient(conversionWeights, gradient);
    }

    /** The information at both ends has an absolute error of an ulp. */
    double estimateRoundingError() {
        return filter.estimateRoundingError() + Math.ulp(1.0) * edgeVariance;
    }

    /** Returns the adjoint at the start state's vector, if that is certain. */
    private Boundary eliminateCorrections(PieceScan scan, LaterRows later) {
        int size = basis.size;
        DD[][] identity = Matrices.createIdentity(size);
        double[] matrix = PaddedMatrices.fromMatrix(Matrices.subtract(
                identity,
                computeCongruence(
                        transpose(basis.toPredictions), later.adjoint().matrix())));
        double[] endState = scan.getEndState();
        double[] score = MathArrays.ebeSubtract(endState, toScore(later.computeScore(toPredictions(endState))));
        filter.eliminateCorrections(matrix, score);
        DD[] negatedScore = DoubleDoubles.subtractVectors(
                PaddedMatrices.toVector(score, size), PaddedMatrices.toVector(scan.getStartScore(), size));
        DD[][] conversion = transpose(basis.fromPredictions);
        return new Boundary(
                multiply(conversion, negatedScore),
                computeCongruence(
                        conversion, Matrices.subtract(identity, PaddedMatrices.toSymmetricMatrix(matrix, size))));
    }

    private double[] toState(DD[] predictions) {
        return PaddedMatrices.fromVector(multiply(basis.fromPredictions, predictions));
    }

    private DD[] toPredictions(double[] state) {
        return multiply(basis.toPredictions, PaddedMatrices.toVector(state, basis.size));
    }

    private double[] toScore(DD[] predictionScore) {
        return MathArrays.scale(
                -1, PaddedMatrices.fromVector(multiply(transpose(basis.toPredictions), predictionScore)));
    }
}
