package com.sowatch.server.catalogue;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.server.catalogue.CatalogueFile.Content;
import com.sowatch.server.catalogue.CatalogueFile.InactiveRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A verbatim copy of the trackers' catalogue, and the records that the follower had and that this
 * catalogue does not include. Those are diverged, and stay unchanged until an operator imports or
 * discards them. Records of another cluster only wait for that cluster. Immutable.
 */
public final class CatalogueCopy {
  private final Content content;
  private final Map<Integer, SignedTitleRecord> followedById = new HashMap<>();
  private final List<TitleRecord> followedRecords;
  private final List<SignedTitleRecord> divergedRecords;
  private final SetMultimap<Integer, String> inactiveDigestsById = HashMultimap.create();
  private final EffectiveRecords effectiveRecords;

  CatalogueCopy(Content content) {
    this.content = content;
    content.records().forEach(signed -> followedById.put(signed.record().getId(), signed));
    followedRecords = content.records().stream().map(SignedTitleRecord::record).toList();
    divergedRecords =
        content.inactiveRecords().stream()
            .filter(inactive -> inactive.belongsTo(content.clusterId()))
            .map(InactiveRecord::signed)
            .toList();
    for (InactiveRecord inactive : content.inactiveRecords()) {
      TitleRecord record = inactive.signed().record();
      inactiveDigestsById.put(record.getId(), record.entry().manifestDigest());
    }
    effectiveRecords =
        new EffectiveRecords(
            content.records(),
            divergedRecords,
            content.withdrawnEntries(),
            content.discardedEntries());
  }

  /** Returns the states that decide what is delivered. */
  public EffectiveRecords getEffectiveRecords() {
    return effectiveRecords;
  }

  /** Returns the trackers' records, which alone decide what is copied and deleted. */
  public List<TitleRecord> getFollowedRecords() {
    return followedRecords;
  }

  public @Nullable TitleRecord findFollowedRecord(int titleId) {
    SignedTitleRecord signed = followedById.get(titleId);
    return signed == null ? null : signed.record();
  }

  /** See {@link SignedTitleRecord#keepsFile}. */
  boolean keepsFile(int titleId) {
    SignedTitleRecord signed = followedById.get(titleId);
    return signed != null && signed.keepsFile();
  }

  public List<SignedTitleRecord> getDivergedRecords() {
    return divergedRecords;
  }

  /** Returns the sequence number of the copy's position, or 0 without one. */
  public long getSequence() {
    return content.position() == null ? 0 : content.position().sequence();
  }

  Content getContent() {
    return content;
  }

  /** Returns whether {@code update} is from another cluster than this copy. */
  boolean isForeign(CatalogueUpdate update) {
    return content.clusterId() != null && !content.clusterId().equals(update.clusterId());
  }

  /** Returns whether an inactive record, of any cluster, has this id and digest. */
  boolean hasInactiveRecord(int titleId, String digest) {
    return inactiveDigestsById.containsEntry(titleId, digest);
  }

  /** Returns this copy if nothing changes. A foreign {@code update} must be a snapshot. */
  CatalogueCopy applyUpdate(CatalogueUpdate update) {
    if (!update.isSnapshot()
        && update.position().equals(content.position())
        && update.records().isEmpty()
        && content.inactiveRecords().isEmpty()) {
      return this;
    }
    Map<Integer, SignedTitleRecord> records =
        new TreeMap<>(update.isSnapshot() ? Map.of() : followedById);
    update.records().forEach(signed -> records.put(signed.record().getId(), signed));
    String ownId = content.clusterId() == null ? update.clusterId() : content.clusterId();
    Set<InactiveRecord> inactiveRecords = new LinkedHashSet<>();
    for (InactiveRecord old : content.inactiveRecords()) {
      inactiveRecords.add(old.clusterId() == null ? new InactiveRecord(ownId, old.signed()) : old);
    }
    if (update.isSnapshot()) {
      content.records().forEach(signed -> inactiveRecords.add(new InactiveRecord(ownId, signed)));
    }
    inactiveRecords.removeIf(inactive -> {
      SignedTitleRecord followed = records.get(inactive.signed().record().getId());
      return inactive.belongsTo(update.clusterId())
          && followed != null
          && followed.includes(inactive.signed());
    });
    var next =
        new Content(
            update.isSnapshot() ? update.keyId() : content.keyId(),
            update.includesOrigins() && (update.isSnapshot() || content.includesOrigins()),
            List.copyOf(records.values()),
            update.clusterId(),
            List.copyOf(inactiveRecords),
            update.position(),
            update.withdrawnEntries(),
            selectUnregistered(content.discardedEntries(), records));
    return next.equals(content) ? this : new CatalogueCopy(next);
  }

  /** Call once this copy has the result of the operator's decision on {@code resolved}. */
  CatalogueCopy removeDivergedRecords(Set<SignedTitleRecord> resolved) {
    List<InactiveRecord> remaining =
        content.inactiveRecords().stream()
            .filter(inactive ->
                !inactive.belongsTo(content.clusterId()) || !resolved.contains(inactive.signed()))
            .toList();
    Set<CatalogueEntry> discarded = new HashSet<>(content.discardedEntries());
    resolved.forEach(signed -> discarded.add(signed.record().entry()));
    return withInactiveRecords(remaining, selectUnregistered(discarded, followedById));
  }

  CatalogueCopy removeDiscardedEntries(Set<CatalogueEntry> entries) {
    return withInactiveRecords(
        content.inactiveRecords(),
        Set.copyOf(Sets.difference(content.discardedEntries(), entries)));
  }

  private CatalogueCopy withInactiveRecords(
      List<InactiveRecord> inactiveRecords, Set<CatalogueEntry> discardedEntries) {
    return new CatalogueCopy(
        new Content(
            content.keyId(),
            content.includesOrigins(),
            content.records(),
            content.clusterId(),
            inactiveRecords,
            content.position(),
            content.withdrawnEntries(),
            discardedEntries));
  }

  private static Set<CatalogueEntry> selectUnregistered(
      Set<CatalogueEntry> entries, Map<Integer, SignedTitleRecord> records) {
    return entries.stream()
        .filter(entry -> {
          SignedTitleRecord followed = records.get(entry.title().id());
          return followed == null || !followed.record().entry().equals(entry);
        })
        .collect(Collectors.toUnmodifiableSet());
  }
}
