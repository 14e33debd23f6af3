package com.sowatch.client.logic;

/** A viewer's own choice about peers. The operator's policy can restrict it further. */
public enum SharingMode {
  /** It fetches from servers and origins only, and no peer learns its address. */
  OFF,
  /** It fetches from peers too, and uploads nothing. */
  DOWNLOAD_ONLY,
  FULL
}
