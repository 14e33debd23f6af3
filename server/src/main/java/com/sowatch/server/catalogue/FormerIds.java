package com.sowatch.server.catalogue;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRegistration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The ids under which the files of renumbered titles may be. Immutable. */
final class FormerIds {
  private final SetMultimap<CatalogueEntry, Integer> idsByFirstEntry = HashMultimap.create();

  /** A new id is inactive if another cluster assigned it, or if it was lost and reused too. */
  FormerIds(Collection<CatalogueFile.InactiveRecord> inactiveRecords) {
    for (CatalogueFile.InactiveRecord inactive : inactiveRecords) {
      idsByFirstEntry.put(findFirstEntry(inactive.signed()), inactive.signed().record().getId());
    }
  }

  /** Returns the other ids that the title of {@code signed} has had. */
  Set<Integer> findIds(@Nullable SignedTitleRecord signed) {
    if (signed == null) {
      return Set.of();
    }
    CatalogueEntry firstEntry = findFirstEntry(signed);
    Set<Integer> titleIds = new HashSet<>(idsByFirstEntry.get(firstEntry));
    titleIds.add(firstEntry.title().id());
    titleIds.remove(signed.record().getId());
    return titleIds;
  }

  private static CatalogueEntry findFirstEntry(SignedTitleRecord signed) {
    CatalogueEntry entry = signed.record().entry();
    Integer originalId = signed.history() == null ? null : signed.history().findOriginalId();
    return originalId == null ? entry : TitleRegistration.fromEntry(entry).createEntry(originalId);
  }
}
