package com.sowatch.protocol;
public final class X {
  public static final boolean ON = Boolean.getBoolean("x");
  public static int f = Integer.getInteger("xf", -1);
  public static boolean is(int b) { return (f >> b & 1) == 1; }
}
