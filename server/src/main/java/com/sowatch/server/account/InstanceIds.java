package com.sowatch.server.account;

import com.sowatch.server.catalogue.StoredCopy;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells apart the account services whose hosts have one name. Clones may share their files too, so
 * each start draws an id, and takes over from the ids of the earlier starts.
 */
final class InstanceIds {
  /** The trackers may have missed some starts. */
  private static final int MAX_ID_COUNT = 32;

  /** An id has the time of its start above these bits. */
  private static final int RANDOM_BITS = 20;

  private record Content(List<String> ids) {}

  private InstanceIds() {}

  /** Returns a new id, followed by those that are stored at {@code path}. */
  static List<String> drawId(@Nullable Path path) {
    long randomBits = new SecureRandom().nextLong(1L << RANDOM_BITS);
    String newId =
        HexFormat.of().toHexDigits(System.currentTimeMillis() << RANDOM_BITS | randomBits);
    if (path == null) {
      return List.of(newId);
    }
    var file = new StoredCopy<>(path, "sowatch-instances/1", Content.class);
    Content stored = file.readContent();
    List<String> ids =
        Stream.concat(Stream.of(newId), stored == null ? Stream.empty() : stored.ids.stream())
            .limit(MAX_ID_COUNT)
            .toList();
    file.setPendingContent(new Content(ids));
    file.flushContent();
    return ids;
  }
}
