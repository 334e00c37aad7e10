// Writes an order on the primary and reads it back from a follower.
// Usage: node orders.js [PRIMARY_HOST:PORT FOLLOWER_HOST:PORT]
import { randomUUID } from "node:crypto";
import Redis from "ioredis";

const [primaryAddress = "127.0.0.1:7401", followerAddress = "127.0.0.1:7402"] = process.argv.slice(2);

// By default ioredis sends an unanswered command again after it reconnects, which could commit a write twice. With
// these options the command fails instead, and its outcome is indeterminate.
const primary = new Redis(primaryAddress, { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0 });
const follower = new Redis(followerAddress);
const table = `example-${randomUUID()}:orders`;

try {
  const replies = await primary.multi().call("TABLE.CREATE", table).call("ROW.PUT", table, "1001", "placed").exec();
  let [, position] = replies[0];

  // AFTER makes the follower wait for the write. Use callBuffer() for binary values.
  const [, , value] = await follower.call("ROW.GET", table, "1001", "AFTER", position);
  console.log(`order 1001 is ${value}`);

  position = await primary.call("ROW.CAS", table, "1001", "EXPECT", "placed", "PUT", "paid");
  try {
    await primary.call("ROW.CAS", table, "1001", "EXPECT", "placed", "PUT", "cancelled");
  } catch (error) {
    const conflict = /^CONFLICT position=(\d+)/.exec(error.message);
    if (!conflict) throw error;
    position = Number(conflict[1]);
    console.log("order 1001 cannot be cancelled");
  }

  // Each read names the snapshot, so it fails with EXPIRED if ioredis has reconnected meanwhile.
  const [snapshotPosition] = await follower.call("SNAPSHOT.BEGIN", "AFTER", position);
  const [, , rows] = await follower.call("ROW.SCAN", table, "LIMIT", 20, "SNAPSHOT", snapshotPosition);
  await follower.call("SNAPSHOT.END");
  console.log(JSON.stringify(rows));
  await primary.call("TABLE.DROP", table);
} finally {
  primary.disconnect();
  follower.disconnect();
}
