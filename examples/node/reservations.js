// Resources and shipments. A resource's value is its remaining capacity, as decimal text.

export function setCapacity(session, resources, capacity) {
  return session.runTransaction(async (transaction) => {
    resources.forEach((resource) => transaction.put(resource, String(capacity)));
  });
}

/** Takes one unit of every resource, or of none, in two round trips. Returns whether it did. */
export function reserveResources(session, shipment, resources) {
  return session.runTransaction(async (transaction) => {
    const capacities = (await transaction.getAllForUpdate(resources)).map((value) =>
      Number(value ?? 0),
    );
    if (capacities.some((capacity) => capacity < 1)) return false;
    resources.forEach((resource, index) => transaction.put(resource, `${capacities[index] - 1}`));
    transaction.put(`shipment/${shipment}`, JSON.stringify(resources));
    return true;
  });
}
