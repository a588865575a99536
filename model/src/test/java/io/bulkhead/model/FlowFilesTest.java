package io.bulkhead.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bulkhead.model.FlowFiles.Format;
import io.bulkhead.model.match.Prefixes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FlowFilesTest {
    private static final String HEADER =
            "id,source,destination,protocol,port,bandwidth_kbps,max_latency_us,priority,diversity,exclude_domains\n";
    private static final String REQUIRED_HEADER = HEADER.substring(0, HEADER.indexOf(",priority"));
    private static final String ROW = "f1,pmu-17,pdc-1,udp,4713,256,20000,6,node|srlg,carrier-3|carrier-5\n";
    private static final String JSON_LINE =
            "{\"id\":\"f1\",\"source\":\"a\",\"destination\":\"b\",\"protocol\":\"udp\","
                    + "\"port\":1,\"bandwidth_kbps\":2,\"max_latency_us\":3}\n";
    private static final FlowSpec SPEC = FlowSpec.newBuilder()
            .setId("f1")
            .setSource("pmu-17")
            .setDestination("pdc-1")
            .setPort(4713)
            .setBandwidthKbps(256)
            .setMaxLatencyUs(20_000)
            .setPriority(6)
            .addAllDiversity(List.of(Diversity.NODE, Diversity.SRLG))
            .addAllExcludeDomains(List.of("carrier-3", "carrier-5"))
            .build();

    @ParameterizedTest
    @ValueSource(strings = {"lost.csv", "lost.jsonl"})
    void importOfAllRulesKeepsOnlyTheStoredDescription(String name, @TempDir Path directory) throws IOException {
        EthernetHeader header = EthernetHeader.newBuilder()
                .setDestinationMac(0x010c_cd01_0001L)
                .setEtherType(0x88b8)
                .build();
        FlowSpec stream =
                SPEC.toBuilder().setId("f2").clearPort().setEthernet(header).build();
        FlowSpec storedFlow = SPEC.toBuilder()
                .setDescription("kept")
                .setPinned(true)
                .setDiversityGroup("pair")
                .setBidirectional(true)
                .setSourcePrefix(Prefixes.parsePrefix("10.1.1.0/25"))
                .build();
        FlowSpec storedStream = stream.toBuilder()
                .setProtection(Protection.ONE_PLUS_ONE)
                .setEthernet(header.toBuilder().setVlanId(10).setPcp(4))
                .build();
        Path file = directory.resolve(name);

        FlowFiles.writeAllRules(file, List.of(SPEC, stream));

        FlowSheet sheet = FlowFiles.readSheet(file, Map.of("f1", storedFlow, "f2", storedStream));
        assertThat(sheet.getErrors()).isEmpty();
        assertThat(sheet.getRows())
                .map(FlowSheet.Row::spec)
                .containsExactly(SPEC.toBuilder().setDescription("kept").build(), stream);
    }

    static Stream<String> listSavedForms() {
        String clean = HEADER + ROW;
        return Stream.of(
                clean,
                "\uFEFF" + clean.replace("\n", "\r\n"),
                clean.replace('\n', '\r'),
                clean.replace(',', ';'),
                clean.replace("256", "256.0").replace("20000", "2.00E+04"),
                clean.replace(',', '\t'),
                clean.replace(",", " , "),
                HEADER.replace("max_latency_us", "Max latency (µs)") + ROW,
                HEADER.replace("max_latency_us", "Max latency (ms)") + ROW.replace("20000", "20"),
                HEADER.replace("bandwidth_kbps", "Bandwidth [kbit/s]") + ROW,
                HEADER.replace("bandwidth_kbps", "Bandwidth (kb/s)") + ROW,
                "Exported,2027-01-09,by,operations,3\n" + clean.strip(),
                HEADER.replace("bandwidth_kbps", "Bandwidth (Mbps)") + ROW.replace("256", "\"0,256\""),
                "# Why this priority," + HEADER + "protection," + ROW,
                "Flows of \"north, 2027\n\n,,,\n" + HEADER + "\n,,,,\n" + ROW + HEADER,
                HEADER.toUpperCase(Locale.ROOT).replace("_KBPS", " (kbps)") + ROW.replace("udp", "UDP"),
                HEADER + ROW.replace("node|srlg", "\"SRLG, node, srlg\""),
                "note," + HEADER + "\"two\nlines\"," + ROW);
    }

    @ParameterizedTest
    @MethodSource("listSavedForms")
    void readsSheetsAsPeopleSaveThem(String text) throws IOException {
        FlowSheet sheet = parseSheet(text, Format.CSV);

        assertThat(sheet.getErrors()).isEmpty();
        assertThat(sheet.getRows()).extracting(FlowSheet.Row::spec).containsExactly(SPEC);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a1,a,b,udp,1,2,3", "\"a1\",\"a\",\"b\",\"UDP\",\"1\",\"2\",\"3\"", "a1,a,b,upd,1,fast,3"})
    void rejectsFlowAboveHeader(String line) throws IOException {
        FlowSheet sheet = parseSheet("Title\n" + line + "\n" + HEADER + ROW, Format.CSV);

        assertThat(sheet.getErrors())
                .singleElement()
                .asString()
                .startsWith("line 2: this flow is above the header, which is on line 3");
    }

    static Stream<String> listSheetsWithStrayQuotes() {
        String dittoMarks = REQUIRED_HEADER + ",# notes\nf1,a,b,udp,1,2,3,\"\nf2,a,b,udp,2,2,3,\"\n";
        return Stream.of(
                dittoMarks,
                dittoMarks.replace(',', '\t'),
                dittoMarks.replace('\n', '\r'),
                dittoMarks.replace("\n", "\r\n"),
                dittoMarks.replace("# notes", "description"),
                dittoMarks.replace("a,b,udp", "101,102,17"),
                dittoMarks.replace("\nf2", "\n\nf2"),
                dittoMarks.replace("2,2,3,\"", "2,2,3,row 1, rack 19\""),
                REQUIRED_HEADER + ",notes\nf1,a,b,udp,1,2,3,\"Main\nf2,a,b,upd,2,2,3,x\nf3,a,b,udp,3,2,3,rack 19\"",
                "notes," + REQUIRED_HEADER + "\n\",f1,a,b,udp,1,2,3\n\",f2,a,b,udp,2,2,3\n",
                "id,source,destination,bandwidth_kbps,notes,max_latency_us,protocol,port\n"
                        + "f1,a,b,2,\",3,,\nf2,a,b,2,\",3,udp,2\n",
                "Title\n" + REQUIRED_HEADER + ",\"notes\nf1,a,b,udp,1,2,3,19\"\nf2,a,b,udp,2,2,3,\n");
    }

    @ParameterizedTest
    @MethodSource("listSheetsWithStrayQuotes")
    void rejectsCellThatContainsFlow(String text) throws IOException {
        FlowSheet sheet = parseSheet(text, Format.CSV);

        assertThat(sheet.getRows()).isEmpty();
        assertThat(sheet.hasUnreadRows()).isTrue();
        assertThat(sheet.getErrors()).singleElement().asString().matches("line 2: the quote in column [158] opens .*");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,port,bandwidth_kbps,notes,max_latency_us,priority,protocol,source,destination\n"
                        + "f1,1,2,\"two\nlines\",3,4,udp,a,b\n",
                "id,port,notes,source,destination,protocol,bandwidth_kbps,max_latency_us\n"
                        + "f1,1,\"racks:\nnorth, 12\nsouth, 14\",a,b,udp,2,3\n",
                "id,source,destination,protocol,port,bandwidth_kbps,max_latency_us,description,exclude_domains\n"
                        + "f1,a,b,udp,1,2,3,\"Feeder 1, bay 2,\r\n19\"\" rack, row 4\",\"c1,\nc2\"\n",
                "description,id,source,destination,protocol,port,bandwidth_kbps,max_latency_us\n"
                        + "\"was,f0,a,b,udp,1,2,3\",f1,a,b,udp,1,2,3\n"
            })
    void acceptsQuotedCellWithLineBreaksOrDelimiters(String text) throws IOException {
        FlowSheet sheet = parseSheet(text, Format.CSV);

        assertThat(sheet.getErrors()).isEmpty();
        assertThat(sheet.getRows()).extracting(row -> row.spec().getId()).containsExactly("f1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            7 ! Polls the RTUs of bays/1, 2, 3, 4, 5, 6
            7 ! IOAs:/1001,1002,1003,1004,1005,1006,1007
            7 ! IOAs:/1,2,3,4,5,6,7,8,9,10,11,12/and 13
            1 ! Feeders 1, 2, 3, 4, 5, 6/see drawing E-17
            4 ! Bays 1, 2, 3/see drawing E-17, sheet 3
            4 ! Bays 1, 2, 3, 4, 5, 6/see drawing E-17
            """)
    void acceptsNoteOfSeveralLinesThatListsNumbers(int columnIndex, String note) throws IOException {
        List<String> headings = new ArrayList<>(List.of(REQUIRED_HEADER.split(",")));
        List<String> cells = new ArrayList<>(List.of("f1", "a", "b", "udp", "1", "2", "3"));
        headings.add(columnIndex, "description");
        cells.add(columnIndex, '"' + note.replace('/', '\n') + '"');

        FlowSheet sheet = parseSheet(String.join(",", headings) + "\n" + String.join(",", cells) + "\n", Format.CSV);

        assertThat(sheet.getErrors()).isEmpty();
        assertThat(sheet.getRows())
                .extracting(row -> row.spec().getDescription())
                .containsExactly(note.replace('/', ' '));
    }

    @Test
    void rejectsTruncatedLastRow() throws IOException {
        FlowSheet sheet = parseSheet(HEADER + "f0,a,b,udp,1,2,3\n" + ROW.substring(0, ROW.indexOf("00,6")), Format.CSV);

        assertThat(sheet.getRows()).extracting(row -> row.spec().getId()).containsExactly("f0");
        assertThat(sheet.getErrors()).singleElement().asString().startsWith("line 3: the last row has 7 of 10 cells");
    }

    @Test
    void ignoresCommentColumnThatNamesRule() throws IOException {
        FlowSheet sheet = parseSheet("#pinned,# priority," + HEADER + "true,1," + ROW, Format.CSV);

        assertThat(sheet.getRows()).extracting(FlowSheet.Row::spec).containsExactly(SPEC);
    }

    @Test
    void rejectsBytesThatAreNotUtf8() {
        byte[] bytes = ("note," + HEADER + "Z\u00fcrich," + ROW).getBytes(ISO_8859_1);

        assertThatThrownBy(() -> FlowFiles.readSheet(new ByteArrayInputStream(bytes), Format.CSV, Map.of()))
                .hasMessageContaining("not UTF-8");
    }

    @Test
    void replacesFileOnlyWhenCompleteAndKeepsItsLinkAndPermissions(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("flows.csv"), "earlier");
        Set<PosixFilePermission> permissions = PosixFilePermissions.fromString("rw-r-----");
        Files.setPosixFilePermissions(file, permissions);
        Path link = Files.createSymbolicLink(directory.resolve("latest.csv"), file);
        Iterable<FlowSpec> failing = () -> {
            throw new UncheckedIOException(new IOException("No space left on device"));
        };

        assertThatThrownBy(() -> FlowFiles.writeFlows(link, failing)).hasMessageContaining("No space");
        assertThat(file).hasContent("earlier");
        assertThat(directory.toFile().list()).hasSize(2);

        FlowFiles.writeFlows(link, List.of(SPEC));
        assertThat(FlowFiles.readFlows(file)).containsExactly(SPEC);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(permissions);
    }

    @Test
    void keepsOwnerAndGroupOfReplacedFile(@TempDir Path directory) throws IOException {
        assumeTrue(System.getProperty("user.name").equals("root"), "chown needs root");
        Path file = Files.writeString(directory.resolve("flows.csv"), "earlier");
        Files.setAttribute(file, "unix:uid", 4711);
        Files.setAttribute(file, "unix:gid", 4712);

        FlowFiles.writeFlows(file, List.of(SPEC));

        assertThat(FlowFiles.readFlows(file)).containsExactly(SPEC);
        assertThat(Files.readAttributes(file, "unix:uid,gid")).isEqualTo(Map.of("uid", 4711, "gid", 4712));
    }

    @Test
    void createsTargetOfDanglingLinkAndRejectsLinkCycle(@TempDir Path directory) throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("latest.csv"), Path.of("today.csv"));
        Files.createSymbolicLink(directory.resolve("today.csv"), Path.of("flows.csv"));
        Path cycle = Files.createSymbolicLink(directory.resolve("cycle.csv"), Path.of("cycle.csv"));

        FlowFiles.writeFlows(link, List.of(SPEC));

        assertThat(link).isSymbolicLink();
        assertThat(FlowFiles.readFlows(directory.resolve("flows.csv"))).containsExactly(SPEC);
        assertThatThrownBy(() -> FlowFiles.writeFlows(cycle, List.of(SPEC))).hasMessageContaining("cycle.csv");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            4713    ! 70000     ! port '70000': must be between 1 and 65535
            20000   ! 20.000    ! max_latency_us '20.000': must be an integer
            20000   ! 20,000    ! the row has 11 cells and the header has 10
            256     ! -1        ! bandwidth_kbps '-1': must be between 1 and
            256     ! ``        ! bandwidth_kbps: is required
            udp     ! sctp      ! protocol 'sctp': must be one of udp, tcp
            srlg    ! duct      ! diversity 'duct': must be one of link, node, srlg, domain
            pdc-1   ! pmu-17    ! destination 'pmu-17': must differ from source
            f1      ! =cmd()    ! id '=cmd()': must match
            f1      ! "f1       ! a quoted cell is not closed
            """)
    void namesLineFieldAndValueOfError(String original, String replacement, String message) throws IOException {
        FlowSheet sheet = parseSheet("Title\n" + HEADER + "\n" + ROW.replace(original, replacement), Format.CSV);

        assertThat(sheet.getRows()).isEmpty();
        assertThat(sheet.getErrors()).singleElement().asString().startsWith("line 4: " + message);
    }

    @ParameterizedTest
    @CsvSource({
        "Diverse, diversity",
        "Divresity, diversity",
        "Redundancy, diversity",
        "Excluded domains, exclude_domains",
        "Avoid, exclude_domains",
        "Bidir, bidirectional",
        "Bydirectional, bidirectional",
        "Prio, priority",
        "Pirority, priority",
        "Pined, pinned",
        "Div. group, diversity_group",
        "source_prefx, source_prefix",
        "Source IP, source_prefix",
        "Src subnet, source_prefix",
        "destination_prefx, destination_prefix",
        "Dst address, destination_prefix",
        "Multicast group, group_ip",
        "grup_ip, group_ip",
        "fragments, allow_fragments",
        "vlan_id, ethernet.vlan_id",
        "VLAN priority, ethernet.pcp",
        "pcp, ethernet.pcp",
        "destination_mac, ethernet.destination_mac",
        "EtherType, ethernet.ether_type"
    })
    void rejectsHeadingThatResemblesRule(String heading, String field) {
        assertThatThrownBy(() -> parseSheet(REQUIRED_HEADER + "," + heading, Format.CSV))
                .hasMessageStartingWith("line 1: column 8 '%s': is not a field, but resembles %s ", heading, field);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Destination name", "Source station", "Equipment", "Machine", "Owner", "Notes"})
    void ignoresHeadingThatResemblesNoRule(String heading) throws IOException {
        assertThat(parseSheet(REQUIRED_HEADER + "," + heading, Format.CSV).getIgnoredColumns())
                .containsExactly(heading);
    }

    @ParameterizedTest
    @CsvSource({"10.3.1.10, source_prefix", "10.3.0.0/16, source_prefix", "239.1.1.1, group_ip"})
    void rejectsAddressUnderAnyHeading(String cell, String field) throws IOException {
        assertThat(parseSheet(REQUIRED_HEADER + ",Absender\nf1,a,b,udp,1,2,3," + cell, Format.CSV)
                        .getErrors())
                .singleElement()
                .asString()
                .startsWith("line 2: column 8 'Absender': is not a field, but resembles " + field);
    }

    /** A quadratic search for the trailing spaces exceeds the test's timeout. */
    @Test
    void readsCellWithAMillionSpaces() throws IOException {
        String text = REQUIRED_HEADER + ",#note\nf1,a,b,udp,1,2,3,x" + " ".repeat(1_000_000) + "x\n";

        assertThat(parseSheet(text, Format.CSV).getRows()).hasSize(1);
    }

    @Test
    void rejectsDiversityValuesUnderAnyHeading() throws IOException {
        assertThat(parseSheet(REQUIRED_HEADER + ",Schutz\nf1,a,b,udp,1,2,3,node|srlg", Format.CSV)
                        .getErrors())
                .singleElement()
                .asString()
                .startsWith("line 2: column 8 'Schutz': is not a field, but resembles diversity");
    }

    @Test
    void rejectsAmbiguousNumberAndByteUnit() throws IOException {
        assertThat(parseSheet(HEADER.replace("_us", "_ms") + ROW.replace("20000", "1.500"), Format.CSV)
                        .getErrors())
                .singleElement()
                .asString()
                .contains("'1.500'", "ambiguous");
        assertThatThrownBy(() -> parseSheet(HEADER.replace("_kbps", " (MBps)"), Format.CSV))
                .hasMessageStartingWith("line 1: the header lacks column bandwidth_kbps (or Bandwidth with kbit/s");
        assertThatThrownBy(() -> parseSheet(HEADER.replace("_kbps", " (MB/s)"), Format.CSV))
                .hasMessageStartingWith("line 1: the header lacks column bandwidth_kbps");
    }

    @Test
    void clearsOnlyRulesThatRowNames() throws IOException {
        FlowSpec stored = SPEC.toBuilder().setBidirectional(true).build();
        FlowSheet.Row shortRow = parseSheet(HEADER + "f1,pmu-17,pdc-1,udp,4713,256,20000,6,\n", Format.CSV)
                .getRows()
                .get(0);
        FlowSheet.Row jsonRow = parseSheet(JSON_LINE.replace("}", ",\"bidirectional\":false}"), Format.JSONL)
                .getRows()
                .get(0);

        assertThat(shortRow.mergeSpec(stored))
                .isEqualTo(stored.toBuilder().clearDiversity().build());
        assertThat(jsonRow.mergeSpec(stored).getBidirectional()).isFalse();
        assertThat(jsonRow.mergeSpec(stored).getDiversityList()).isEqualTo(stored.getDiversityList());
    }

    @Test
    void rejectsRepeatedIdAndRepeatedMatch() throws IOException {
        FlowSheet sheet = parseSheet(HEADER + ROW + ROW.replace("4713", "1") + ROW.replace("f1", "f2"), Format.CSV);

        assertThat(sheet.getErrors())
                .map(Object::toString)
                .containsExactly(
                        "line 3: id 'f1': is also on line 2",
                        "line 4: port '4713': flow f1 on line 2 has the same source, destination, protocol and port");
    }

    @Test
    void namesEveryInvalidFieldOfARow() throws IOException {
        String row = ROW.replace("udp", "sctp").replace("256", "fast").replace(",6,", ",9,");

        assertThat(parseSheet(HEADER + row, Format.CSV).getErrors())
                .singleElement()
                .asString()
                .startsWith(
                        "line 2: protocol 'sctp': must be one of udp, tcp, icmp, any, or a number from 0 to 255; bandwidth_kbps 'fast': must be an integer")
                .endsWith("a unit; priority '9': must be between 0 and 7");
    }

    @Test
    void namesCauseOfUnreadableSheet() {
        assertThatThrownBy(() -> parseSheet(ROW, Format.CSV)).hasMessageStartingWith("no header");
        assertThatThrownBy(() -> parseSheet(HEADER + "x".repeat(2 << 20), Format.CSV))
                .hasMessage("a line exceeds 1 MiB");
        assertThatThrownBy(() -> parseSheet(HEADER.replace("_us", ""), Format.CSV))
                .hasMessage("line 1: the header lacks column max_latency_us (or Max latency with us or ms)");
        assertThatThrownBy(() ->
                        FlowFiles.readSheet(new ByteArrayInputStream(HEADER.getBytes(UTF_16)), Format.CSV, Map.of()))
                .hasMessageContaining("not UTF-8");
    }

    @Test
    void reportsEachInvalidJsonLine() throws IOException {
        String text = JSON_LINE + "\n" + JSON_LINE.replace(":1,", ":\"1\",") + JSON_LINE.replace("port", "prt") + "{\n";

        FlowSheet sheet = parseSheet(text, Format.JSONL);

        assertThat(sheet.getRows()).hasSize(1);
        assertThat(sheet.getErrors())
                .map(Object::toString)
                .satisfiesExactly(
                        error -> assertThat(error).isEqualTo("line 3: port '1': must be a JSON integer"),
                        error -> assertThat(error).startsWith("line 4: prt '1': is not one of the fields id, source"),
                        error -> assertThat(error).startsWith("line 5: expected one JSON object per line"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"flows.csv", "flows.csv.gz", "flows.jsonl", "flows.jsonl.gz"})
    void readsWhatItWrites(String name, @TempDir Path directory) throws IOException {
        List<FlowSpec> specs = List.of(
                SPEC,
                SPEC.toBuilder()
                        .setId("f2")
                        .setProtocol(IpProtocol.TCP)
                        .clearPriority()
                        .clearDiversity()
                        .setBidirectional(true)
                        .setDiversityGroup("line-7")
                        .build());

        FlowFiles.writeFlows(directory.resolve(name), specs);

        assertThat(FlowFiles.readFlows(directory.resolve(name))).isEqualTo(specs);
    }

    @Test
    void writesNoColumnForUnusedRules(@TempDir Path directory) throws IOException {
        FlowFiles.writeFlows(directory.resolve("flows.csv"), List.of(SPEC));

        assertThat(directory.resolve("flows.csv")).hasContent(HEADER + ROW);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "description; 256,100,000,; false",
                "# notes; 2,5,20,; false",
                "exclude_domains,description; 256,20000,carrier-3,carrier-5,; false",
                "description; 256,20000,feeder,; true",
                "description; 256,20000,,; true"
            })
    void surplusEmptyCellIsAnErrorIfAValueMayHaveBeenSplit(String lastHeadings, String lastCells, boolean isValid)
            throws IOException {
        FlowSheet sheet =
                parseSheet(REQUIRED_HEADER + "," + lastHeadings + "\nf1,a,b,udp,4713," + lastCells + "\n", Format.CSV);

        assertThat(sheet.getRows()).hasSize(isValid ? 1 : 0);
        assertThat(sheet.getErrors()).allMatch(error -> error.message().contains("quote each value"));
    }

    private static FlowSheet parseSheet(String text, Format format) throws IOException {
        return FlowFiles.readSheet(new ByteArrayInputStream(text.getBytes(UTF_8)), format, Map.of());
    }
}
