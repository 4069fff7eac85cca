package io.arimadb.model.regression;

import java.util.Arrays;
import java.util.List;

/**
 * Gives the lagged products of Fourier terms without a pass, on rows with consecutive positions. A sinusoid satisfies
 * {@code x[t - lag] + x[t + lag] = 2 cos(w lag) x[t]}, also after differences. So its {@link CrossSpectra#computeProducts} with any column are
 * {@code cos(w lag)} times their product at lag 0, less the terms in which it would extend past an end of the series.
 *
 * @param head the first rows of each column of a {@link CrossProductsTask} with Fourier terms, one for each lag
 * @param tail likewise the last rows
 * @param unlagged the products of those columns at lag 0
 */
record FourierProducts(Design design, double[][] head, double[][] tail, GramMatrix unlagged) {

    /** Returns the products of all pairs, given {@code otherProducts} of the columns that are not Fourier terms, at any larger number of lags. */
    double[] completeProducts(double[] otherProducts) {
        int lagCount = head[0].length;
        double[] products = new double[CrossSpectra.countPairs(head.length) * lagCount];
        int[] otherIndexes = design.listOtherIndexes(head.length);
        int otherLagCount = otherProducts.length / CrossSpectra.countPairs(otherIndexes.length);
        for (int i = 0, start = 0; i < otherIndexes.length; i++) {
            for (int j = 0; j <= i; j++, start += otherLagCount) {
                System.arraycopy(otherProducts, start, products, getOffset(otherIndexes[i], otherIndexes[j]), lagCount);
            }
        }
        DesignReader reader = new DesignReader(design);
        double[][] termsByLag = new double[lagCount][];
        Arrays.setAll(termsByLag, reader::copyFourierTerms);
        List<FourierTerms.Term> terms = design.fourier().listTerms();
        for (int term = 0; term < terms.size(); term++) {
            int cosine = terms.get(term).isSine() ? term + 1 : term;
            int sine = cosine > 0 && terms.get(cosine - 1).isSine() ? cosine - 1 : -1;
            for (int column = 0; column < head.length; column++) {
                if (column <= design.getColumnCount() + term || column >= design.countTerms()) {
                    writeProducts(term, cosine, sine, column, termsByLag, products);
                }
            }
        }
        return products;
    }

    /** {@code cosine} and {@code sine} are the indexes of the terms with the frequency of {@code term}; {@code sine} is -1 at half a cycle per interval. */
    private void writeProducts(int term, int cosine, int sine, int column, double[][] termsByLag, double[] products) {
        int index = design.getColumnCount() + term;
        // The derivative of the term by its angle is this column times this sign.
        int derivativeIndex = design.getColumnCount() + (term == cosine && sine >= 0 ? sine : cosine);
        double sign = term == cosine ? -1 : 1;
        double inPhaseSum = 0;
        double quadratureSum = 0;
        for (int lag = 0, offset = getOffset(index, column); lag < termsByLag.length; lag++) {
            products[offset + lag] = termsByLag[lag][cosine] * (unlagged.getProduct(index, column) - inPhaseSum / 2)
                    - (sine < 0 ? 0 : sign * termsByLag[lag][sine] * quadratureSum / 2);
            int last = termsByLag.length - 1 - lag;
            inPhaseSum += tail[column][last] * tail[index][last] + head[column][lag] * head[index][lag];
            quadratureSum +=
                    tail[column][last] * tail[derivativeIndex][last] - head[column][lag] * head[derivativeIndex][lag];
        }
    }

    private int getOffset(int first, int second) {
        return (CrossSpectra.countPairs(Math.max(first, second)) + Math.min(first, second)) * head[0].length;
    }
}
