package com.sowatch.lab.cluster;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.KeyRing;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The real trackers of a run. */
public sealed interface TrackerFleet extends AutoCloseable permits LocalFleet, ExternalFleet {
  KeyRing getKeyRing();

  AdminClient getAdminClient();

  /** Returns the tag of the viewers' passes, or null for passes that open any content. */
  @Nullable ContentTag getContentTag();

  /** Returns the CPU time of the node's process so far, or null if it cannot be read now. */
  @Nullable Duration readCpuTime(ClusterStatus.Node node);

  @Override
  void close() throws IOException;
}
