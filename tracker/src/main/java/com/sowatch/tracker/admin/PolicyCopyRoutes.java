package com.sowatch.tracker.admin;

import com.sowatch.admin.LostWrite;
import com.sowatch.admin.PolicyUpdate;
import com.sowatch.admin.PolicyWrite;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.LostWrites;
import com.sowatch.tracker.control.PolicyLog;
import com.sowatch.tracker.control.PolicySigner;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** The followers' copies of the policy, and the operator's decisions about lost writes. */
public final class PolicyCopyRoutes {
  private static final int MAX_SMALL_WRITE_COUNT = 50;

  private PolicyCopyRoutes() {}

  public static void addRoutes(
      HttpService http,
      String clusterId,
      ControlStore store,
      Supplier<KeyRing> keyRing,
      DownloadLimiter downloads) {
    Supplier<PolicySigner> signer =
        () -> new PolicySigner(new DocumentSigner(keyRing.get(), "catalogue"), clusterId);
    var log = new PolicyLog(store);
    var lostWrites = new LostWrites(store);
    Routes.addRoute(
        http,
        "GET",
        PolicyUpdate.PATH,
        Access.ACCOUNT,
        call -> {
          PolicySigner pageSigner = signer.get();
          PolicyUpdate page =
              log.selectPage(
                  Objects.requireNonNullElse(call.getQueryParameter("after"), ""), pageSigner);
          admitTransfer(
              call,
              page.writes().size(),
              downloads,
              () -> call.sendJson(pageSigner.signPage(page)));
        });
    Routes.addRoute(
        http,
        "POST",
        PolicyUpdate.PATH,
        Access.ACCOUNT,
        call -> {
          List<PolicyWrite> writes = readWrites(call);
          admitTransfer(
              call,
              writes.size(),
              downloads,
              () -> call.sendJson(lostWrites.reportWrites(writes, signer.get())));
        });
    Routes.addReadRoute(http, LostWrite.PATH, Access.OPERATOR, store, _ -> lostWrites.listWrites());
    Routes.addWriteRoute(
        http,
        "POST",
        "/v1/policy/import",
        store,
        (_, guard) -> lostWrites.resolveWrites(guard, true));
    Routes.addWriteRoute(
        http,
        "POST",
        "/v1/policy/discard",
        store,
        (_, guard) -> lostWrites.resolveWrites(guard, false));
  }

  /** After a restore or a rotation of keys, all followers transfer the policy at once. */
  private static void admitTransfer(
      HttpCall call, int writeCount, DownloadLimiter downloads, DownloadLimiter.PageSender sender)
      throws IOException, InterruptedException {
    call.checkClientConnected();
    if (writeCount <= MAX_SMALL_WRITE_COUNT) {
      sender.sendPage();
    } else {
      downloads.sendPage(call, false, true, sender);
    }
  }

  private static List<PolicyWrite> readWrites(HttpCall call) throws IOException {
    List<PolicyWrite> writes = Arrays.asList(call.readJson(PolicyWrite[].class));
    if (writes.size() > PolicyWrite.MAX_REPORT_SIZE || writes.contains(null)) {
      throw new IllegalArgumentException(
          "the body must have at most " + PolicyWrite.MAX_REPORT_SIZE + " objects");
    }
    return writes;
  }
}
