import { createClient, createSentinel } from "@redis/client";
import { addresses, isRouter, logError, serveRequests } from "./requests.js";

const client = isRouter
  ? createClient({ socket: addresses[0] })
  : createSentinel({ name: "fstore", sentinelRootNodes: addresses, maxCommandRediscovers: 0 });
await client.on("error", logError).connect();

// The methods of a Sentinel client start with the argument isReadonly.
const getArguments = (command) => (isRouter ? [command] : [false, command]);

await serveRequests(
  (command) => client.sendCommand(...getArguments(command)),
  (commands) => {
    const transaction = client.multi();
    for (const command of commands) transaction.addCommand(...getArguments(command));
    return transaction.exec();
  },
);
