package com.sowatch.tracker.admin;

import com.sowatch.tracker.control.ControlStore;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The ids of the titles that a live server has held, in the control table. They tell a title that
 * has lost its servers from one whose file has yet to arrive.
 */
record ServedTitles(ControlStore store) {
  private static final String KEY_PREFIX = "served-titles/";
  private static final int IDS_PER_KEY = 8_192;

  BitSet readIds() {
    var ids = new BitSet();
    store
        .getValues(KEY_PREFIX)
        .forEach((key, value) -> {
          int firstId = Integer.parseInt(key.substring(KEY_PREFIX.length()));
          BitSet.valueOf(Base64.getDecoder().decode(value)).stream()
              .forEach(index -> ids.set(firstId + index));
        });
    return ids;
  }

  /** Writes nothing unless {@code servedIds} has a new id. */
  void recordIds(BitSet servedIds) throws InterruptedException {
    BitSet oldIds = readIds();
    var ids = (BitSet) oldIds.clone();
    ids.or(servedIds);
    Map<String, String> writes = new HashMap<>();
    for (int firstId = 0; firstId < ids.length(); firstId += IDS_PER_KEY) {
      BitSet range = ids.get(firstId, firstId + IDS_PER_KEY);
      if (!range.equals(oldIds.get(firstId, firstId + IDS_PER_KEY))) {
        writes.put(KEY_PREFIX + firstId, Base64.getEncoder().encodeToString(range.toByteArray()));
      }
    }
    if (!writes.isEmpty()) {
      store.runTransaction(draft -> {
        writes.forEach(draft::putValue);
        return true;
      });
    }
  }
}
