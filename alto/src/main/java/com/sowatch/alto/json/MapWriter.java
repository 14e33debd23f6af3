package com.sowatch.alto.json;

import com.sowatch.alto.CostFunction;
import com.sowatch.alto.CostMatrix;
import com.sowatch.alto.CostType;
import com.sowatch.alto.MapDiff;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.Prefix;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.SerializableString;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes one ALTO document as a stream. Lines are short and break only between tokens, as an update
 * stream requires.
 */
public final class MapWriter {
  private static final int VALUES_PER_LINE = 32;

  private final JsonGenerator generator;
  private int valueCount;

  private MapWriter(JsonGenerator generator) {
    this.generator = generator;
  }

  /** Returns the "meta" member of a network map. */
  public static ObjectNode createNetworkMeta(NetworkMap network) {
    return JsonFields.createObject().set("vtag", VersionTag.forNetwork(network).toJson());
  }

  /** Returns the "meta" member of a cost map, without a tag of its own. */
  public static ObjectNode createCostMeta(NetworkMap network, CostType costType) {
    ObjectNode meta = JsonFields.createObject();
    meta.putArray("dependent-vtags").add(VersionTag.forNetwork(network).toJson());
    return meta.set("cost-type", JsonFields.convertToJson(costType));
  }

  /** Writes the network map with its content's tag, as {@link #writeCostFile} names it. */
  public static void writeNetworkFile(MapPair maps, OutputStream output) throws IOException {
    writeNetworkMap(createNetworkMeta(maps.network()), maps.network().getPids(), output);
  }

  public static void writeCostFile(MapPair maps, OutputStream output) throws IOException {
    writeCostMap(createCostMeta(maps.network(), maps.costType()), maps, output);
  }

  public static void writeNetworkMap(JsonNode meta, List<Pid> pids, OutputStream output)
      throws IOException {
    writeDocument(
        meta, "network-map", output, writer -> pids.forEach(pid -> writer.writePid(pid, null)));
  }

  /** Writes the merge patch between the network maps of {@code diff}. */
  public static void writeNetworkPatch(JsonNode meta, MapDiff diff, OutputStream output)
      throws IOException {
    NetworkMap oldNetwork = diff.getOldMaps().network();
    writeDocument(
        meta,
        "network-map",
        output,
        writer -> {
          for (int group : diff.findRemovedGroups()) {
            writer.writeNullMember(oldNetwork.getPidName(group));
          }
          for (Pid pid : diff.findChangedPids()) {
            int oldGroup = oldNetwork.findPid(pid.name());
            writer.writePid(pid, oldGroup < 0 ? null : oldNetwork.getPids().get(oldGroup));
          }
        });
  }

  public static void writeCostMap(JsonNode meta, MapPair maps, OutputStream output)
      throws IOException {
    List<String> names = maps.network().getPids().stream().map(Pid::name).toList();
    writeCosts(meta, "cost-map", names, names, maps.costs(), output);
  }

  /**
   * Writes the defined values of {@code costs}, whose arguments are indexes into the name lists.
   */
  public static void writeCosts(
      JsonNode meta,
      String dataMember,
      List<String> sourceNames,
      List<String> destinationNames,
      CostFunction costs,
      OutputStream output)
      throws IOException {
    SerializableString[] encodedNames =
        destinationNames.stream().map(SerializedString::new).toArray(SerializableString[]::new);
    writeDocument(
        meta,
        dataMember,
        output,
        writer -> {
          for (int source = 0; source < sourceNames.size(); source++) {
            writer.startMember(sourceNames.get(source));
            for (int destination = 0; destination < encodedNames.length; destination++) {
              float cost = costs.getCost(source, destination);
              if (!Float.isNaN(cost)) {
                writer.generator.writeName(encodedNames[destination]);
                writer.writeCost(cost);
              }
            }
            writer.generator.writeEndObject();
          }
        });
  }

  /** Writes the merge patch between the cost maps of {@code diff}. */
  public static void writeCostPatch(JsonNode meta, MapDiff diff, OutputStream output)
      throws IOException {
    int[] removedGroups = diff.findRemovedGroups();
    writeDocument(
        meta,
        "cost-map",
        output,
        writer -> {
          for (int group : removedGroups) {
            writer.writeNullMember(diff.getOldMaps().network().getPidName(group));
          }
          for (int source = 0; source < diff.getNewMaps().network().getPidCount(); source++) {
            writer.writeRowPatch(diff, source, removedGroups);
          }
        });
  }

  private void writeRowPatch(MapDiff diff, int source, int[] removedGroups) {
    MapPair oldMaps = diff.getOldMaps();
    NetworkMap network = diff.getNewMaps().network();
    int depth = generator.streamWriteContext().getNestingDepth();
    Runnable startRow =
        () -> {
          if (generator.streamWriteContext().getNestingDepth() == depth) {
            startMember(network.getPidName(source));
          }
        };
    int oldSource = diff.getOldGroup(source);
    if (oldSource < 0) {
      startRow.run();
    } else {
      Arrays.stream(removedGroups)
          .filter(group -> !Float.isNaN(oldMaps.costs().getCost(oldSource, group)))
          .forEach(group -> {
            startRow.run();
            writeNullMember(oldMaps.network().getPidName(group));
          });
    }
    diff.forEachChangeFrom(
        source,
        (_, destination, _, cost) -> {
          startRow.run();
          generator.writeName(network.getPidName(destination));
          writeCost(cost);
        });
    if (generator.streamWriteContext().getNestingDepth() > depth) {
      generator.writeEndObject();
    }
  }

  private static void writeDocument(
      JsonNode meta, String dataMember, OutputStream output, Consumer<MapWriter> writeData)
      throws IOException {
    try (JsonGenerator generator = JsonInput.MAPPER.createGenerator(output)) {
      generator.writeStartObject().writeName("meta").writeTree(meta);
      MapWriter writer = new MapWriter(generator);
      writer.startMember(dataMember);
      writeData.accept(writer);
      generator.writeEndObject().writeEndObject().writeRaw('\n');
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
  }

  /** Writes the address types in which {@code pid} differs from {@code oldPid}. */
  private void writePid(Pid pid, @Nullable Pid oldPid) {
    startMember(pid.name());
    writePrefixes(
        "ipv4",
        pid.ipv4Prefixes(),
        oldPid == null ? List.of() : oldPid.ipv4Prefixes(),
        Prefix::toString);
    writePrefixes(
        "ipv6",
        pid.ipv6Prefixes(),
        oldPid == null ? List.of() : oldPid.ipv6Prefixes(),
        Prefix::formatAsIpv6);
    generator.writeEndObject();
  }

  /** Builds no tree, which every concurrent response would hold for a large PID. */
  private void writePrefixes(
      String type,
      List<Prefix> prefixes,
      List<Prefix> oldPrefixes,
      Function<Prefix, String> formatter) {
    if (prefixes.equals(oldPrefixes)) {
      return;
    }
    if (prefixes.isEmpty()) {
      writeNullMember(type);
      return;
    }
    generator.writeName(type).writeStartArray();
    for (Prefix prefix : prefixes) {
      generator.writeString(formatter.apply(prefix));
      countValue();
    }
    generator.writeEndArray();
  }

  static ObjectNode convertToJson(Pid pid) {
    ObjectNode members = JsonFields.createObject();
    for (Prefix prefix : pid.ipv4Prefixes()) {
      members.withArrayProperty("ipv4").add(prefix.toString());
    }
    for (Prefix prefix : pid.ipv6Prefixes()) {
      members.withArrayProperty("ipv6").add(prefix.formatAsIpv6());
    }
    return members;
  }

  private void startMember(String name) {
    generator.writeRaw('\n').writeName(name).writeStartObject();
    valueCount = 0;
  }

  private void writeNullMember(String name) {
    generator.writeName(name).writeNull();
    countValue();
  }

  private void writeCost(float cost) {
    if (Float.isNaN(cost)) {
      generator.writeNull();
    } else if (CostMatrix.isSmallInteger(cost)) {
      generator.writeNumber((int) cost);
    } else {
      generator.writeNumber(cost);
    }
    countValue();
  }

  private void countValue() {
    if (++valueCount % VALUES_PER_LINE == 0) {
      generator.writeRaw('\n');
    }
  }
}
