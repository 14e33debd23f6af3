package com.sowatch.alto.csv;

import com.google.common.base.CharMatcher;
import com.sowatch.alto.Address;
import com.sowatch.alto.AltoException;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.Prefix;
import com.sowatch.protocol.Arguments;
import java.io.IOException;
import java.net.IDN;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Builds a network map from one table of prefixes. PIDs are named ISP:METRO:GROUP. */
public final class PrefixImporter {
  /** One origin AS, or several in CAIDA's or a router's notation. */
  private static final Pattern ORIGINS =
      Pattern.compile("(?i)\\{?(?:AS)?(\\d{1,10})(?:[_,](?:AS)?\\d{1,10})*+(?:\\.0)?}?");

  private static final Pattern NUMERIC =
      Pattern.compile("(?i)\\{?(AS)?\\d(AS|E[+-]?\\d|[\\d_,.' ])*+}?");
  private static final Pattern GROUPED_DIGITS =
      Pattern.compile("(?i)(AS)?\\d{1,3}(,\\d{3})++(\\.0)?");
  private static final Pattern UNGROUPED_DIGITS = Pattern.compile("\\d{4}");
  private static final String UNROUTED_ORIGIN = "AS0";

  private final PrefixColumns columns;
  private final int addressColumnCount;
  private final Map<List<String>, PrefixGroup> groupsByCells = new HashMap<>();
  private final Map<String, PrefixGroup> groupsByName = new TreeMap<>();
  private final Map<Prefix, PrefixGroup> groupsByIpv4Prefix = new HashMap<>();
  private final Map<Prefix, PrefixGroup> groupsByIpv6Prefix = new HashMap<>();
  private final Map<String, String> spellingsByScope = new HashMap<>();

  /** Whether the ISP column has AS numbers. The first row decides. */
  private @Nullable Boolean hasOrigins;

  private String firstIsp = "";

  /** An origin such as 174,701, which is a set of two only if the table does not group digits. */
  private @Nullable String groupedOrigin;

  private boolean hasUngroupedOrigin;

  /** The address count of the range from which a prefix came, if that has several prefixes. */
  private final Map<Prefix, Double> rangeSizesByPrefix = new HashMap<>();

  /** The rows whose ISP is a number, minus the others. Counted only without origins. */
  private int numericRowMargin;

  /** The first prefix whose ISP cell is empty, which in a table of origins means AS 0. */
  private @Nullable String prefixWithoutIsp;

  private int unroutedRowCount;
  private int otherOriginCount;

  /** {@code notes} say what was skipped or merged. */
  public record Result(NetworkMap network, List<String> notes) {}

  private PrefixImporter(PrefixColumns columns) {
    this.columns = columns;
    addressColumnCount = columns.listAddressColumns().size();
  }

  /** With a null {@code maxPidCount}, nothing is folded and too many groups are an error. */
  public static Result readPrefixes(
      Path file, Charset charset, PrefixColumns columns, @Nullable Integer maxPidCount)
      throws IOException {
    if (maxPidCount != null) {
      Arguments.checkRange("--max-groups", maxPidCount, 1, NetworkMap.MAX_PID_COUNT);
    }
    var importer = new PrefixImporter(columns);
    List<String> columnNames = new ArrayList<>(columns.listAddressColumns());
    columnNames.addAll(columns.listNameColumns());
    new CsvTable(
            file, charset, columnNames, columns.isp() == null ? -1 : importer.addressColumnCount)
        .forEachRow(row -> {
          importer.readRow(row.values());
          if (maxPidCount == null && importer.groupsByName.size() > NetworkMap.MAX_PID_COUNT) {
            throw AltoException.forSyntax(
                "the groups exceed the limit of "
                    + NetworkMap.MAX_PID_COUNT
                    + "; fold the smallest with --max-groups");
          }
        });
    if (importer.prefixWithoutIsp != null && !Boolean.TRUE.equals(importer.hasOrigins)) {
      throw AltoException.forFieldValue("prefix", importer.prefixWithoutIsp, "has no ISP")
          .withContext(file.toString());
    }
    if (importer.groupsByName.isEmpty()) {
      throw AltoException.forSyntax("the table has no rows").withContext(file.toString());
    }
    if (importer.numericRowMargin > 0) {
      throw AltoException.forFieldValue(
              "isp", importer.firstIsp, "in the first row is not an AS number, unlike most rows")
          .withContext(file.toString());
    }
    if (importer.groupedOrigin != null && !importer.hasUngroupedOrigin) {
      throw AltoException.forFieldValue(
              "isp",
              importer.groupedOrigin,
              "may be one AS number or several; remove the commas, or replace them by _")
          .withContext(file.toString());
    }
    return importer.createResult(Objects.requireNonNullElse(maxPidCount, NetworkMap.MAX_PID_COUNT));
  }

  private void readRow(List<String> values) {
    List<Prefix> prefixes = parsePrefixes(values);
    List<String> cells = new ArrayList<>(values.subList(addressColumnCount, values.size()));
    if (cells.getFirst().isEmpty()) {
      prefixWithoutIsp = Objects.requireNonNullElse(prefixWithoutIsp, values.getFirst());
      unroutedRowCount++;
      return;
    }
    if (hasOrigins == null) {
      firstIsp = cells.getFirst();
      hasOrigins = columns.isp() != null && isNumeric(firstIsp);
    }
    if (hasOrigins) {
      cells.set(0, parseOrigin(cells.getFirst()));
      if (cells.getFirst().equals(UNROUTED_ORIGIN)) {
        unroutedRowCount++;
        return;
      }
    } else if (columns.isp() != null) {
      numericRowMargin += isNumeric(cells.getFirst()) ? 1 : -1;
    }
    PrefixGroup group =
        groupsByCells.computeIfAbsent(
            cells, _ -> groupsByName.computeIfAbsent(createPidName(cells), PrefixGroup::new));
    boolean isIpv6 = values.getFirst().contains(":");
    Map<Prefix, PrefixGroup> groupsByPrefix = isIpv6 ? groupsByIpv6Prefix : groupsByIpv4Prefix;
    double rangeSize = prefixes.stream().mapToDouble(Prefix::countAddresses).sum();
    for (Prefix prefix : prefixes) {
      PrefixGroup other = groupsByPrefix.get(prefix);
      // A nested range can share a prefix with the range around it, and then takes it.
      double otherSize =
          other == null
              ? Double.POSITIVE_INFINITY
              : rangeSizesByPrefix.getOrDefault(prefix, prefix.countAddresses());
      if (rangeSize > otherSize) {
        continue;
      }
      if (other == null || rangeSize < otherSize) {
        if (other != null) {
          (isIpv6 ? other.ipv6Prefixes : other.ipv4Prefixes).remove(prefix);
        }
        (isIpv6 ? group.ipv6Prefixes : group.ipv4Prefixes).add(prefix);
        groupsByPrefix.put(prefix, group);
        rangeSizesByPrefix.compute(prefix, (_, _) -> prefixes.size() > 1 ? rangeSize : null);
      } else if (hasOrigins && !(other.name + ":").startsWith(cells.getFirst() + ":")) {
        otherOriginCount++;
      } else if (!other.name.equals(group.name)) {
        throw AltoException.forFieldValue(
            "prefix", prefix, "is in both " + other.name + " and " + group.name);
      }
    }
    NetworkMap.checkSize(0, groupsByIpv4Prefix.size() + groupsByIpv6Prefix.size());
  }

  private String parseOrigin(String text) {
    String digits = normalizeDigits(text);
    Matcher origins = ORIGINS.matcher(digits);
    // Only CAIDA's table, with a length column and no header, writes a set of origins like that.
    if (!origins.matches()
        || ((columns.length() == null || !isNumeric(columns.length()))
            && GROUPED_DIGITS.matcher(digits).matches())) {
      throw AltoException.forFieldValue(
          "isp", text, "is not an AS number in plain digits, such as 64500 or AS64500");
    }
    if (GROUPED_DIGITS.matcher(digits).matches()) {
      groupedOrigin = text;
    }
    hasUngroupedOrigin = hasUngroupedOrigin || UNGROUPED_DIGITS.matcher(digits).find();
    return "AS" + Long.parseLong(origins.group(1));
  }

  private static boolean isNumeric(String text) {
    return NUMERIC.matcher(normalizeDigits(text)).matches();
  }

  private static String normalizeDigits(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKC);
  }

  private List<Prefix> parsePrefixes(List<String> values) {
    String text = values.getFirst();
    if (columns.end() != null) {
      return Prefix.coverRange(Address.parse("prefix", text), Address.parse("end", values.get(1)));
    }
    return List.of(Prefix.parse(columns.length() == null ? text : text + "/" + values.get(1)));
  }

  /** Refuses two spellings of one name, which may be one location or two. */
  private String createPidName(List<String> parts) {
    String name = "";
    for (String part : parts) {
      name += (name.isEmpty() ? "" : ":") + normalizeName(part);
      String spelling = Normalizer.normalize(part, Normalizer.Form.NFKC);
      String other = spellingsByScope.putIfAbsent(name.toLowerCase(Locale.ROOT), spelling);
      if (other != null && !other.equals(spelling)) {
        throw AltoException.forFieldValue(
            "name",
            part,
            "and '" + AltoException.sanitizeText(other) + "' both become " + name + "; use one");
      }
    }
    Pid.checkName("isp:metro:group", name);
    return name;
  }

  /**
   * Converts {@code text} to the characters of a PID name: Latin letters lose their accents, spaces
   * and punctuation become hyphens, and other scripts become Punycode.
   */
  static String normalizeName(String text) {
    if (text.contains("\ufffd")) {
      throw AltoException.forFieldValue("name", text, "is not in the encoding given by --encoding");
    }
    String words =
        Normalizer.normalize(text, Normalizer.Form.NFKD)
            .replaceAll("(?<=[A-Za-z])\\p{M}+", "")
            .replaceAll("[^\\p{L}\\p{M}\\p{N}@_]+", "-");
    String name = CharMatcher.is('-').trimFrom(words);
    if (name.isEmpty()) {
      throw AltoException.forFieldValue("name", text, "needs a letter or a digit");
    }
    try {
      return IDN.toASCII(name, IDN.ALLOW_UNASSIGNED);
    } catch (IllegalArgumentException e) {
      throw AltoException.forFieldValue("name", text, "is too long or mixes writing directions");
    }
  }

  private Result createResult(int maxPidCount) {
    List<Pid> groups =
        groupsByName.values().stream()
            .map(PrefixGroup::createPid)
            .filter(pid -> pid.getPrefixCount() > 0)
            .toList();
    List<Pid> pids = GroupFolder.foldGroups(groups, maxPidCount);
    List<String> notes = new ArrayList<>();
    if (unroutedRowCount > 0) {
      notes.add("rows of AS 0 or without an AS, which are skipped: " + unroutedRowCount);
    }
    if (otherOriginCount > 0) {
      notes.add("prefixes repeated with another AS, which keep their first: " + otherOriginCount);
    }
    if (pids.size() < groups.size()) {
      long keptCount = pids.stream().filter(pid -> groupsByName.containsKey(pid.name())).count();
      notes.add(
          "groups folded into %s: %d"
              .formatted(GroupFolder.FOLDED_NAME, groups.size() - keptCount));
    }
    return new Result(new NetworkMap(pids), notes);
  }
}
