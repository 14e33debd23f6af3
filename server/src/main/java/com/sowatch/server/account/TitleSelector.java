package com.sowatch.server.account;

import com.sowatch.admin.TitleRecord;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.EffectiveRecords;
import org.jspecify.annotations.Nullable;

/** A name's current title, or with {@code titleId} one that may have been replaced. */
record TitleSelector(String name, @Nullable Integer titleId) {
  @Nullable TitleRecord findRecord(CatalogueFollower catalogue) {
    EffectiveRecords records = catalogue.getEffectiveRecords();
    TitleRecord record =
        titleId == null
            ? records.findLatestRecord(name)
            : records.findRecord(titleId, entry -> entry.name().equals(name));
    return record != null && record.entry().name().equals(name) ? record : null;
  }

  /** Trackers locate a diverged title only by its id, and would give the name to their own. */
  TitleSelector resolveDivergedId(CatalogueFollower catalogue) {
    TitleRecord record = titleId == null ? findRecord(catalogue) : null;
    if (record == null || !record.isCurrent()) {
      return this;
    }
    TitleRecord followed = catalogue.getCopy().findFollowedRecord(record.getId());
    return followed != null && followed.entry().equals(record.entry())
        ? this
        : new TitleSelector(name, record.getId());
  }
}
