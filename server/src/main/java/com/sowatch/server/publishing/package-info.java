/** Turns files into registered titles in a content directory. */
package com.sowatch.server.publishing;
