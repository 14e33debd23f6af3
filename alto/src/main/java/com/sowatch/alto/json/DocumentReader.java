package com.sowatch.alto.json;

import com.flipkart.zjsonpatch.Jackson3JsonPatch;
import com.flipkart.zjsonpatch.JsonPatchApplicationException;
import com.sowatch.alto.AltoException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads a full map, a merge patch (RFC 7396) or a JSON patch (RFC 6902). The small "meta" member is
 * patched as a tree; a subclass streams the large data member into its own representation.
 */
abstract class DocumentReader {
  private static final int MAX_META_LENGTH = 1 << 16;
  private static final List<String> DATA_MEMBERS = List.of("network-map", "cost-map");

  /** Lists, in the stored "meta", the top-level members that the publisher's document also has. */
  private static final String IGNORED_NAMES_MEMBER = "sowatch-ignored-members";

  private static final int MAX_IGNORED_NAMES_LENGTH = 1_000;

  /** Bounds the memory of a JSON patch between two checks of the size limits. */
  private static final int MAX_UNCHECKED_VALUE_COUNT = 1_000_000;

  private final String dataMember;
  private final Set<String> ignoredNames = new TreeSet<>();

  /** The data that operations have named. Converting it for each one would take quadratic time. */
  private ObjectNode dataTree = JsonFields.createObject();

  private long uncheckedValueCount;
  private JsonNode meta;
  private boolean hasData;
  private boolean hasMeta;
  private boolean hasUnknownMember;

  DocumentReader(String dataMember, JsonNode meta) {
    this.dataMember = dataMember;
    ObjectNode publisherMeta = (ObjectNode) meta.deepCopy();
    meta.path(IGNORED_NAMES_MEMBER).forEach(name -> addIgnoredName(name.asString("")));
    this.meta = publisherMeta.without(IGNORED_NAMES_MEMBER);
  }

  /** Merges the value of the data member, at which {@code input} is positioned. */
  abstract void readData(JsonInput input);

  /**
   * Moves into {@code tree} the members of the data that {@code path} needs; all if it is empty.
   */
  abstract void moveDataToTree(List<String> path, ObjectNode tree);

  /** Validates the members of "meta" that the document states, as soon as they are read. */
  void checkStatedMeta(JsonNode statedMeta) {}

  final JsonNode getMeta() {
    ObjectNode storedMeta = (ObjectNode) meta.deepCopy();
    if (!ignoredNames.isEmpty()) {
      ignoredNames.forEach(storedMeta.putArray(IGNORED_NAMES_MEMBER)::add);
    }
    return storedMeta;
  }

  private void addIgnoredName(String name) {
    if (ignoredNames.toString().length() + name.length() <= MAX_IGNORED_NAMES_LENGTH) {
      ignoredNames.add(name);
    }
  }

  final void readDocument(InputStream stream, boolean isPatch) throws IOException {
    JsonInput.readDocument(
        stream,
        input -> {
          if (isPatch && input.isArray()) {
            readJsonPatch(input);
          } else {
            input.forEachMember("the document", name -> readMember(input, name));
          }
          return this;
        });
    // A patch with only unknown members is more likely malformed than meant to change nothing.
    if (!hasData && (!isPatch || (hasUnknownMember && !hasMeta))) {
      throw AltoException.forMissingField(dataMember);
    }
  }

  private void readMember(JsonInput input, String name) {
    if (name.equals("meta")) {
      hasMeta = true;
      JsonNode statedMeta = input.readTree(name);
      setMeta(applyMergePatch(meta, statedMeta));
      checkStatedMeta(statedMeta);
    } else if (name.equals(dataMember)) {
      hasData = true;
      readData(input);
    } else if (DATA_MEMBERS.contains(name)) {
      throw AltoException.forSyntax("expected the member " + dataMember + ", but found " + name);
    } else {
      hasUnknownMember = true;
      if (input.isNull()) {
        ignoredNames.remove(name);
      } else {
        addIgnoredName(name);
      }
      input.getParser().skipChildren();
    }
  }

  private void setMeta(JsonNode newMeta) {
    if (!newMeta.isObject()) {
      throw AltoException.forFieldType("meta", "a JSON object");
    }
    if (newMeta.toString().length() > MAX_META_LENGTH) {
      throw AltoException.forSyntax("meta exceeds the limit of " + MAX_META_LENGTH + " characters");
    }
    meta = newMeta;
  }

  /** Returns the result of a merge patch without modifying {@code target}. */
  static JsonNode applyMergePatch(JsonNode target, JsonNode patch) {
    if (!patch.isObject()) {
      return patch;
    }
    ObjectNode result = JsonFields.createObject();
    if (target instanceof ObjectNode members) {
      result.setAll(members);
    }
    for (var member : patch.properties()) {
      String name = member.getKey();
      if (member.getValue().isNull()) {
        result.remove(name);
      } else {
        result.set(name, applyMergePatch(result.path(name), member.getValue()));
      }
    }
    return result;
  }

  private void readJsonPatch(JsonInput input) {
    JsonNode oldDependency = meta.path("dependent-vtags");
    var patchContext = input.getParser().streamReadContext();
    input.forEachElement(
        "the JSON patch",
        () -> {
          JsonNode operation = input.readTree("a patch operation");
          try {
            applyOperation(operation);
          } catch (AltoException e) {
            throw e.withContext("operation " + patchContext.getCurrentIndex());
          }
        });
    flushDataTree();
    if (!oldDependency.equals(meta.path("dependent-vtags"))) {
      checkStatedMeta(meta);
    }
  }

  /** Applies a JSON patch operation to a tree of "meta" and only the data that operations name. */
  void applyOperation(JsonNode operation) {
    String name = JsonFields.getString(operation, "op");
    boolean hasSource = name.equals("move") || name.equals("copy");
    List<List<String>> paths = new ArrayList<>(List.of(getPath(operation, "path")));
    if (hasSource) {
      paths.add(getPath(operation, "from"));
    }
    // The content of an ignored member is not stored, so it can be neither read nor changed.
    if (ignoredNames.contains(paths.getLast().getFirst())) {
      if (name.equals("test") || !ignoredNames.contains(paths.getFirst().getFirst())) {
        throw createFailure(operation, "it reads a member that is not part of an ALTO map");
      }
      if (paths.stream().anyMatch(path -> path.size() > 1)) {
        return;
      }
    }
    ObjectNode document = JsonFields.createObject();
    ignoredNames.forEach(document::putObject);
    document.set("meta", meta.deepCopy()).set(dataMember, dataTree);
    for (List<String> path : paths) {
      if (path.getFirst().equals(dataMember)) {
        moveDataToTree(path.subList(1, path.size()), dataTree);
      }
    }
    // The library accepts the removal of an absent member, against RFC 6902.
    JsonNode operand = document.at(JsonFields.getString(operation, hasSource ? "from" : "path"));
    if (operand.isMissingNode() && !name.equals("add")) {
      throw createFailure(operation, "the map has no such member to " + name);
    }
    List<String> operandPath = paths.getLast();
    if (operandPath.getFirst().equals(dataMember)) {
      // If the publisher's document lacks the member, the operation must fail instead of erasing
      // data.
      if (hasSource
          && operand.isEmpty()
          && isImplicitMember(operandPath.subList(1, operandPath.size()))
          && !document.at(JsonFields.getString(operation, "path")).isEmpty()) {
        throw createFailure(operation, "the member to " + name + " is absent or empty");
      }
      // The library takes 5 and 5.0 for different values inside an object.
      if (name.equals("test")
          && operand.equals(DocumentReader::compareValues, operation.path("value"))) {
        return;
      }
    }
    uncheckedValueCount += countValues(name.equals("copy") ? operand : operation.path("value"));
    try {
      Jackson3JsonPatch.applyInPlace(JsonInput.MAPPER.createArrayNode().add(operation), document);
    } catch (JsonPatchApplicationException | IllegalArgumentException | IllegalStateException e) {
      throw createFailure(operation, String.valueOf(e.getMessage()));
    }
    setMeta(document.path("meta"));
    dataTree = (ObjectNode) JsonFields.getObject(document, dataMember);
    ignoredNames.clear();
    for (String member : document.without(List.of("meta", dataMember)).propertyNames()) {
      if (DATA_MEMBERS.contains(member)) {
        throw createFailure(operation, "this patch applies to " + dataMember);
      }
      addIgnoredName(member);
    }
    if (uncheckedValueCount > MAX_UNCHECKED_VALUE_COUNT) {
      flushDataTree();
    }
  }

  /** Validates the data that operations have named, and returns it to the subclass. */
  final void flushDataTree() {
    readData(JsonInput.fromTree(dataTree));
    dataTree = JsonFields.createObject();
    uncheckedValueCount = 0;
  }

  /** Returns whether the stored map cannot tell an empty member at {@code path} from none. */
  abstract boolean isImplicitMember(List<String> path);

  private static int compareValues(JsonNode first, JsonNode second) {
    if (first.isNumber() && second.isNumber()) {
      return Float.compare(first.numberValue().floatValue(), second.numberValue().floatValue());
    }
    return first.equals(second) ? 0 : 1;
  }

  private static long countValues(JsonNode node) {
    return 1 + node.valueStream().mapToLong(DocumentReader::countValues).sum();
  }

  /** Returns the segments of the pointer in the member {@code field} of {@code operation}. */
  static List<String> getPath(JsonNode operation, String field) {
    String text = JsonFields.getString(operation, field);
    if (!text.startsWith("/")) {
      throw AltoException.forFieldValue(field, text, "does not point to a member of the map");
    }
    List<String> segments = new ArrayList<>();
    for (var pointer = JsonPointer.compile(text); !pointer.matches(); pointer = pointer.tail()) {
      segments.add(pointer.getMatchingProperty());
    }
    return segments;
  }

  static AltoException createFailure(JsonNode operation, String cause) {
    return AltoException.forFieldValue(
        "path",
        operation.path("path").asString(""),
        "cannot be patched: " + AltoException.sanitizeText(cause));
  }
}
