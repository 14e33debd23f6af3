package com.sowatch.server;

import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.server.catalogue.CatalogueFollower;
import java.util.Map;

/**
 * Shows a server's or an account service's diverged records. The process stays live and ready,
 * since viewers need it.
 */
public final class FollowerHealth {
  private FollowerHealth() {}

  public static void addGauge(ProcessMetrics metrics, CatalogueFollower catalogue) {
    metrics.addGauge(
        "diverged_records",
        "Title records with writes that the trackers lack.",
        catalogue::countDivergedRecords);
  }

  public static void addRoute(HttpService service, CatalogueFollower catalogue) {
    service.addRoute(
        "GET",
        "/healthz",
        Access.PUBLIC,
        call ->
            call.sendJson(
                catalogue.countDivergedRecords() == 0
                    ? Map.of("status", "live")
                    : Map.of("status", "live", "catalogue", "diverged")));
  }
}
