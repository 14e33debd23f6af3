package com.sowatch.core.index;

import java.util.Arrays;

/**
 * A superset of each site's titles. A new leader looks up every title's sites, again and again
 * while its servers register, so one title's bits of all sites lie in one array.
 */
final class SiteTitleMatrix {
  private static final long[] NO_WORDS = {};

  /** By title id over 64 and then by site index, one word of the site's bitmap. */
  private long[][] words = {};

  /** Returns whether the site lacked a title of {@code bitmap}, which is indexed by title id. */
  boolean addTitles(int siteIndex, long[] bitmap) {
    if (bitmap.length > words.length) {
      int oldLength = words.length;
      words = Arrays.copyOf(words, bitmap.length);
      Arrays.fill(words, oldLength, words.length, NO_WORDS);
    }
    long addedBits = 0;
    for (int i = 0; i < bitmap.length; i++) {
      if (bitmap[i] != 0) {
        if (siteIndex >= words[i].length) {
          words[i] = Arrays.copyOf(words[i], siteIndex + 1 + siteIndex / 2);
        }
        addedBits |= bitmap[i] & ~words[i][siteIndex];
        words[i][siteIndex] |= bitmap[i];
      }
    }
    return addedBits != 0;
  }

  void clearSite(int siteIndex) {
    for (long[] row : words) {
      if (siteIndex < row.length) {
        row[siteIndex] = 0;
      }
    }
  }

  /** Returns the indexes of the sites with {@code titleId}, in ascending order. */
  int[] findSiteIndexes(int titleId) {
    long[] row = titleId / Long.SIZE < words.length ? words[titleId / Long.SIZE] : NO_WORDS;
    int[] indexes = new int[row.length];
    int count = 0;
    for (int siteIndex = 0; siteIndex < row.length; siteIndex++) {
      if ((row[siteIndex] >>> (titleId % Long.SIZE) & 1) != 0) {
        indexes[count++] = siteIndex;
      }
    }
    return Arrays.copyOf(indexes, count);
  }
}
