package io.intervalkv.bench.workload;

/**
 * Identifies a shipment inside one run.
 *
 * @param sequence counts the bookings of one client from 0
 */
public record ShipmentId(int clientIndex, int sequence) {
  @Override
  public String toString() {
    return "shipment " + clientIndex + "/" + sequence;
  }
}
