"""Sends the file that is the second argument to the node's own member, whose name is the first, and saves it as "received"."""

import sys

from meridian_client import Client

client = Client()
client.subscribe("python-documents", subject="B/L Müller")
posted = client.post_file(sys.argv[2], to=[sys.argv[1]], subject="B/L Müller")
print("state:", client.wait(posted.id, lambda progress: print(progress, file=sys.stderr)).state)
for record in client.follow("python-documents"):
    if record.id == posted.id and record.file:
        with open("received", "wb") as output:
            client.download(record, output)
        print(record.file.name, record.file.media_type)
        break
