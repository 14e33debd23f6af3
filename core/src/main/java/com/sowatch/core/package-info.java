/** The types that a shard's callers and its parts share. Nothing in this module does I/O. */
package com.sowatch.core;
