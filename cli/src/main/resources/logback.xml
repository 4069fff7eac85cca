<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %msg%n%ex{20}</pattern>
    </encoder>
  </appender>
  <logger name="io.arimadb" level="${ARIMADB_LOG_LEVEL:-INFO}"/>
  <logger name="io.arimadb.rpc.CallLog" level="${ARIMADB_CALL_LOG_LEVEL:-INFO}"/>
  <!-- Ratis warns about every retry while a peer is down. -->
  <logger name="org.apache.ratis" level="${ARIMADB_LIBRARY_LOG_LEVEL:-ERROR}"/>
  <root level="${ARIMADB_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
