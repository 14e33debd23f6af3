package com.sowatch.alto.csv;

import static com.sowatch.alto.TestMaps.getCost;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.alto.Address;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.Prefix;
import com.sowatch.alto.SyntheticNetwork.TierCosts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrefixImporterTest {
  private static final List<Pid> EXPECTED_PIDS =
      List.of(
          Pid.of("AS64500", List.of(Prefix.parse("192.0.2.0/25"), Prefix.parse("192.0.2.128/26"))),
          Pid.of("AS64501", List.of(Prefix.parse("2001:db8::/32"))));

  @TempDir Path directory;

  private PrefixImporter.Result readTable(String text, PrefixColumns columns, Integer maxPidCount)
      throws IOException {
    Path file = Files.writeString(directory.resolve("table"), text);
    return PrefixImporter.readPrefixes(file, UTF_8, columns, maxPidCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1       | 2 |   | 3   | 192.0.2.0\t25\t64500~192.0.2.128\t26\t64500_64509~2001:db8::\t32\t64501,64502
          1       |   | 2 | 3   | 10.0.0.0\t10.0.0.9\t0\tNot routed~192.0.2.0\t192.0.2.191\t64500\tA, Inc.~2001:db8::\t2001:db8:ffff:ffff:ffff:ffff:ffff:ffff\t64501\tB
          1       |   |   | 2   | ; IP-ASN32-DAT file~192.0.2.0/25 64500~192.0.2.0/25 64509~192.0.2.128/26 64500~2001:db8::/32    64501
          Network |   |   | ASN | name,asn,network~"A, Inc.",AS64500,192.0.2.0/25~A,as64500,192.0.2.128/26~B,64501,2001:db8::/32
          3       |   |   | 2   | name,asn,network~A,64500,192.0.2.0/25~A,64500.0,192.0.2.128/26~B,64501,2001:db8::/32
          """)
  void publishedTableFormatsGiveTheSameMap(
      String prefix, String length, String end, String isp, String rows) throws IOException {
    var columns = new PrefixColumns(prefix, length, end, isp, null, null);

    assertThat(readTable(rows.replace('~', '\n'), columns, null).network().getPids())
        .isEqualTo(EXPECTED_PIDS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
              3   | 192.0.2.9,192.0.2.1,64500   | line 1: end: '192.0.2.1' does not follow 192.0.2.9
              3   | 192.0.2.0,2001:db8::,64500  | does not follow
              3   | 192.0.2,192.0.2.9,64500     | line 1: prefix: '192.0.2' is not an IP address
              4   | 192.0.2.0,192.0.2.9,64500   | column 4: the field is missing
              3   | 192.0.2.0;192.0.2.9;64,500  | isp: '64,500' is not an AS number
          3   | 192.0.2.0,192.0.2.9,6.45E+4 | is not an AS number
          3   | a,b,c                       | no row has the columns [1, 2, 3]
              asn | 192.0.2.0,192.0.2.9,64500   | all by header or all by number
          """)
  void badTableIsRejected(String ispColumn, String row, String cause) {
    assertThatThrownBy(
            () -> readTable(row, new PrefixColumns("1", null, "2", ispColumn, null, null), null))
        .hasMessageContaining(cause);
  }

  @Test
  void invalidFirstOriginIsRejectedButAnIspMayHaveANumericName() throws IOException {
    var columns = new PrefixColumns("1", null, null, "2", null, null);
    String origins = "10.0.0.0/8,#N/A\n11.0.0.0/8,0\n12.0.0.0/8,64500";
    String names = "10.0.0.0/8,Acme\n11.0.0.0/8,3\n12.0.0.0/8,Zenith";

    assertThatThrownBy(() -> readTable(origins, columns, null))
        .hasMessageContaining("isp: '#N/A' in the first row is not an AS number");
    assertThat(readTable(names, columns, null).network().getPids())
        .map(Pid::name)
        .containsExactly("3", "Acme", "Zenith");
  }

  @Test
  void foldingKeepsEveryPrefixAndMakesNoDistantAddressesNear() throws IOException {
    String table =
        """
        10.0.0.0/8,big,north
        11.0.0.0/9,big,south
        12.0.0.0/24,big,east
        12.0.1.0/24,big,west
        10.1.0.0/24,nested,x
        2001:db8::/32,small,x
        """;
    var result = readTable(table, new PrefixColumns("1", null, null, "2", "3", null), 4);
    MapPair maps = CostImporter.assignTierCosts(result.network(), new TierCosts(1, 2, 3, 4));

    assertThat(maps.network().getPids())
        .map(pid -> pid.name() + " " + pid.getPrefixCount())
        .containsExactly("@other 2", "big:@other 2", "big:north 1", "big:south 1");
    assertThat(result.notes()).containsExactly("groups folded into @other: 4");
    assertThat(getCost(maps, "@other", "@other")).isEqualTo(4);
    assertThat(getCost(maps, "big:@other", "big:@other")).isEqualTo(3);
    assertThat(getCost(maps, "big:north", "big:south")).isEqualTo(3);
    assertThat(getCost(maps, "big:north", "big:north")).isEqualTo(1);
  }

  @Test
  void tooManyGroupsNeedFolding() throws IOException {
    String table =
        IntStream.rangeClosed(1, NetworkMap.MAX_PID_COUNT + 1)
            .mapToObj(asn -> "2001:db8:%x::/48 %d".formatted(asn, asn))
            .collect(Collectors.joining("\n"));
    var columns = new PrefixColumns("1", null, null, "2", null, null);

    assertThatThrownBy(() -> readTable(table, columns, null)).hasMessageContaining("--max-groups");
    assertThat(readTable(table, columns, 50).network().getPidCount()).isEqualTo(50);
  }

  @Test
  void ipv4PrefixOverridesItsMappedFormInAnotherPid() throws IOException {
    NetworkMap network =
        readTable(
                "::ffff:0:0/96,a\n0.0.0.0/0,b",
                new PrefixColumns("1", null, null, "2", null, null),
                null)
            .network();
    Address address = Address.parse("address", "192.0.2.1");

    assertThat(network.getPidName(network.findGroup(address.high(), address.low()))).isEqualTo("b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"\"OOO \"Telecom\"|B", "\"A|B", "\"A|\"B"})
  void quoteThatEnclosesLaterRowsIsRejected(String firstName, String secondName) {
    String rows =
        "192.0.2.0/25\t64500\t%s\n192.0.2.128/26\t64500\t%s\n2001:db8::/32\t64501\tC\n"
            .formatted(firstName, secondName);
    assertThatThrownBy(
            () -> readTable(rows, new PrefixColumns("1", null, null, "2", null, null), null))
        .hasMessageContaining("line 1: ")
        .hasMessageContaining("quote");
  }

  @Test
  void quotedNoteMayHaveSeveralLines() throws IOException {
    String rows =
        "192.0.2.0/25,64500,\"A, Inc.\n"
            + "Main Street, Lima\",x\n"
            + "192.0.2.128/26,64500\n"
            + "2001:db8::/32,64501";
    assertThat(
            readTable(rows, new PrefixColumns("1", null, null, "2", null, null), null)
                .network()
                .getPids())
        .isEqualTo(EXPECTED_PIDS);
  }

  @Test
  void nestedPrefixesCountOnceForTheSizeOfAGroup() throws IOException {
    String rows =
        """
        10.0.0.0/16,1
        10.0.0.0/17,1
        10.0.128.0/17,1
        10.1.0.0/16,2
        10.2.0.0/17,2
        10.3.0.0/24,3
        """;
    assertThat(
            readTable(rows, new PrefixColumns("1", null, null, "2", null, null), 2)
                .network()
                .getPids())
        .extracting(Pid::name)
        .containsExactly("@other", "AS2");
  }

  @Test
  void rowWithoutAnOriginIsSkippedOnlyInATableOfOrigins() throws IOException {
    var columns = new PrefixColumns("network", null, null, "asn", null, null);
    String rows = "network,asn\n10.0.0.0/16,\n10.1.0.0/16,AS64500\n10.2.0.0/16,\n";

    var result = readTable(rows, columns, null);

    assertThat(result.network().getPids()).map(Pid::name).containsExactly("AS64500");
    assertThat(result.notes()).singleElement().asString().endsWith("skipped: 2");
    assertThatThrownBy(() -> readTable(rows.replace("AS64500", "acme"), columns, null))
        .hasMessageContaining("10.0.0.0/16", "no ISP");
    assertThatThrownBy(() -> readTable(rows + "10.3.0.0/1", columns, null))
        .hasMessageContaining("line 5");
  }

  @Test
  void inputThatCannotBeReadTwiceIsRejected() {
    assertThatThrownBy(() ->
            PrefixImporter.readPrefixes(Path.of("/dev/null"), UTF_8, PrefixColumns.DEFAULT, null))
        .hasMessageContaining("expected a regular file");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2 | 1,10.1.0.0/16,64500~2;10.2.0.0/16;64501
          2 | 1,10.1.0.0/16,64500~"2,10.2.0.0/16,64501"
          1 | 1 10.1.0.0/16 64500~2,10.2.0.0/16,64501
          """)
  void rowWithAnotherSeparatorIsRejected(int lineNumber, String rows) {
    var columns = new PrefixColumns("2", null, null, "3", null, null);

    assertThatThrownBy(() -> readTable(rows.replace('~', '\n'), columns, null))
        .hasMessageContaining("line " + lineNumber + ": ")
        .hasMessageContaining("separator");
  }

  @Test
  void groupedDigitsAreASetOfOriginsOnlyBesideUngroupedNumbers() throws IOException {
    var columns = new PrefixColumns("1", "2", null, "3", null, null);
    String row = "10.0.0.0\t16\t174,701\n";

    assertThatThrownBy(() -> readTable(row, columns, null)).hasMessageContaining("'174,701'");
    assertThat(readTable(row + "10.1.0.0\t16\t64500", columns, null).network().getPids())
        .map(Pid::name)
        .containsExactly("AS174", "AS64500");
  }

  @Test
  void nestedRangeKeepsItsOriginInEitherOrder() throws IOException {
    var columns = new PrefixColumns("1", null, "2", "3", null, null);
    String outer = "10.0.0.0 10.0.2.255 64500\n";
    String inner = "10.0.2.0 10.0.2.255 64501\n";

    for (String rows : List.of(outer + inner, inner + outer)) {
      assertThat(readTable(rows, columns, null).network().getPids())
          .containsExactly(
              Pid.of("AS64500", List.of(Prefix.parse("10.0.0.0/23"))),
              Pid.of("AS64501", List.of(Prefix.parse("10.0.2.0/24"))));
    }
  }
}
