package com.sowatch.alto.csv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import com.sowatch.alto.AltoException;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file as spreadsheets save it: separated by commas, semicolons, tabs or spaces, with columns
 * in any order, and possibly with title rows, empty rows, repeated headers and extra columns.
 * Columns that are chosen by number need no header: the data starts at the first address in the
 * first of them.
 */
final class CsvTable {
  private static final int MAX_TITLE_ROW_COUNT = 50;
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|', ' ');

  /** Excludes a name such as #1, and a spreadsheet's error such as #REF!. */
  private static final Pattern COMMENT_MARKER = Pattern.compile("#(?!\\d+$|[A-Z/0]+[!?]|N/A)|//|;");

  private static final Pattern ADDRESS =
      Pattern.compile("(\\d+\\.[\\d.]+|\\p{XDigit}*:\\p{XDigit}*:[\\p{XDigit}:.]*)(/\\d*)?");
  private static final Pattern NUMBER = Pattern.compile("[-+]?[.,]?\\d[-+\\d.,eE'\u2019\\h]*");
  private static final Map<String, String> COLUMN_ALIASES =
      Map.of(
          "cidr", "prefix",
          "subnet", "prefix",
          "pid", "group",
          "from", "source",
          "src", "source",
          "to", "destination",
          "dst", "destination");

  private final Path file;
  private final Charset charset;
  private final List<String> columnNames;
  private final boolean isNumbered;
  private final int optionalIndex;

  private record Header(
      char separator, long lineNumber, List<String> names, List<Integer> columnIndexes) {}

  /** The trimmed values of the requested columns. Only the optional one may be empty. */
  record Row(List<String> values, char separator) {}

  CsvTable(Path file, Charset charset, List<String> columnNames) {
    this(file, charset, columnNames, -1);
  }

  /** If the cell of column {@code optionalIndex} is empty, the later values are not checked. */
  CsvTable(Path file, Charset charset, List<String> columnNames, int optionalIndex) {
    this.optionalIndex = optionalIndex;
    this.file = file;
    this.charset = charset;
    this.columnNames = normalizeNames(columnNames);
    long numberCount = columnNames.stream().filter(name -> name.matches("[1-9]\\d{0,3}")).count();
    isNumbered = numberCount > 0;
    checkArgument(
        !isNumbered || numberCount == columnNames.size(),
        "the columns are %s; choose all by header or all by number",
        columnNames);
  }

  /** Reads the rows as a stream. An error names the file and the line. */
  void forEachRow(Consumer<Row> consumer) throws IOException {
    // The table is read several times, and each read would consume rows of a pipe.
    if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
      throw new IOException(file + ": expected a regular file, not a pipe or a directory");
    }
    Header header = findHeader();
    try (CsvReader<CsvRecord> reader = openReader(header.separator())) {
      for (CsvRecord record : reader) {
        try {
          checkQuotes(record, header);
          List<String> fields = listFields(record, header.separator());
          boolean isTitle = record.getStartingLineNumber() <= header.lineNumber();
          if (!isTitle && isDataRow(fields, header)) {
            readRow(fields, header, consumer);
          } else if (!isComment(fields, header)) {
            checkSkippedRow(fields, header, isTitle);
          }
        } catch (AltoException e) {
          throw e.withContext(file + ", line " + record.getStartingLineNumber());
        }
      }
    } catch (CsvParseException e) {
      throw AltoException.forSyntax(String.valueOf(e.getMessage())).withContext(file.toString());
    }
  }

  /**
   * A cell may have several lines, but an unbalanced quote would join whole rows into one record.
   */
  private void checkQuotes(CsvRecord record, Header header) {
    String text = String.join(String.valueOf(header.separator()), record.getFields());
    List<String> lines = text.lines().toList();
    if (lines.size() == 1) {
      return;
    }
    List<String> fields = listFields(record, header.separator());
    int expectedRowCount =
        record.getStartingLineNumber() > header.lineNumber() && isDataRow(fields, header) ? 1 : 0;
    if (lines.stream().filter(line -> resemblesRow(line, header)).count() > expectedRowCount) {
      throw AltoException.forSyntax(
          "a quote opens a value that encloses the next "
              + (lines.size() - 1)
              + " lines, which resemble rows; close or remove the quote");
    }
  }

  /** A row with another separator, or one that was sorted above the header, is no title or note. */
  private void checkSkippedRow(List<String> fields, Header header, boolean isTitle) {
    String line = String.join(String.valueOf(header.separator()), fields);
    for (char separator : SEPARATORS) {
      List<String> values = selectValues(splitLine(line, separator), header);
      // Prose that ends in a year must not count as a cost.
      List<String> cells = isTitle || separator == ' ' ? selectValues(fields, header) : values;
      boolean isRow =
          columnNames.getLast().equals("cost")
              ? header.separator() != ' '
                  && !cells.contains("")
                  && cells.getLast().matches("\\d+([.,]\\d+)?")
              : !(isTitle && values.contains(""))
                  && InetAddresses.isInetAddress(values.getFirst().replaceFirst("/\\d+$", ""));
      if (isRow) {
        throw AltoException.forSyntax(
            "the line resembles a row, but has another separator, is quoted as a whole, or precedes"
                + " the header; correct it, or start it with '# '");
      }
    }
  }

  private static List<String> splitLine(String line, char separator) {
    Splitter splitter = Splitter.on(separator);
    return (separator == ' ' ? splitter.omitEmptyStrings() : splitter).splitToList(line);
  }

  private static boolean resemblesRow(String line, Header header) {
    List<String> values = selectValues(splitLine(line, header.separator()), header);
    return ADDRESS.matcher(values.getFirst()).matches()
        || (!values.contains("") && NUMBER.matcher(values.getLast()).matches());
  }

  private static List<String> selectValues(List<String> fields, Header header) {
    return header.columnIndexes().stream()
        .map(index -> index < fields.size() ? trimValue(fields.get(index)) : "")
        .toList();
  }

  private void readRow(List<String> fields, Header header, Consumer<Row> consumer) {
    List<String> values = selectValues(fields, header);
    int emptyIndex = values.indexOf("");
    // A truncated row lacks the cell, which is never allowed.
    if (emptyIndex >= 0
        && (emptyIndex != optionalIndex
            || header.columnIndexes().get(emptyIndex) >= fields.size())) {
      throw AltoException.forMissingField(
          (isNumbered ? "column " : "") + columnNames.get(emptyIndex));
    }
    if (!isNumbered && hasSurplusValue(fields, header)) {
      throw AltoException.forSyntax("the row has more values than the header has columns");
    }
    // Names lose their punctuation, so the row would count as if it had no marker.
    if (COMMENT_MARKER.matcher(trimValue(fields.getFirst())).lookingAt()) {
      throw AltoException.forSyntax(
          "the line may be a row or a comment; start a comment with '# ', or remove the marker");
    }
    consumer.accept(new Row(values, header.separator()));
  }

  private boolean isDataRow(List<String> fields, Header header) {
    List<String> values = selectValues(fields, header);
    return !(values.stream().allMatch(String::isEmpty)
        || isComment(fields, header)
        || isHeader(values));
  }

  private static boolean isComment(List<String> fields, Header header) {
    return !fields.isEmpty()
        && (fields.getFirst().startsWith("# ")
            || (header.separator() == ' ' && fields.getFirst().equals("#")));
  }

  /** A number with an unquoted comma would otherwise lose its last digits silently. */
  private static boolean hasSurplusValue(List<String> fields, Header header) {
    int columnCount = header.names().size();
    int nextIndex = header.columnIndexes().getLast() + 1;
    return fields.stream().skip(columnCount).anyMatch(value -> !trimValue(value).isEmpty())
        || (header.separator() == ','
            && nextIndex < Math.min(fields.size(), columnCount)
            && (fields.size() > columnCount || header.names().get(nextIndex).isEmpty())
            && (fields.get(nextIndex - 1) + "," + fields.get(nextIndex))
                .strip()
                .matches("\\d+,[\\d.]+"));
  }

  private boolean isHeader(List<String> values) {
    return normalizeName(values.getFirst()).equals(columnNames.getFirst())
        && normalizeNames(values).equals(columnNames);
  }

  private Header findHeader() throws IOException {
    for (char separator : SEPARATORS) {
      try (CsvReader<CsvRecord> reader = openReader(separator)) {
        for (CsvRecord record : reader.stream().limit(MAX_TITLE_ROW_COUNT).toList()) {
          Header header =
              isNumbered ? matchFirstRow(record, separator) : matchHeader(record, separator);
          if (header != null) {
            return header;
          }
        }
      } catch (CsvParseException e) {
        throw AltoException.forSyntax(String.valueOf(e.getMessage())).withContext(file.toString());
      }
    }
    throw AltoException.forSyntax(
            isNumbered
                ? "no row has the columns " + columnNames + ", with an address in the first of them"
                : "no header row names the columns " + columnNames)
        .withContext(file.toString());
  }

  private @Nullable Header matchHeader(CsvRecord record, char separator) {
    List<String> names = normalizeNames(listFields(record, separator));
    if (!names.containsAll(columnNames)) {
      return null;
    }
    checkUniqueColumns(names);
    List<Integer> indexes = columnNames.stream().map(names::indexOf).toList();
    return new Header(separator, record.getStartingLineNumber(), names, indexes);
  }

  private @Nullable Header matchFirstRow(CsvRecord record, char separator) {
    List<Integer> indexes = columnNames.stream().map(name -> Integer.parseInt(name) - 1).toList();
    int addressIndex = indexes.getFirst();
    List<String> fields = listFields(record, separator);
    return fields.size() > addressIndex
            && ADDRESS.matcher(trimValue(fields.get(addressIndex))).matches()
        ? new Header(separator, record.getStartingLineNumber() - 1, List.of(), indexes)
        : null;
  }

  /** Several spaces in a row align columns; they do not enclose empty ones. */
  private static List<String> listFields(CsvRecord record, char separator) {
    return separator == ' '
        ? record.getFields().stream().filter(field -> !field.isEmpty()).toList()
        : record.getFields();
  }

  private void checkUniqueColumns(List<String> names) {
    for (String name : columnNames) {
      if (names.indexOf(name) != names.lastIndexOf(name)) {
        throw AltoException.forFieldValue("header", name, "names two columns")
            .withContext(file.toString());
      }
    }
  }

  private CsvReader<CsvRecord> openReader(char separator) throws IOException {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .allowExtraFields(true)
        .allowMissingFields(true)
        .allowExtraCharsAfterClosingQuote(true)
        .ofCsvRecord(file, charset);
  }

  private static List<String> normalizeNames(List<String> values) {
    return values.stream().map(CsvTable::normalizeName).toList();
  }

  private static String normalizeName(String value) {
    String name = trimValue(value).toLowerCase(Locale.ROOT);
    return COLUMN_ALIASES.getOrDefault(name, name);
  }

  private static String trimValue(String value) {
    return CharMatcher.whitespace().or(CharMatcher.is('"')).trimFrom(value);
  }
}
