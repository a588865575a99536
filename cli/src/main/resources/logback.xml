<configuration>
  <!-- Standard output is reserved for a command's result. BULKHEAD_LOG_FORMAT names one of these appenders. -->
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <!-- The failures that a domain's warm-up logs are not real. -->
  <turboFilter class="ch.qos.logback.classic.turbo.MDCFilter">
    <MDCKey>warmUp</MDCKey>
    <Value>true</Value>
    <OnMatch>DENY</OnMatch>
  </turboFilter>
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Line breaks are replaced so that text from a peer cannot forge a log line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %replace(%msg){'\p{Cntrl}', ' '}%n</pattern>
    </encoder>
  </appender>
  <appender name="json" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withFormattedMessage>true</withFormattedMessage>
      <withContext>false</withContext>
      <withMDC>false</withMDC>
      <withNanoseconds>false</withNanoseconds>
      <withSequenceNumber>false</withSequenceNumber>
    </encoder>
  </appender>

  <logger name="io.bulkhead" level="${BULKHEAD_LOG_LEVEL:-${bulkhead.defaultLogLevel:-INFO}}"/>
  <root level="${BULKHEAD_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="${BULKHEAD_LOG_FORMAT:-text}"/>
  </root>
</configuration>
