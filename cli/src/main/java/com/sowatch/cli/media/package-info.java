/** The commands that move video: publish, server, account and watch. */
package com.sowatch.cli.media;
