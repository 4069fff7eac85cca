package io.arimadb.coordinator.fit;

/** A fit is running from its submission, and makes exactly one transition: to complete or to failed. */
public enum FitStatus {
    RUNNING,
    COMPLETE,
    FAILED
}
