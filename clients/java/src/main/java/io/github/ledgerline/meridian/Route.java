package io.github.ledgerline.meridian;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Where a range was when the coordinator was asked. Send the cluster, the range and both versions
 * with each request to a storage node. IDs are unsigned.
 *
 * @param cluster the cluster's ID
 * @param range the range's ID
 * @param version rises with each split or merge
 * @param confVersion rises with each change of replicas
 * @param start the first {@linkplain #positionOf position} in the range
 * @param end the first position after the range, or nothing for the end of all keys
 * @param replicas at least one, and the leader first
 */
public record Route(
    long cluster,
    long range,
    long version,
    long confVersion,
    byte[] start,
    byte[] end,
    List<Replica> replicas) {

  /**
   * One copy of a range.
   *
   * @param id the replica's ID
   * @param node the ID of its storage node
   * @param address that node's HOST:PORT
   */
  public record Replica(long id, long node, String address) {}

  /** Returns the replica to call. */
  public Replica leader() {
    return replicas.get(0);
  }

  /** Says whether the range holds a key. */
  public boolean contains(byte[] key) {
    byte[] position = positionOf(key);
    return Arrays.compareUnsigned(start, position) <= 0 && isBefore(position, end);
  }

  /** Returns a key's place among the bounds of routes, which is TiKV's encoding of it. */
  public static byte[] positionOf(byte[] key) {
    int groups = key.length / 8 + 1;
    byte[] position = new byte[groups * 9];
    for (int group = 0; group < groups; group++) {
      int length = Math.min(8, key.length - group * 8);
      System.arraycopy(key, group * 8, position, group * 9, length);
      position[group * 9 + 8] = (byte) (247 + length);
    }
    return position;
  }

  static boolean isBefore(byte[] position, byte[] end) {
    return end.length == 0 || Arrays.compareUnsigned(position, end) < 0;
  }

  // A record would compare and print its arrays by identity. The version stands for the bounds.

  @Override
  public boolean equals(Object other) {
    return other instanceof Route route && identity().equals(route.identity());
  }

  @Override
  public int hashCode() {
    return identity().hashCode();
  }

  @Override
  public String toString() {
    HexFormat hex = HexFormat.of();
    return "Route[range=%d, version=%d, confVersion=%d, start=%s, end=%s, replicas=%s]"
        .formatted(range, version, confVersion, hex.formatHex(start), hex.formatHex(end), replicas);
  }

  private List<Object> identity() {
    return List.of(cluster, range, version, confVersion, replicas);
  }
}
