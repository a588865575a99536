package io.bulkhead.deployment;

import io.bulkhead.transport.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Writes the unit of a process, for an archive unpacked in /opt/bulkhead and a directory in /var/lib/bulkhead. */
final class SystemdUnit {
    private static final String TEMPLATE = """
            [Unit]
            Description=Bulkhead %1$s
            Wants=network-online.target
            After=network-online.target
            StartLimitIntervalSec=0

            [Service]
            User=bulkhead
            Environment="BULKHEAD_JAVA_OPTIONS=%3$s"
            Environment=BULKHEAD_LOG_FORMAT=json
            ExecStart=/opt/bulkhead/bin/bulkhead %2$s /var/lib/bulkhead/%1$s
            SuccessExitStatus=143
            Restart=always
            RestartSec=1
            LimitNOFILE=65536
            LimitNICE=-4
            UMask=0077
            NoNewPrivileges=yes
            PrivateTmp=yes
            ProtectHome=yes
            ProtectSystem=strict
            ReadWritePaths=/var/lib/bulkhead/%1$s

            [Install]
            WantedBy=multi-user.target
            """;

    private SystemdUnit() {}

    static void write(ProcessDirectory directory, String name, String command, JvmOptions jvmOptions)
            throws IOException {
        String unit = TEMPLATE.formatted(name, command, String.join(" ", jvmOptions.getOptions()));
        PrivateFiles.write(
                directory.path().resolve("bulkhead-" + name + ".service"), unit.getBytes(StandardCharsets.UTF_8));
    }
}
