package com.sowatch.tracker.admin;

import com.google.common.collect.Sets;
import com.sowatch.admin.Revocation;
import com.sowatch.admin.RevocationPoll;
import com.sowatch.admin.RevocationUpdate;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.tracker.control.ControlStore;
import com.sowatch.tracker.control.Revocations;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Supplier;

/** The operator's revocations of subjects, and the polls by which followers learn of them. */
public final class RevocationRoutes {
  private static final String SUBJECT_PATH = "/v1/revocations/subjects/{subject}";

  /** About 32 kB. */
  private static final int MAX_SMALL_LIST_SIZE = 250;

  private RevocationRoutes() {}

  public static void addRoutes(
      HttpService http,
      String clusterId,
      ControlStore store,
      Supplier<KeyRing> keyRing,
      DownloadLimiter downloads) {
    Revocations revocations = store.getRevocations();
    Routes.addReadRoute(
        http, "/v1/revocations", Access.OPERATOR, store, _ -> revocations.getStatus());
    Routes.addWriteRoute(
        http,
        "PUT",
        SUBJECT_PATH,
        store,
        (call, guard) -> {
          revocations.revokeSubject(guard, parseSubject(call));
          return revocations.getStatus();
        });
    Routes.addWriteRoute(
        http,
        "DELETE",
        SUBJECT_PATH,
        store,
        (call, guard) -> {
          revocations.undoRevocation(guard, parseSubject(call));
          return revocations.getStatus();
        });
    Routes.addJsonRoute(
        http,
        "POST",
        "/v1/revocations/lost-undos",
        Access.ACCOUNT,
        call -> {
          revocations.markLostUndos(Sets.newHashSet(call.readJson(String[].class)));
          return true;
        });
    Routes.addJsonRoute(
        http,
        "GET",
        "/v1/revocations/states",
        Access.PUBLIC,
        call -> {
          Routes.checkFallbackCall(call, keyRing.get(), store);
          return revocations.getStateLog().readPage(parseStateQuery(call), false);
        });
    Routes.addRoute(
        http,
        "POST",
        "/v1/revocations/polls",
        Access.ACCOUNT,
        call -> {
          var signer = new DocumentSigner(keyRing.get(), "revocations of " + clusterId);
          sendUpdate(
              call, revocations.answerPoll(call.readJson(RevocationPoll.class), signer), downloads);
        });
  }

  private static void sendUpdate(HttpCall call, RevocationUpdate update, DownloadLimiter downloads)
      throws IOException, InterruptedException {
    call.checkClientConnected();
    if (update.revocations() == null || update.revocations().size() <= MAX_SMALL_LIST_SIZE) {
      call.sendJson(update);
    } else {
      // A revocation must arrive within a minute, also while the catalogue is being downloaded.
      downloads.sendPage(call, true, true, () -> call.sendJson(update));
    }
  }

  private static TitleStateQuery parseStateQuery(HttpCall call) {
    String revision = Objects.requireNonNullElse(call.getQueryParameter("after_revision"), "0");
    String stateId = call.getQueryParameter("after_title_id");
    return new TitleStateQuery(
        TitleStateQuery.SUBJECTS_ID,
        Routes.parseNumber("after_revision", revision, 0, Long.MAX_VALUE),
        stateId == null
            ? Integer.MIN_VALUE
            : (int) Routes.parseNumber("after_title_id", stateId, Integer.MIN_VALUE, 0));
  }

  private static String parseSubject(HttpCall call) {
    String subject = call.getPathParameter("subject");
    Revocation.checkSubject(subject);
    return subject;
  }
}
