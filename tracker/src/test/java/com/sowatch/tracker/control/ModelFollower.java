package com.sowatch.tracker.control;

import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.DivergenceReport;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The protocol of a server or an account service, without its threads and files. */
final class ModelFollower {
  final String id;
  final Map<Integer, SignedTitleRecord> records = new TreeMap<>();
  List<SignedTitleRecord> divergedRecords = new ArrayList<>();
  CataloguePosition position;
  private final DocumentSigner signer;

  ModelFollower(String id, DocumentSigner signer) {
    this.id = id;
    this.signer = signer;
  }

  /** Polls one page, and reports what the trackers lack. */
  CatalogueUpdate pollNode(MockControlGroup.Node node) throws InterruptedException {
    node.store.confirmCopy();
    CatalogueUpdate update = node.readUpdate(new CataloguePoll(id, position, null), signer);
    if (update.isSnapshot()) {
      divergedRecords.addAll(records.values());
      records.clear();
    }
    update.records().forEach(signed -> records.put(signed.record().getId(), signed));
    position = update.position();
    divergedRecords.removeIf(own -> records.values().stream().anyMatch(each -> each.includes(own)));
    if (!divergedRecords.isEmpty()) {
      var report = new DivergenceReport(id, divergedRecords);
      divergedRecords =
          new ArrayList<>(
              node.divergence.recordReport(report, signer).stream()
                  .map(divergedRecords::get)
                  .toList());
    }
    return update;
  }
}
