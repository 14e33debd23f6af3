/** The sowatch command. */
package com.sowatch.cli;
