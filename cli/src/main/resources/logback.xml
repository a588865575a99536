<configuration>
  <!-- Standard output is reserved for a command's result. -->
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Line breaks are replaced so that text from a peer cannot forge a log line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %replace(%msg){'\p{Cntrl}', ' '}%n</pattern>
    </encoder>
  </appender>

  <logger name="io.bulkhead" level="${BULKHEAD_LOG_LEVEL:-INFO}"/>
  <root level="${BULKHEAD_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
