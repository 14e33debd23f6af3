/** The "sowatch map" commands. */
package com.sowatch.cli.map;
