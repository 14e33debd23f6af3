/** What peers' caches hold, what each range is worth, and when a cached title is needed. */
package com.sowatch.core.retention;
