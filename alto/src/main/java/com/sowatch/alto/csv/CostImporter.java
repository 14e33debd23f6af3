package com.sowatch.alto.csv;

import com.google.common.base.Splitter;
import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostMatrix;
import com.sowatch.alto.CostType;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.SyntheticNetwork.TierCosts;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives costs to a network map from {@link PrefixImporter}, from a table or from its names. */
public final class CostImporter {
  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("[-+]?(\\d{1,30}\\.?\\d{0,30}|\\.\\d{1,30})([eE][-+]?\\d{1,2})?");
  private static final Pattern GROUPED_DIGITS_PATTERN = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");

  private final Charset charset;
  private final @Nullable Character decimalSeparator;

  /** With a null {@code decimalSeparator}, a number that has two readings is an error. */
  public CostImporter(Charset charset, @Nullable Character decimalSeparator) {
    if (decimalSeparator != null && decimalSeparator != '.' && decimalSeparator != ',') {
      throw AltoException.forFieldValue(
          "decimal separator", decimalSeparator, "is neither . nor ,");
    }
    this.charset = charset;
    this.decimalSeparator = decimalSeparator;
  }

  /** Returns maps whose costs depend only on the ISP, metro and group that two PIDs share. */
  public static MapPair assignTierCosts(NetworkMap network, TierCosts tierCosts) {
    List<List<String>> parts =
        network.getPids().stream().map(pid -> Splitter.on(':').splitToList(pid.name())).toList();
    CostMatrix.Editor costs = CostMatrix.createUndefined(parts.size()).createEditor();
    costs.setCosts((source, destination) -> {
      List<String> from = parts.get(source);
      List<String> to = parts.get(destination);
      // A folded PID holds locations that only share the parts before its last.
      int depth = from.getLast().equals(GroupFolder.FOLDED_NAME) ? from.size() - 1 : 3;
      return tierCosts.selectCost(
          depth > 0 && from.getFirst().equals(to.getFirst()),
          depth > 1
              && (source == destination
                  || (from.size() > 2 && to.size() > 2 && from.get(1).equals(to.get(1)))),
          source == destination);
    });
    return new MapPair(network, CostType.ROUTING_COST, costs.build());
  }

  /** Reads the columns source, destination and cost; see {@link CostRules}. */
  public MapPair readCosts(Path file, NetworkMap network) throws IOException {
    CostRules rules = new CostRules(network);
    var table = new CsvTable(file, charset, List.of("source", "destination", "cost"));
    Character evidentSeparator = decimalSeparator == null ? findDecimalSeparator(table) : null;
    table.forEachRow(row -> {
      String cost = row.values().get(2);
      checkUnambiguous(cost, row.separator(), evidentSeparator);
      rules.addRule(row.values().get(0), row.values().get(1), parseCost(cost));
    });
    CostMatrix costs = rules.buildCosts();
    if (!costs.hasDefinedCost()) {
      throw AltoException.forSyntax("the table has no rows").withContext(file.toString());
    }
    return new MapPair(network, CostType.ROUTING_COST, costs);
  }

  /**
   * Returns the decimal separator of the costs that have only one reading, if any has a separator.
   */
  private static @Nullable Character findDecimalSeparator(CsvTable table) throws IOException {
    Map<Character, String> costsBySeparator = new HashMap<>();
    table.forEachRow(row -> {
      String text = row.values().get(2);
      if ((text.contains(".") || text.contains(","))
          && !GROUPED_DIGITS_PATTERN.matcher(text).matches()) {
        costsBySeparator.put(inferDecimalSeparator(text), text);
      }
      if (costsBySeparator.size() > 1) {
        throw AltoException.forFieldValue(
            "cost",
            text,
            "has another decimal separator than an earlier cost; correct it, or set"
                + " --decimal-separator");
      }
    });
    return costsBySeparator.keySet().stream().findAny().orElse(null);
  }

  /** The last separator is the decimal one, unless it is repeated. */
  private static char inferDecimalSeparator(String text) {
    boolean isComma =
        text.lastIndexOf(',') > text.lastIndexOf('.')
            ? text.indexOf(',') == text.lastIndexOf(',')
            : text.indexOf('.') != text.lastIndexOf('.');
    return isComma ? ',' : '.';
  }

  private void checkUnambiguous(
      String text, char fieldSeparator, @Nullable Character evidentSeparator) {
    boolean isDotDecimal =
        evidentSeparator == null
            ? fieldSeparator == ','
            : evidentSeparator == '.' && fieldSeparator != ';';
    if (decimalSeparator == null
        && GROUPED_DIGITS_PATTERN.matcher(text).matches()
        && (!isDotDecimal || text.contains(","))) {
      throw AltoException.forFieldValue(
          "cost", text, "may have a decimal or a thousands separator; set --decimal-separator");
    }
  }

  private float parseCost(String text) {
    boolean hasDecimalComma =
        (decimalSeparator != null ? decimalSeparator : inferDecimalSeparator(text)) == ',';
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
