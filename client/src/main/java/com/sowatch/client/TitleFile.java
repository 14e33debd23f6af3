package com.sowatch.client;

/**
 * One file of a title.
 *
 * @param path relative, with {@code /} as the separator; a single file's is the title's name
 */
public record TitleFile(String path, long byteCount) {}
