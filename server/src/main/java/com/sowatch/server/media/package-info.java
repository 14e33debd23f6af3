/** Reads what is to be published: a media file, or a packager's HLS or DASH output. */
package com.sowatch.server.media;
