package com.sowatch.alto.service;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.MapDiff;
import com.sowatch.alto.Pid;
import com.sowatch.alto.json.JsonFields;
import com.sowatch.alto.json.MapWriter;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The server side of one RFC 8895 update stream. It has no queue: each update is the difference
 * between the version last sent and the current one, so a slow client skips versions.
 */
public final class UpdateStream {
  static final List<AltoResource> RESOURCES =
      List.of(AltoResource.NETWORK_MAP, AltoResource.COST_MAP);

  private static final int MAX_SUBSTREAM_COUNT = 8;

  private record Substream(
      String id, AltoResource resource, @Nullable String initialTag, boolean isIncremental) {}

  private final List<Substream> substreams = new ArrayList<>();
  private @Nullable AltoService sentVersion;

  /** Validates {@code request}, throwing {@link AltoException}. */
  public UpdateStream(JsonNode request) {
    JsonNode additions = JsonFields.getObject(request, "add");
    if (additions.isEmpty() || additions.size() > MAX_SUBSTREAM_COUNT) {
      throw AltoException.forFieldValue(
          "add", additions.size(), "substreams are outside 1 to " + MAX_SUBSTREAM_COUNT);
    }
    for (String id : additions.propertyNames()) {
      Pid.checkName("add", id);
      substreams.add(readSubstream(id, JsonFields.getObject(additions, "add/" + id)));
    }
    // A network map must precede the costs that depend on it.
    substreams.sort(Comparator.comparing(Substream::resource));
  }

  private static Substream readSubstream(String id, JsonNode parameters) {
    String field = "add/" + id;
    String resourceId = JsonFields.getString(parameters, field + "/resource-id");
    AltoResource resource =
        RESOURCES.stream()
            .filter(candidate -> candidate.getId().equals(resourceId))
            .findAny()
            .orElseThrow(() ->
                AltoException.forFieldValue(
                    field + "/resource-id", resourceId, "has no update stream"));
    JsonNode incremental = parameters.path("incremental-changes");
    if (!incremental.isBoolean() && !incremental.isMissingNode()) {
      throw AltoException.forFieldType(field + "/incremental-changes", "true or false");
    }
    String tag = parameters.has("tag") ? JsonFields.getString(parameters, field + "/tag") : null;
    return new Substream(id, resource, tag, incremental.asBoolean(true));
  }

  /** Writes the control event that opens the stream. There is no stream control service. */
  public void writeOpening(OutputStream output) throws IOException {
    JsonNode control = JsonFields.createObject().putNull("control-uri");
    writeEvent(AltoResource.CONTROL_MEDIA_TYPE, ResponseBody.fromJson(control), output);
  }

  public void writeKeepAlive(OutputStream output) throws IOException {
    writeText(": keep-alive\n\n", output);
    output.flush();
  }

  /** Writes the events that bring the client to {@code version}. */
  public void writeUpdates(AltoService version, OutputStream output) throws IOException {
    MapDiff diff =
        sentVersion == null ? null : new MapDiff(sentVersion.getMaps(), version.getMaps());
    for (Substream substream : substreams) {
      AltoResource resource = substream.resource();
      String clientTag =
          sentVersion == null ? substream.initialTag() : sentVersion.getTag(resource);
      if (version.getTag(resource).equals(clientTag)) {
        continue;
      }
      boolean isNetwork = resource == AltoResource.NETWORK_MAP;
      if (diff == null || !substream.isIncremental()) {
        ResponseBody map = isNetwork ? version.getNetworkMap() : version.getCostMap();
        writeEvent(resource.getMediaType() + "," + substream.id(), map, output);
      } else {
        ResponseBody patch =
            isNetwork
                ? data ->
                    MapWriter.writeNetworkPatch(
                        MapWriter.createNetworkMeta(version.getMaps().network()), diff, data)
                : data -> MapWriter.writeCostPatch(version.createCostMeta(), diff, data);
        writeEvent(AltoResource.MERGE_PATCH_MEDIA_TYPE + "," + substream.id(), patch, output);
      }
    }
    sentVersion = version;
  }

  /** {@code body} must end with a newline. */
  private static void writeEvent(String type, ResponseBody body, OutputStream output)
      throws IOException {
    writeText("event: " + type + "\n", output);
    body.writeTo(new DataLineStream(output));
    output.write('\n');
    output.flush();
  }

  private static void writeText(String text, OutputStream output) throws IOException {
    output.write(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Starts each line with the "data" field name. */
  private static final class DataLineStream extends FilterOutputStream {
    private boolean isLineStart = true;

    DataLineStream(OutputStream output) {
      super(output);
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      int lineStart = offset;
      for (int index = offset; index < offset + length; index++) {
        if (bytes[index] == '\n' || index == offset + length - 1) {
          if (isLineStart) {
            writeText("data: ", out);
          }
          out.write(bytes, lineStart, index + 1 - lineStart);
          isLineStart = bytes[index] == '\n';
          lineStart = index + 1;
        }
      }
    }
  }
}
