package com.sowatch.alto;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The binary encoding of the change from one {@link MapSources} to another. A snapshot is the
 * change from {@link MapSources#EMPTY}. The caller supplies the header and the checksum.
 *
 * <pre>
 * delta   = count {name changed [source]}
 * source  = networkMeta costMeta mode metric networkChanged [network] columns
 * network = count {name} count {name count {prefix} count {prefix}}   all names, then changed PIDs
 * columns = count {destination {length start {float}} 0}              runs of changed costs
 * </pre>
 */
public final class MapDeltaCodec {
  private static final int MAX_TEXT_LENGTH = 8 << 20;

  private MapDeltaCodec() {}

  public static void writeDelta(MapSources base, MapSources target, DataOutputStream output)
      throws IOException {
    output.writeInt(target.sourcesByName().size());
    for (var entry : target.sourcesByName().entrySet()) {
      SourceMaps baseSource = base.getSource(entry.getKey());
      boolean isChanged = !baseSource.equals(entry.getValue());
      output.writeUTF(entry.getKey());
      output.writeBoolean(isChanged);
      if (isChanged) {
        writeSource(baseSource, entry.getValue(), output);
      }
    }
  }

  /** Returns the target of a delta. It shares with {@code base} whatever the delta leaves alone. */
  public static MapSources readDelta(MapSources base, DataInputStream input) throws IOException {
    SortedMap<String, SourceMaps> sources = new TreeMap<>();
    for (int count = readCount(input, NetworkMap.MAX_PREFIX_COUNT); count > 0; count--) {
      String name = input.readUTF();
      SourceMaps baseSource = base.getSource(name);
      sources.put(name, input.readBoolean() ? readSource(baseSource.maps(), input) : baseSource);
    }
    return new MapSources(sources);
  }

  private static void writeSource(SourceMaps base, SourceMaps target, DataOutputStream output)
      throws IOException {
    MapPair maps = target.maps();
    writeText(target.networkMeta(), output);
    writeText(target.costMeta(), output);
    output.writeUTF(maps.costType().mode());
    output.writeUTF(maps.costType().metric());
    MapDiff diff = new MapDiff(base.maps(), maps);
    boolean isNetworkChanged = !base.maps().network().equals(maps.network());
    output.writeBoolean(isNetworkChanged);
    if (isNetworkChanged) {
      writeNetwork(diff, output);
    }
    output.writeInt(diff.getChangedColumns().length);
    float[] oldColumn = new float[maps.costs().getSize()];
    float[] newColumn = new float[oldColumn.length];
    byte[] buffer = new byte[Float.BYTES * oldColumn.length];
    for (int destination : diff.getChangedColumns()) {
      output.writeInt(destination);
      diff.copyOldColumn(destination, oldColumn);
      maps.costs().copyColumn(destination, newColumn);
      writeRuns(oldColumn, newColumn, buffer, output);
    }
  }

  private static SourceMaps readSource(MapPair base, DataInputStream input) throws IOException {
    String networkMeta = readText(input);
    String costMeta = readText(input);
    CostType costType = new CostType(input.readUTF(), input.readUTF());
    NetworkMap network = input.readBoolean() ? readNetwork(base.network(), input) : base.network();
    int size = network.getPidCount();
    CostMatrix.Editor costs = base.withNetwork(network).costs().createEditor();
    ByteBuffer buffer = ByteBuffer.allocate(Float.BYTES * size);
    for (int count = readCount(input, size); count > 0; count--) {
      int destination = readCount(input, size - 1);
      for (int length = readCount(input, size); length > 0; length = readCount(input, size)) {
        int start = readCount(input, size - length);
        input.readFully(buffer.array(), 0, Float.BYTES * length);
        for (int index = 0; index < length; index++) {
          costs.setCost(start + index, destination, buffer.getFloat(Float.BYTES * index));
        }
      }
    }
    return new SourceMaps(new MapPair(network, costType, costs.build()), networkMeta, costMeta);
  }

  private static void writeRuns(
      float[] oldColumn, float[] newColumn, byte[] bytes, DataOutputStream output)
      throws IOException {
    int size = newColumn.length;
    int end = 0;
    int gapLength;
    while ((gapLength = Arrays.mismatch(oldColumn, end, size, newColumn, end, size)) >= 0) {
      int start = end + gapLength;
      end = start + 1;
      // A gap of up to two unchanged costs is no longer than the header of another run.
      for (int index = end; index < size && index <= end + 2; index++) {
        if (!CostMatrix.isSameCost(oldColumn[index], newColumn[index])) {
          end = index + 1;
        }
      }
      output.writeInt(end - start);
      output.writeInt(start);
      ByteBuffer.wrap(bytes).asFloatBuffer().put(newColumn, start, end - start);
      output.write(bytes, 0, Float.BYTES * (end - start));
    }
    output.writeInt(0);
  }

  private static void writeNetwork(MapDiff diff, DataOutputStream output) throws IOException {
    List<Pid> pids = diff.getNewMaps().network().getPids();
    output.writeInt(pids.size());
    for (Pid pid : pids) {
      output.writeUTF(pid.name());
    }
    List<Pid> changedPids = diff.findChangedPids();
    output.writeInt(changedPids.size());
    for (Pid pid : changedPids) {
      output.writeUTF(pid.name());
      writePrefixes(pid.ipv4Prefixes(), output);
      writePrefixes(pid.ipv6Prefixes(), output);
    }
  }

  private static NetworkMap readNetwork(NetworkMap base, DataInputStream input) throws IOException {
    List<String> names = new ArrayList<>();
    for (int count = readCount(input, NetworkMap.MAX_PID_COUNT); count > 0; count--) {
      names.add(input.readUTF());
    }
    Map<String, Pid> pidsByName = new HashMap<>();
    base.getPids().forEach(pid -> pidsByName.put(pid.name(), pid));
    for (int count = readCount(input, names.size()); count > 0; count--) {
      Pid pid = new Pid(input.readUTF(), readPrefixes(input), readPrefixes(input));
      pidsByName.put(pid.name(), pid);
    }
    if (!pidsByName.keySet().containsAll(names)) {
      throw new IOException("the map delta lists a PID that neither it nor its base defines");
    }
    return base.withPids(names.stream().map(pidsByName::get).toList());
  }

  private static void writePrefixes(List<Prefix> prefixes, DataOutputStream output)
      throws IOException {
    output.writeInt(prefixes.size());
    for (Prefix prefix : prefixes) {
      output.writeLong(prefix.high());
      output.writeLong(prefix.low());
      output.writeByte(prefix.length());
    }
  }

  private static List<Prefix> readPrefixes(DataInputStream input) throws IOException {
    List<Prefix> prefixes = new ArrayList<>();
    for (int count = readCount(input, NetworkMap.MAX_PREFIX_COUNT); count > 0; count--) {
      prefixes.add(new Prefix(input.readLong(), input.readLong(), input.readUnsignedByte()));
    }
    return prefixes;
  }

  private static void writeText(String text, DataOutputStream output) throws IOException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static String readText(DataInputStream input) throws IOException {
    byte[] bytes = new byte[readCount(input, MAX_TEXT_LENGTH)];
    input.readFully(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private static int readCount(DataInputStream input, int maxCount) throws IOException {
    int count = input.readInt();
    if (count < 0 || count > maxCount) {
      throw new IOException("the map delta has the count " + count + ", outside 0 to " + maxCount);
    }
    return count;
  }
}
