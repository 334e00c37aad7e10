// One ioredis connection that carries all reads and writes of an application. Its input and output are those of worker.php.
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const Redis = require("ioredis");

const TABLE = "application:rows";
const PRODUCT_COUNT = 1000;
const task = JSON.parse(process.argv[2]);
const redis = new Redis(task.primary_port, "127.0.0.1", { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0 });
const result = { reads: [], writes: [], failures: 0, wrong_answers: 0, invoices: [] };

const formatProduct = (key) => `product ${key}`.padEnd(500, ".");

// Timers have a resolution of 1 ms, so the latency counts from the call. No call waits for another one.
async function sendRequest(isWrite) {
  const key = Math.floor(Math.random() * PRODUCT_COUNT);
  const startTime = performance.now();
  try {
    if (isWrite) {
      await redis.call("ROW.PUT", TABLE, `order:${Math.random()}`, formatProduct(key));
    } else if ((await redis.call("ROW.GET", TABLE, `product:${key}`))[2] !== formatProduct(key)) {
      result.wrong_answers++;
    }
    result[isWrite ? "writes" : "reads"].push(performance.now() - startTime);
  } catch (error) {
    console.error(error.message);
    result.failures++;
  }
}

async function main() {
  await redis.call("ROW.GET", TABLE, "invoice");
  console.log("ready");
  const firstTime = 1000 * Number((await once(process.stdin, "data"))[0]);
  const requests = [];
  const getWriteCount = (index) => Math.floor((index * task.write_percent) / 100);
  for (let index = 0; index < task.rate * task.seconds; index++) {
    const delay = firstTime + (1000 * index) / task.rate - Date.now();
    if (delay > 0) await sleep(delay);
    requests.push(sendRequest(getWriteCount(index + 1) > getWriteCount(index)));
  }
  await Promise.all(requests);
  redis.disconnect();
  console.log(JSON.stringify(result));
}

main();
