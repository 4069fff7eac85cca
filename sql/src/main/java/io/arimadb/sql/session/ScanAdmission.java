package io.arimadb.sql.session;

import io.arimadb.common.KeyedSemaphore;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.expression.SqlLimits;
import io.arimadb.storage.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Makes one session's statements queue before they read table rows. Sessions have a thread each, so one user's burst of
 * scans would otherwise delay every thread of other users' work (journal/user-isolation.md).
 */
final class ScanAdmission {
    private final KeyedSemaphore<UserIdentity> permitsByUser;
    private final UserIdentity user;
    private KeyedSemaphore.@Nullable Permit permit;

    ScanAdmission(KeyedSemaphore<UserIdentity> permitsByUser, UserIdentity user) {
        this.permitsByUser = permitsByUser;
        this.user = user;
    }

    /** Returns a scan that queues when it opens, and again in each later statement that reads it. */
    RowCursor openScan(ReadView view, ScanRequest request) {
        acquirePermit();
        RowCursor scan = view.scanRows(request);
        return new RowCursor() {
            @Override
            public @Nullable RowBatch readBatch() {
                acquirePermit();
                return scan.readBatch();
            }

            @Override
            public void close() {
                scan.close();
            }
        };
    }

    /** Ends the statement's admission. */
    void releasePermit() {
        if (permit != null) {
            permit.close();
            permit = null;
        }
    }

    private void acquirePermit() {
        if (permit == null) {
            permit = permitsByUser.acquireExpiringPermit(user, SqlLimits.ADMISSION_PERMIT_TIMEOUT);
        }
    }
}
