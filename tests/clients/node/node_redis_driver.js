import { createClient, createSentinel } from "@redis/client";
import { addresses, isRouter, logError, serveRequests, usesDefaults } from "./requests.js";

const sentinelOptions = {
  name: "fstore",
  sentinelRootNodes: addresses,
  maxCommandRediscovers: 0,
  ...(!usesDefaults && {
    scanInterval: 5000,
    sentinelClientOptions: { pingInterval: 500, socket: { connectTimeout: 1000, socketTimeout: 2000 } },
  }),
};
const client = isRouter ? createClient({ socket: addresses[0] }) : createSentinel(sentinelOptions);
await client.on("error", logError).connect();

// The library would omit a command with an argument of another type from its transaction.
const convertArgument = (value) => (usesDefaults || Buffer.isBuffer(value) ? value : value.toString());
// The methods of a Sentinel client start with the argument isReadonly.
const getArguments = (command) => [...(isRouter ? [] : [false]), command.map(convertArgument)];

await serveRequests(
  (command) => client.sendCommand(...getArguments(command)),
  (commands) => {
    const transaction = client.multi();
    for (const command of commands) transaction.addCommand(...getArguments(command));
    return transaction.exec();
  },
);
