package io.intervalkv.simulation.network;

/**
 * The probability of each fault, per frame.
 *
 * @param delayProbability a delayed frame is overtaken by later ones
 * @param resetProbability a reset closes both ends and discards the frames in flight
 * @param maxDelayNanos the longest delay of a delayed frame or a duplicate
 */
public record FrameFaults(
    double lossProbability,
    double duplicateProbability,
    double delayProbability,
    double resetProbability,
    long maxDelayNanos) {
  public static final FrameFaults NONE = new FrameFaults(0, 0, 0, 0, 1);
}
