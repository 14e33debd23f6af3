package com.sowatch.client;

/**
 * A file of a title.
 *
 * @param path relative, with {@code /} as the separator; the title's name if it is a single file
 * @param manifestBytes how many leading bytes are stored in the manifest, and need no download
 */
public record TitleFile(String path, long byteCount, int manifestBytes) {}
