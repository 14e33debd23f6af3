package com.sowatch.tracker.map;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the map service needs from the control group and the other trackers. */
public interface MapCluster {
  /** Returns the admin URL of every member except this tracker. */
  List<URI> getPeerUrls();

  boolean isControlLeader();

  /**
   * Returns the entries of the local replica whose keys start with {@code prefix}; may be stale.
   */
  Map<String, String> readLocalValues(String prefix);

  /** Returns a value that reflects every write completed before the call. */
  @Nullable String readLatestValue(String key) throws IOException;

  /** Null stands for an absent key. After an exception, the outcome is unknown. */
  boolean compareAndSet(String key, @Nullable String expected, @Nullable String value)
      throws IOException;

  /** Says why this tracker lacks the committed map version; empty once it has that version. */
  void reportProblem(String problem);
}
