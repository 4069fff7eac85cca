package io.arimadb.sql.engine;

import io.arimadb.expression.function.JavaFunctions;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.pgcatalog.base.BaseViews;
import io.arimadb.sql.query.process.QueryServer;
import java.io.IOException;

/** The entry point of a query process. */
public final class QueryProcessMain {
    private QueryProcessMain() {}

    public static void main(String[] arguments) throws IOException {
        QueryServer.serveStatements(
                JavaFunctions.createFunctions(), PgCatalog.getSetupScript(), BaseViews::describeBaseView);
    }
}
