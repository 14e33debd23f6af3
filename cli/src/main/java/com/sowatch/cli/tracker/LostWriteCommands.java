package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.LostWrite;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Runs {@code policy diff}, {@code policy import} and {@code policy discard}. */
final class LostWriteCommands {
  private LostWriteCommands() {}

  static void listWrites(AdminOptions admin, OutputOptions output) throws IOException {
    try (AdminClient client = admin.createClient()) {
      List<LostWrite> writes = fetchWrites(client);
      output.printResult(
          writes,
          writes.isEmpty()
              ? "# no follower has reported a write that the trackers lack"
              : writes.stream().map(LostWriteCommands::formatWrite).collect(Collectors.joining()));
    }
  }

  /** {@code action} is import or discard. */
  static void resolveWrites(String action, AdminOptions admin, OutputOptions output)
      throws IOException {
    try (AdminClient client = admin.createClient()) {
      List<LostWrite> writes = fetchWrites(client);
      boolean hasMore = true;
      while (hasMore) {
        hasMore = client.sendJson("POST", "/v1/policy/" + action, Map.of(), Boolean.class);
      }
      Set<LostWrite> remaining = new HashSet<>(fetchWrites(client));
      List<LostWrite> resolved = writes.stream().filter(each -> !remaining.contains(each)).toList();
      output.printResult(
          resolved,
          resolved.stream()
                  .map(each -> action + "ed: " + each.command() + "\n")
                  .collect(Collectors.joining())
              + "writes resolved: "
              + resolved.size());
      if (!remaining.isEmpty()) {
        output.printWarning(
            "writes that are left to you: " + remaining.size() + "; see `sowatch policy diff`");
      }
    }
  }

  private static List<LostWrite> fetchWrites(AdminClient client) throws IOException {
    return List.of(client.getJson(LostWrite.PATH, LostWrite[].class));
  }

  private static String formatWrite(LostWrite write) {
    return write.command()
        + "  # "
        + switch (write.kind()) {
          case LOST -> write.isInForce() ? "lost; in force until you decide" : "lost";
          case CONFLICT -> "not importable: the trackers have written it since";
          case OTHER_CLUSTER -> "not importable: from another cluster, perhaps a test cluster";
          case UNVERIFIED -> "not importable: another cluster_id, a removed key, or forged";
        }
        + "\n";
  }
}
