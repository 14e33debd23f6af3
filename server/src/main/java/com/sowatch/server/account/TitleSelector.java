package com.sowatch.server.account;

import org.jspecify.annotations.Nullable;

/** A name's current title, or with {@code titleId} one that may have been replaced. */
record TitleSelector(String name, @Nullable Integer titleId) {}
