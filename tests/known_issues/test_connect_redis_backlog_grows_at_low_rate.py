"""connect-redis sends GET and EXPIRE for each web request, all on one connection. A read waits for the connection's
earlier writes and a write for its earlier reads, whatever their keys, so each alternation takes a request to the store.
At 40 requests a second on an idle cluster with the default commit mode, the latency grows without bound."""

import json
import shutil
import subprocess

import pytest

from harness.process import run_program
from harness.requirements import require_program
from harness.router import start_router

pytestmark = pytest.mark.known_issue(
    "a connection's reads and writes wait for each other, whatever their keys", is_long=True
)

# Sends 40 requests a second for 30 s, each of its own session. A handler takes 0 to 100 ms.
PROGRAM = """
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";
import { RedisStore } from "connect-redis";
import session from "express-session";
import { createClient } from "redis";

const [url, connectionCount] = process.argv.slice(2);
const handlers = [];
for (let index = 0; index < connectionCount; ++index) {
  const store = new RedisStore({ client: await createClient({ url }).connect() });
  handlers.push(session({ store, secret: "test", resave: false, saveUninitialized: false }));
}
let requestCount = 0;
const server = createServer((request, response) => {
  const index = requestCount++;
  handlers[index % handlers.length](request, response, async (error) => {
    if (!error) request.session.user ??= "alice";
    await setTimeout((index * 37) % 100);
    response.writeHead(error ? 500 : 200).end("page");
  });
}).listen(0, "127.0.0.1");
await once(server, "listening");
async function sendRequest(cookie = "") {
  const response = await fetch(`http://127.0.0.1:${server.address().port}/`, { headers: { cookie } });
  await response.text();
  return response;
}

const logins = await Promise.all(Array.from({ length: 200 }, () => sendRequest()));
const cookies = logins.map((response) => response.headers.get("set-cookie").split(";")[0]);
const startTime = Date.now(), maxLatencies = Array(6).fill(0);
let answeredCount = 0;
for (let index = 0; index < 1200; ++index) {
  await setTimeout(startTime + 25 * index - Date.now());
  const sendTime = Date.now();
  sendRequest(cookies[index % cookies.length]).then((response) => {
    answeredCount += response.ok;
    const interval = Math.floor((Date.now() - startTime) / 5000);
    maxLatencies[interval] = Math.max(maxLatencies[interval] ?? 0, Date.now() - sendTime);
  });
}
await setTimeout(3000);
console.log(JSON.stringify({ answeredCount, maxLatencies }));
process.exit();
"""


@pytest.mark.page_store
def test_sessions_keep_up_with_40_requests_per_second(cluster, pytestconfig, has_trigger):
    """The control spreads the same requests over 32 connections."""
    require_program("npm")
    directory = cluster.directory / "node"
    shutil.copytree(pytestconfig.rootpath / "tests/clients/caches", directory, ignore=lambda *_: ["node_modules"])
    subprocess.run(["npm", "ci", "--prefer-offline", "--no-audit"], cwd=directory, check=True)
    (directory / "shop.js").write_text(PROGRAM)
    cluster.start_store("s3")
    cluster.start_primary()
    cluster.start_follower()
    url = f"redis://{start_router(cluster).address}"
    result = run_program("node", directory / "shop.js", url, 1 if has_trigger else 32)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    print(report)
    assert report["answeredCount"] == 1200, f"expected 1,200 responses 3 s after the last request, got {report}"
