package io.arimadb.sql.session;

/** Whether a session is inside BEGIN, with the indicator that ReadyForQuery carries. */
public enum TransactionStatus {
    IDLE('I'),
    IN_BLOCK('T'),
    FAILED('E');

    private final char indicator;

    TransactionStatus(char indicator) {
        this.indicator = indicator;
    }

    public char getIndicator() {
        return indicator;
    }
}
