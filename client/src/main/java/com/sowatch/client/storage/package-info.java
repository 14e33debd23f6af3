/** The viewer's state directory and its cache of pieces. */
package com.sowatch.client.storage;
