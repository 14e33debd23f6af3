package com.sowatch.alto.csv;

import com.google.common.base.CharMatcher;
import com.sowatch.alto.AltoException;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A CSV file as spreadsheets save it: separated by commas, semicolons or tabs, with columns in any
 * order, and possibly with title rows, empty rows, repeated headers and extra columns.
 */
final class CsvTable {
  private static final int MAX_TITLE_ROW_COUNT = 50;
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

  private record Header(
      char separator, long lineNumber, int columnCount, List<Integer> columnIndexes) {}

  /** The trimmed values of the requested columns, none of them empty. */
  record Row(List<String> values, char separator) {}

  CsvTable(Path file, Charset charset, List<String> columnNames) {
    this.file = file;
    this.charset = charset;
    this.columnNames = columnNames;
  }

  /** Reads the rows as a stream. An error names the file and the line. */
  void forEachRow(Consumer<Row> consumer) throws IOException {
    Header header = findHeader();
    try (CsvReader<CsvRecord> reader = openReader(header.separator())) {
      for (CsvRecord record : reader) {
        try {
          if (record.getStartingLineNumber() > header.lineNumber()) {
            readRow(record, header, consumer);
          }
        } catch (AltoException e) {
          throw e.withContext(file + ", line " + record.getStartingLineNumber());
        }
      }
    } catch (CsvParseException e) {
      throw AltoException.forSyntax(String.valueOf(e.getMessage())).withContext(file.toString());
    }
  }

  private void readRow(CsvRecord record, Header header, Consumer<Row> consumer) {
    List<String> values =
        header.columnIndexes().stream()
            .map(index -> index < record.getFieldCount() ? trimValue(record.getField(index)) : "")
            .toList();
    if (values.stream().allMatch(String::isEmpty)
        || record.getField(0).startsWith("# ")
        || normalizeNames(values).equals(columnNames)) {
      return;
    }
    if (values.contains("")) {
      throw AltoException.forMissingField(columnNames.get(values.indexOf("")));
    }
    // An unquoted decimal comma would otherwise lose its fraction silently.
    if (record.getFields().stream()
        .skip(header.columnCount())
        .anyMatch(value -> !trimValue(value).isEmpty())) {
      throw AltoException.forSyntax("the row has more values than the header has columns");
    }
    consumer.accept(new Row(values, header.separator()));
  }

  private Header findHeader() throws IOException {
    for (char separator : new char[] {',', ';', '\t', '|'}) {
      try (CsvReader<CsvRecord> reader = openReader(separator)) {
        for (CsvRecord record : reader.stream().limit(MAX_TITLE_ROW_COUNT).toList()) {
          List<String> names = normalizeNames(record.getFields());
          if (names.containsAll(columnNames)) {
            checkUniqueColumns(names);
            List<Integer> indexes = columnNames.stream().map(names::indexOf).toList();
            return new Header(separator, record.getStartingLineNumber(), names.size(), indexes);
          }
        }
      } catch (CsvParseException e) {
        throw AltoException.forSyntax(String.valueOf(e.getMessage())).withContext(file.toString());
      }
    }
    throw AltoException.forSyntax("no header row names the columns " + columnNames)
        .withContext(file.toString());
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
    return values.stream()
        .map(value -> trimValue(value).toLowerCase(Locale.ROOT))
        .map(name -> COLUMN_ALIASES.getOrDefault(name, name))
        .toList();
  }

  private static String trimValue(String value) {
    return CharMatcher.whitespace().or(CharMatcher.is('"')).trimFrom(value);
  }
}
