package com.sowatch.alto.json;

import com.flipkart.zjsonpatch.Jackson3JsonPatch;
import com.flipkart.zjsonpatch.JsonPatchApplicationException;
import com.sowatch.alto.AltoException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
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

  private final String dataMember;
  private JsonNode meta;
  private boolean hasData;
  private boolean hasMeta;
  private boolean hasUnknownMember;

  DocumentReader(String dataMember, JsonNode meta) {
    this.dataMember = dataMember;
    this.meta = meta;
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
    return meta;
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
    if (!oldDependency.equals(meta.path("dependent-vtags"))) {
      checkStatedMeta(meta);
    }
  }

  /**
   * Applies a JSON patch operation to a tree of "meta" and only the data that it names. An
   * operation on an unknown top-level member is ignored, like the member itself.
   */
  void applyOperation(JsonNode operation) {
    List<List<String>> paths = new ArrayList<>(List.of(getPath(operation, "path")));
    if (operation.has("from")) {
      paths.add(getPath(operation, "from"));
    }
    ObjectNode document = JsonFields.createObject().set("meta", meta.deepCopy());
    ObjectNode data = document.putObject(dataMember);
    if (paths.stream()
        .map(List::getFirst)
        .noneMatch(name -> document.has(name) || DATA_MEMBERS.contains(name))) {
      return;
    }
    for (List<String> path : paths) {
      if (path.getFirst().equals(dataMember)) {
        moveDataToTree(path.subList(1, path.size()), data);
      }
    }
    try {
      Jackson3JsonPatch.applyInPlace(JsonInput.MAPPER.createArrayNode().add(operation), document);
    } catch (JsonPatchApplicationException | IllegalArgumentException e) {
      throw createFailure(operation, String.valueOf(e.getMessage()));
    }
    setMeta(document.path("meta"));
    readData(JsonInput.fromTree(JsonFields.getObject(document, dataMember)));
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
