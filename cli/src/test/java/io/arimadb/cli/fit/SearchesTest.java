package io.arimadb.cli.fit;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.reflect.Reflection;
import io.arimadb.cli.client.Client;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SearchesTest {
    @Test
    void cancellationEndsAlthoughConnectionIsBlocked() {
        CompletableFuture<Object> reply = new CompletableFuture<>();
        Client client = new Client(Reflection.newProxy(Connection.class, (_, _, _) -> reply.join()));

        assertTimeoutPreemptively(Duration.ofMinutes(2), () -> Searches.cancelSearch(client, 1, Duration.ofMillis(10)));

        reply.cancel(false);
    }
}
