// @ts-check
// Seals a record to the node's own member, whose name is the argument, and reads it from a subscription.

import { Client } from "meridian-client";

/** @type {Client} */
const client = new Client();
await client.subscribe("node-example", { subject: "TSTU0000001", query: "gate-out" });
const posted = await client.post("gate-out", { to: [process.argv[2]], subject: "TSTU0000001" });
console.log("state:", (await client.wait(posted.id)).state);
for await (const record of client.follow("node-example")) {
  console.log(`${record.author}: ${record.subject} ${new TextDecoder().decode(record.body)}`);
  if (record.id === posted.id) {
    await client.acknowledge("node-example", record.cursor);
    break;
  }
}
