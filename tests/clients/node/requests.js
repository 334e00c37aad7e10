// The part that both Node.js drivers share; see Driver in test_libraries.py.
import { createInterface } from "node:readline";

export const isRouter = process.argv[2] === "router";
// Omits the precautions of docs/clients.md.
export const usesDefaults = "USE_LIBRARY_DEFAULTS" in process.env;
export const addresses = process.argv.slice(3).map((port) => ({ host: "127.0.0.1", port: Number(port) }));

export function logError(error) {
  console.error(String(error));
}

export async function serveRequests(executeCommand, executeTransaction) {
  for await (const line of createInterface({ input: process.stdin })) {
    const commands = JSON.parse(line);
    try {
      const reply = await (commands.length === 1 ? executeCommand(commands[0]) : executeTransaction(commands));
      console.log(JSON.stringify({ reply }));
    } catch (error) {
      console.log(JSON.stringify({ error: error.message }));
    }
  }
  process.exit();
}
