package com.sowatch.alto.json;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.NetworkMap;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A streaming JSON parser with bounded memory, whose errors are {@link AltoException}s. */
public final class JsonInput {
  /** The limit on one map or patch. */
  public static final long MAX_DOCUMENT_LENGTH = 8L << 30;

  /** The limit on a value that is held as a tree: "meta", a patch operation or a request. */
  static final int MAX_TREE_LENGTH = 4 << 20;

  /** A patch may remove the most PIDs allowed and add as many others. */
  private static final int MAX_MEMBER_COUNT = 2 * NetworkMap.MAX_PID_COUNT;

  /** Jackson names features that would allow the input, which an operator cannot enable. */
  private static final Pattern PARSER_ADVICE_PATTERN =
      Pattern.compile(": enable `.*| \\(not recognized as one since .*");

  static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxDocumentLength(MAX_DOCUMENT_LENGTH)
                          .maxStringLength(1 << 16)
                          .maxNameLength(1 << 10)
                          .maxNestingDepth(64)
                          .build())
                  .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
                  .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
                  // After a failure, the output must not look like a complete document.
                  .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
                  .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
                  .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
                  .build())
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .build();

  private final JsonParser parser;
  private final LimitedStream stream;

  private JsonInput(JsonParser parser, LimitedStream stream) {
    this.parser = parser;
    this.stream = stream;
  }

  /** Reads a whole document with {@code reader}, which starts at the first token. */
  static <T> T readDocument(InputStream input, Function<JsonInput, T> reader) throws IOException {
    LimitedStream stream = new LimitedStream(input);
    try (JsonParser parser = MAPPER.createParser(stream)) {
      if (parser.nextToken() == null) {
        throw AltoException.forSyntax("the document is empty");
      }
      T result = reader.apply(new JsonInput(parser, stream));
      if (parser.nextToken() != null) {
        throw AltoException.forSyntax("more text follows the end of the JSON document");
      }
      return result;
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw convertError(e);
    }
  }

  /** Reads a document of at most 4 MiB. */
  public static JsonNode readSmallDocument(InputStream input) throws IOException {
    return readDocument(input, json -> json.readTree("the document"));
  }

  /** Returns an input that is positioned at the first token of {@code tree}. */
  static JsonInput fromTree(JsonNode tree) {
    JsonParser parser = MAPPER.treeAsTokens(tree);
    parser.nextToken();
    return new JsonInput(parser, new LimitedStream(InputStream.nullInputStream()));
  }

  private static AltoException convertError(JacksonException error) {
    TokenStreamLocation location = error.getLocation();
    String position =
        location == null || location.getLineNr() < 1
            ? ""
            : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
    String cause = PARSER_ADVICE_PATTERN.matcher(error.getOriginalMessage()).replaceAll("");
    boolean isTruncated =
        error instanceof UnexpectedEndOfInputException || cause.contains("end-of-input");
    return AltoException.forSyntax(
        isTruncated
            ? "the JSON document is truncated" + position
            : "invalid JSON" + position + ": " + cause);
  }

  JsonParser getParser() {
    return parser;
  }

  boolean isNull() {
    return parser.hasToken(JsonToken.VALUE_NULL);
  }

  boolean isArray() {
    return parser.hasToken(JsonToken.START_ARRAY);
  }

  /** Calls {@code reader} with each member name. It must consume the member's value. */
  void forEachMember(String field, Consumer<String> reader) {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw AltoException.forFieldType(field, "a JSON object");
    }
    Set<String> names = new HashSet<>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (!names.add(name)) {
        throw createDuplicateError(field, name);
      }
      if (names.size() > MAX_MEMBER_COUNT) {
        throw AltoException.forFieldValue(
            field, names.size(), "members exceed the limit of " + MAX_MEMBER_COUNT);
      }
      parser.nextToken();
      reader.accept(name);
    }
  }

  static AltoException createDuplicateError(String field, String name) {
    return AltoException.forFieldValue(field, name, "appears twice");
  }

  /** Calls {@code reader} at each element. It must consume the element. */
  void forEachElement(String field, Runnable reader) {
    if (!isArray()) {
      throw AltoException.forFieldType(field, "a JSON array");
    }
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      reader.run();
    }
  }

  JsonNode readTree(String field) {
    stream.limitValue(field, MAX_TREE_LENGTH);
    JsonNode tree = MAPPER.readTree(parser);
    stream.limitValue(field, Long.MAX_VALUE);
    return tree;
  }

  /** Enforces a limit to within the size of the parser's buffer. */
  private static final class LimitedStream extends FilterInputStream {
    private String field = "";
    private long maxLength = Long.MAX_VALUE;
    private long length;

    LimitedStream(InputStream input) {
      super(input);
    }

    void limitValue(String valueField, long maxValueLength) {
      field = valueField;
      maxLength = maxValueLength;
      length = 0;
    }

    @Override
    public int read(byte[] bytes, int offset, int maxCount) throws IOException {
      int count = in.read(bytes, offset, maxCount);
      length += Math.max(0, count);
      if (length > maxLength) {
        throw AltoException.forSyntax(field + " exceeds the limit of " + maxLength + " bytes");
      }
      return count;
    }
  }
}
