package com.sowatch.server.account;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.StoredCopy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cached locations on disk, for a restart while no tracker answers. Not thread-safe. */
final class LocationFile {
  /** For each address family. Bounds the file for 40,000 titles at a few megabytes. */
  private static final int MAX_SERVER_COUNT_PER_TITLE = 64;

  private record Content(
      TrackerDirectory directory, List<ServerAddress> servers, List<StoredTitle> titles) {}

  private record StoredTitle(
      CatalogueEntry entry,
      long version,
      List<Integer> serverIndexes,
      @Nullable Integer servedId,
      @Nullable TreeRoot tree,
      @Nullable TitleOrigins origins) {}

  private final StoredCopy<Content> copy;

  LocationFile(Path path) {
    copy = new StoredCopy<>(path, "sowatch-locations/1", Content.class);
  }

  /** Returns the locations of the titles that {@code catalogue} does not contradict. */
  List<TitleLocation> readLocations(CatalogueFollower catalogue) {
    Content content = copy.readContent();
    if (content == null) {
      return List.of();
    }
    List<TitleLocation> locations = new ArrayList<>();
    for (StoredTitle title : content.titles()) {
      TitleRecord record = catalogue.getEffectiveRecords().findRecord(title.entry());
      if (record == null || (record.isAvailable() && record.entry().equals(title.entry()))) {
        List<ServerAddress> servers =
            title.serverIndexes().stream().map(content.servers()::get).toList();
        locations.add(
            new TitleLocation(
                title.entry(),
                content.directory(),
                servers,
                title.version(),
                title.servedId(),
                title.tree(),
                title.origins()));
      }
    }
    return locations;
  }

  /** Returns whether they are durable. */
  boolean writeLocations(TrackerDirectory directory, Stream<TitleLocation> locations) {
    Map<ServerAddress, Integer> indexes = new LinkedHashMap<>();
    List<StoredTitle> titles = locations.map(location -> encodeTitle(location, indexes)).toList();
    return copy.writeContent(new Content(directory, List.copyOf(indexes.keySet()), titles));
  }

  private static StoredTitle encodeTitle(
      TitleLocation location, Map<ServerAddress, Integer> indexes) {
    return new StoredTitle(
        location.entry(),
        location.version(),
        location.servers().stream()
            .collect(
                Collectors.groupingBy(
                    server -> server.endpoint().getFamily(),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values()
            .stream()
            .flatMap(servers -> servers.stream().limit(MAX_SERVER_COUNT_PER_TITLE))
            .map(server -> indexes.computeIfAbsent(server, _ -> indexes.size()))
            .toList(),
        location.servedId(),
        location.tree(),
        location.origins());
  }
}
