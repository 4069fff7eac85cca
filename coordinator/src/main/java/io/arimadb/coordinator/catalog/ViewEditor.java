package io.arimadb.coordinator.catalog;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.rpc.proto.TableStatement;

/** Applies the statements that create, replace and drop views. A view shares its namespace with the tables. */
record ViewEditor(CatalogState previous, StateBuilder next) {
    static boolean isViewStatement(TableStatement statement) {
        return statement.hasCreateView() || statement.hasReplaceView() || statement.hasDropView();
    }

    void applyStatement(UserIdentity actor, TableStatement statement) {
        String name = statement.getTableName();
        StoredView existing = next.views.get(name);
        if (statement.hasCreateView() || (statement.hasReplaceView() && existing == null)) {
            next.checkNameIsFree(name);
            putView(statement, previous.users.getUser(actor).name());
            return;
        }
        if (existing == null) {
            throw next.tables.containsKey(name)
                    ? new ArimadbException(ErrorCode.WRONG_OBJECT_TYPE, "\"%s\" is a table, not a view".formatted(name))
                    : new ArimadbException(ErrorCode.UNDEFINED_TABLE, "view \"%s\" does not exist".formatted(name));
        }
        previous.users.checkOwner(
                actor, previous.users.getUser(existing.getOwner()).identity(), "view \"" + name + "\"");
        if (statement.hasDropView()) {
            next.views = next.views.minus(name);
        } else {
            UnboundViews.bindColumns(
                    previous, next, name, Lists.transform(existing.getColumnsList(), StoredView.Column::getName));
            putView(statement, existing.getOwner());
        }
    }

    private void putView(TableStatement statement, String owner) {
        StoredView view = statement.hasCreateView() ? statement.getCreateView() : statement.getReplaceView();
        next.putView(view.toBuilder()
                .setName(statement.getTableName())
                .setOwner(owner)
                .build());
    }
}
