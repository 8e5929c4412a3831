"""Seals a record to the node's own member, whose name is the argument, and reads it from a subscription."""

import sys

from meridian_client import Client

client = Client()
client.subscribe("python-example", subject="TSTU0000001", query="gate-in")
posted = client.post(b"gate-in", to=[sys.argv[1]], subject="TSTU0000001")
print("state:", client.wait(posted.id).state)
for record in client.follow("python-example"):
    print(f"{record.author}: {record.subject} {record.body.decode()}")
    if record.id == posted.id:
        client.acknowledge("python-example", record.cursor)
        break
