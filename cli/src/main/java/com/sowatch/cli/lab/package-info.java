/** The commands that run scenarios and combine their results. */
package com.sowatch.cli.lab;
