package com.sowatch.server.catalogue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.VersionTime;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Returns the latest {@link VersionTime} to trackers that have lost it. Not thread-safe. */
final class VersionTimeHolder {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionTimeHolder.class);

  private @Nullable VersionTime latest;

  void mergeTime(AdminClient admin, VersionTime time) {
    try {
      if (latest == null
          || latest.timeMs() <= time.timeMs()
          || !admin.sendUnguardedJson(
              "POST", "/v1/catalogue/version-time", latest, Boolean.class)) {
        latest = time;
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot return the version time until the next poll", e);
    }
  }
}
