/** The manifests and trees of titles that stay on origins. See journal/origins.md. */
package com.sowatch.tracker.metadata;
