import Redis from "ioredis";
import { addresses, isRouter, logError, serveRequests, usesDefaults } from "./requests.js";

const sentinelOptions = {
  name: "fstore",
  sentinels: addresses,
  ...(!usesDefaults && { sentinelCommandTimeout: 2000 }),
  enableReadyCheck: false,
  reconnectOnError: (error) => error.message.startsWith("READONLY"),
};
const client = new Redis({
  ...(isRouter ? addresses[0] : sentinelOptions),
  ...(!usesDefaults && { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0 }),
  socketTimeout: 15000,
}).on("error", logError);

await serveRequests(
  (command) => client.call(...command),
  async (commands) => {
    const transaction = client.multi();
    for (const command of commands) transaction.call(...command);
    return (await transaction.exec()).map(([, reply]) => reply);
  },
);
