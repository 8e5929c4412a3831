// @ts-check
// Sends the file that is the second argument to the node's own member, whose name is the first, and saves it as "received".

import { writeFile } from "node:fs/promises";
import { Client } from "meridian-client";

/** @type {Client} */
const client = new Client();
await client.subscribe("node-documents", { subject: "B/L Søren" });
const posted = await client.postFile(process.argv[3], { to: [process.argv[2]], subject: "B/L Søren" });
console.log("state:", (await client.wait(posted.id, (progress) => console.error(progress))).state);
for await (const record of client.follow("node-documents")) {
  if (record.id === posted.id && record.file) {
    await writeFile("received", await client.download(record));
    console.log(record.file.name, record.file.media_type);
    break;
  }
}
