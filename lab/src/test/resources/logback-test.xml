<configuration>
  <!-- The controllers of a test's cluster use this file too. A failed test keeps their logs. -->
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder><pattern>%d{HH:mm:ss.SSS} %-5level %logger{0} %msg%n</pattern></encoder>
  </appender>
  <logger name="io.bulkhead" level="INFO"/>
  <root level="WARN"><appender-ref ref="console"/></root>
</configuration>
