package com.sowatch.alto.csv;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostMatrix;
import com.sowatch.alto.CostType;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.Prefix;
import com.sowatch.alto.SyntheticNetwork.TierCosts;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.IDN;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Builds maps from a table of prefixes and a table of costs. PIDs are named ISP:METRO:GROUP. */
public final class CsvImporter {
  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("[-+]?(\\d{1,30}\\.?\\d{0,30}|\\.\\d{1,30})([eE][-+]?\\d{1,2})?");
  private static final Pattern GROUPED_DIGITS_PATTERN = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");

  private final Charset charset;
  private final @Nullable Character decimalSeparator;

  /** With a null {@code decimalSeparator}, a number that has two readings is an error. */
  public CsvImporter(Charset charset, @Nullable Character decimalSeparator) {
    if (decimalSeparator != null && decimalSeparator != '.' && decimalSeparator != ',') {
      throw AltoException.forFieldValue(
          "decimal separator", decimalSeparator, "is neither . nor ,");
    }
    this.charset = charset;
    this.decimalSeparator = decimalSeparator;
  }

  /** Reads the columns prefix, isp, metro and group. */
  public NetworkMap readPrefixes(Path file) throws IOException {
    Map<String, Set<Prefix>> prefixesByName = new TreeMap<>();
    Map<Prefix, String> namesByPrefix = new HashMap<>();
    Map<String, String> spellingsByScope = new HashMap<>();
    new CsvTable(file, charset, List.of("prefix", "isp", "metro", "group"))
        .forEachRow(row -> {
          Prefix prefix = Prefix.parse(row.values().getFirst());
          String name = createPidName(row.values().subList(1, 4), spellingsByScope);
          String otherName = namesByPrefix.putIfAbsent(prefix, name);
          if (otherName != null && !otherName.equals(name)) {
            throw AltoException.forFieldValue(
                "prefix", prefix, "is in both " + otherName + " and " + name);
          }
          prefixesByName.computeIfAbsent(name, _ -> new LinkedHashSet<>()).add(prefix);
          NetworkMap.checkSize(prefixesByName.size(), namesByPrefix.size());
        });
    if (prefixesByName.isEmpty()) {
      throw AltoException.forSyntax("the table has no rows").withContext(file.toString());
    }
    return new NetworkMap(
        prefixesByName.entrySet().stream()
            .map(entry -> Pid.of(entry.getKey(), entry.getValue()))
            .toList());
  }

  /** Refuses two spellings of one name, which may be one location or two. */
  private static String createPidName(List<String> parts, Map<String, String> spellingsByScope) {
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

  /** Returns maps whose costs depend only on the ISP, metro and group that two PIDs share. */
  public static MapPair assignTierCosts(NetworkMap network, TierCosts tierCosts) {
    List<List<String>> parts =
        network.getPids().stream().map(pid -> Splitter.on(':').splitToList(pid.name())).toList();
    CostMatrix.Editor costs = CostMatrix.createUndefined(parts.size()).createEditor();
    costs.setCosts((source, destination) ->
        tierCosts.selectCost(
            parts.get(source).get(0).equals(parts.get(destination).get(0)),
            parts.get(source).get(1).equals(parts.get(destination).get(1)),
            source == destination));
    return new MapPair(network, CostType.ROUTING_COST, costs.build());
  }

  /** Reads the columns source, destination and cost; see {@link CostRules}. */
  public MapPair readCosts(Path file, NetworkMap network) throws IOException {
    CostRules rules = new CostRules(network);
    new CsvTable(file, charset, List.of("source", "destination", "cost"))
        .forEachRow(row ->
            rules.addRule(
                row.values().get(0),
                row.values().get(1),
                parseCost(row.values().get(2), row.separator())));
    CostMatrix costs = rules.buildCosts();
    if (!costs.hasDefinedCost()) {
      throw AltoException.forSyntax("the table has no rows").withContext(file.toString());
    }
    return new MapPair(network, CostType.ROUTING_COST, costs);
  }

  private float parseCost(String text, char fieldSeparator) {
    if (decimalSeparator == null
        && GROUPED_DIGITS_PATTERN.matcher(text).matches()
        && (fieldSeparator == ';' || text.contains(","))) {
      throw AltoException.forFieldValue(
          "cost", text, "may have a decimal or a thousands separator; set --decimal-separator");
    }
    boolean hasDecimalComma =
        decimalSeparator != null
            ? decimalSeparator == ','
            : text.lastIndexOf(',') > text.lastIndexOf('.')
                ? text.indexOf(',') == text.lastIndexOf(',')
                : text.indexOf('.') != text.lastIndexOf('.');
    String groupSeparator = "[" + (hasDecimalComma ? "." : ",") + "'\u2019\\h]";
    String digits = text.replaceAll("(?<=\\d)" + groupSeparator + "(?=\\d{3}(?!\\d))", "");
    boolean hasOtherSeparator = digits.contains(hasDecimalComma ? "." : ",");
    String number = digits.replace(',', '.');
    float cost =
        !hasOtherSeparator && NUMBER_PATTERN.matcher(number).matches()
            ? new BigDecimal(number).floatValue()
            : Float.NaN;
    if (!CostMatrix.isValidCost(cost)) {
      throw AltoException.forFieldValue(
          "cost", text, "is not a number from 0 to " + CostMatrix.MAX_COST);
    }
    return cost;
  }
}
