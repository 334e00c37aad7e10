// Usage: node node_libraries.js connect-redis|keyv URL. Exits with an error if the library misbehaves.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import KeyvRedis from "@keyv/redis";
import { RedisStore } from "connect-redis";
import session from "express-session";
import Keyv from "keyv";
import { createClient } from "redis";

async function checkConnectRedis(url) {
  const client = await createClient({ url }).connect();
  const store = new RedisStore({ client, scanCount: 2 });
  const handleSession = session({ store, secret: "test", resave: false, saveUninitialized: false, cookie: { maxAge: 3_600_000 } });
  const server = createServer((request, response) =>
    handleSession(request, response, async (error) => {
      assert.ifError(error);
      if (request.url === "/add") request.session.count = (request.session.count ?? 0) + 1;
      if (request.url === "/logout") await promisify(request.session.destroy).call(request.session);
      response.end(String(request.session?.count));
    }),
  ).listen(0, "127.0.0.1");
  await once(server, "listening");
  const sendRequest = (path, cookie = "") => fetch(`http://127.0.0.1:${server.address().port}${path}`, { headers: { cookie } });
  const readCount = async (path, cookie) => (await sendRequest(path, cookie)).text();

  const cookies = [];
  for (let index = 0; index < 5; ++index) {
    const response = await sendRequest("/add");
    assert.equal(await response.text(), "1");
    cookies.push(response.headers.get("set-cookie").split(";")[0]);
  }
  assert.equal(await readCount("/add", cookies[0]), "2");
  assert.equal(await readCount("/", cookies[0]), "2");
  const remainingSeconds = await client.ttl(`sess:${(await store.ids())[0]}`);
  assert(remainingSeconds > 3000 && remainingSeconds <= 3600, `TTL is ${remainingSeconds}`);
  assert.deepEqual((await store.all()).map(({ count }) => count).sort(), [1, 1, 1, 1, 2]);
  await readCount("/logout", cookies[0]);
  assert.equal(await readCount("/", cookies[0]), "undefined");
  assert.equal(await store.length(), 4);
  await store.clear();
  assert.equal(await store.length(), 0);
}

async function checkKeyv(url) {
  const [carts, prices] = ["carts", "prices"].map((namespace) => new Keyv(new KeyvRedis(url), { namespace }));
  // Keyv reports a failed command only as an event.
  for (const cache of [carts, prices]) cache.on("error", assert.ifError);
  assert.equal(await carts.set("a", { items: 2 }), true);
  assert.deepEqual(await carts.get("a"), { items: 2 });
  await prices.setMany([{ key: "a", value: 1 }, { key: "b", value: 2, ttl: 3_600_000 }]);
  assert.deepEqual(await prices.get(["a", "b", "c"]), [1, 2, undefined]);
  assert.deepEqual(await prices.hasMany(["a", "c"]), [true, false]);
  const values = [];
  for await (const [, value] of prices.iterator()) values.push(value);
  assert.deepEqual(values.sort(), [1, 2]);
  assert.deepEqual([await prices.delete("a"), await prices.delete("a")], [true, false]);
  assert.equal(await prices.deleteMany(["b", "c"]), true);

  await prices.set("kept", 3);
  await carts.clear();
  assert.deepEqual([await carts.has("a"), await prices.has("kept")], [false, true]);
  // Keyv would also hide an expired value by itself, so this counts the server's keys.
  await carts.set("brief", 1, 100);
  while ((await carts.store.client.dbSize()) > 1) await setTimeout(50);
}

await { "connect-redis": checkConnectRedis, keyv: checkKeyv }[process.argv[2]](process.argv[3]);
process.exit(0);
