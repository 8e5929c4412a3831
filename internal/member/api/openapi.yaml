openapi: 3.0.3
info:
  title: Meridian member API
  version: "1"
  description: >-
    The local interface of one member node. Hashes, IDs and keys are hexadecimal, payloads are standard base64,
    and heights start at 1. Every error is JSON. Any operation can fail with 400 (malformed request, or unknown or
    repeated parameter), 401 (token), 403 (permission, remote peer, foreign Host or cross-origin request), 500 (disk failure)
    or 503 (temporary; repeat after Retry-After seconds).
security:
  - token: []
paths:
  /v1/entries:
    post:
      operationId: submitEntry
      summary: Queue an entry that every member can read.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OrderingKey"
        - $ref: "#/components/parameters/FirstSubmissionTime"
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary, minLength: 1, maxLength: 1024}
      responses: &submissionResponses
        "202":
          description: The submission is durable in the outbox.
          content: {application/json: {schema: {$ref: "#/components/schemas/EntryStatus"}}}
        "409": {$ref: "#/components/responses/KeyConflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/OutboxFull"}
        default: {$ref: "#/components/responses/Error"}
  /v1/records:
    get:
      operationId: readTimeline
      summary: Read or search the received records and the saved submissions together, in ledger order.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Before"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Count"
        - $ref: "#/components/parameters/Direction"
        - $ref: "#/components/parameters/Counterparty"
        - $ref: "#/components/parameters/Subject"
        - $ref: "#/components/parameters/Query"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/Stale"
      responses: &recordResponses
        "200":
          description: The next records, oldest first, or newest first with `before`. Only an empty page marks the end.
          content:
            application/json:
              schema:
                type: object
                required: [records, cursor, scanned_height]
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/Record"}}
                  cursor: {type: string}
                  count: {$ref: "#/components/schemas/Unsigned"}
                  older_count: {type: integer, description: "The part of `count` that precedes the page's oldest record."}
                  omissions:
                    type: array
                    items: {$ref: "#/components/schemas/Omission"}
                    description: Absent if the pages of the filter together hold every match.
                  scanned_height: {$ref: "#/components/schemas/Unsigned"}
                  missed_height: {type: integer, description: "The `first_height` of the first omission of kind `unscanned_blocks`."}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: submitRecord
      summary: Seal a record to named members and queue its entries.
      parameters:
        - &to {name: to, in: query, required: true, explode: false, schema: {$ref: "#/components/schemas/Recipients"}}
        - &subjectHeader {name: Record-Subject, in: header, schema: &subject {type: string, maxLength: 256, description: "What the record is about, such as a container."}}
        - &handsToHeader {name: Record-Hands-To, in: header, schema: &handsTo {type: string, description: The recipient to which the author hands the subject over.}}
        - &acknowledgesHeader {name: Record-Acknowledges, in: header, schema: &acknowledges {type: string, description: The ID of a record that the author has sent or received.}}
        - &correctsHeader {name: Record-Corrects, in: header, schema: &corrects {type: string, description: The ID of a record of the same author that this one replaces or retracts.}}
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OrderingKey"
        - $ref: "#/components/parameters/FirstSubmissionTime"
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary, minLength: 1, maxLength: 65536}
      responses: *submissionResponses
  /v1/documents:
    post:
      operationId: submitDocument
      summary: Queue a file as one record. Its content uses the writes that other submissions leave.
      parameters: &fileParameters
        - *to
        - {name: name, in: query, required: true, schema: &fileName {type: string, maxLength: 255, description: "A file name, without slashes or control characters."}}
        - {name: media_type, in: query, description: "By default that of the name's extension. Parameters are dropped.", schema: {type: string}}
        - *subjectHeader
        - *handsToHeader
        - *acknowledgesHeader
        - *correctsHeader
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OrderingKey"
        - $ref: "#/components/parameters/FirstSubmissionTime"
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary, minLength: 1, maxLength: 16777216}
      responses: *submissionResponses
  /v1/documents/estimate:
    get:
      operationId: estimateDocument
      summary: Get the time that a new document would take, if it does not compress and the member goes on posting at its recent rate.
      parameters:
        - {name: size, in: query, required: true, description: Its size in bytes., schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: The estimate.
          content:
            application/json:
              schema:
                type: object
                required: [size, seconds]
                properties: {size: {$ref: "#/components/schemas/Unsigned"}, seconds: {$ref: "#/components/schemas/Unsigned"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/file-hashes:
    post:
      operationId: submitFileHash
      summary: Queue a record with the name, size and salted hash of a file. Sending the file by other means is observable.
      parameters: *fileParameters
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [size, sha256]
              properties: {size: {$ref: "#/components/schemas/Unsigned"}, sha256: {$ref: "#/components/schemas/Hash"}}
      responses: *submissionResponses
  /v1/shares:
    post:
      operationId: shareRecords
      summary: Send other members the records that GET /v1/disclosure proves. It needs the full token.
      description: Without an idempotency key, the same records are sent to the same recipients once.
      parameters:
        - *to
        - {name: dry_run, in: query, description: "Only count the records, and estimate the transfer.", schema: {type: boolean}}
        - {name: max_record_count, in: query, description: "The status is 409 if more records match, as they may after a dry run.", schema: {type: integer}}
        - {name: through, in: query, description: The cursor of the last record to share., schema: {type: string}}
        - $ref: "#/components/parameters/Direction"
        - $ref: "#/components/parameters/Counterparty"
        - $ref: "#/components/parameters/Subject"
        - $ref: "#/components/parameters/Query"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/Stale"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OrderingKey"
      responses:
        "200":
          description: The result of a dry run, without a status.
          content: &shareContent
            application/json:
              schema:
                type: object
                required: [record_count, size, seconds]
                properties:
                  record_count: {$ref: "#/components/schemas/Unsigned"}
                  size: {$ref: "#/components/schemas/Unsigned"}
                  seconds: {$ref: "#/components/schemas/Unsigned"}
                  omissions: {type: array, items: {$ref: "#/components/schemas/Omission"}}
                  status: {$ref: "#/components/schemas/EntryStatus"}
        "202": {description: The share is durable in the outbox., content: *shareContent}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/KeyConflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/OutboxFull"}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{id}/content:
    get:
      operationId: getContent
      summary: Get the file of a saved document. The status is 410 if the record `is_incomplete`.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Stale"
      responses:
        "200": {description: The content., content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/NotSaved"}
        default: {$ref: "#/components/responses/Error"}
  /v1/batch:
    post:
      operationId: submitBatch
      summary: Queue all items in order, or none. The body has at most 4 MiB.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [items]
              properties:
                items: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Submission"}}
      responses:
        "202": {$ref: "#/components/responses/Statuses"}
        "409": {$ref: "#/components/responses/KeyConflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/OutboxFull"}
        default: {$ref: "#/components/responses/Error"}
  /v1/batch/status:
    post:
      operationId: getBatchStatus
      summary: Get many statuses, optionally waiting while any is pending.
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Stale"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [ids]
              properties:
                ids: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200": {$ref: "#/components/responses/Statuses"}
        "413": {$ref: "#/components/responses/TooLarge"}
        default: {$ref: "#/components/responses/Error"}
  /v1/entries/{id}:
    get:
      operationId: getEntry
      summary: Get the status of an entry or record of this node, optionally waiting while it is pending.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: The status, also if the wait timed out.
          content: {application/json: {schema: {$ref: "#/components/schemas/EntryStatus"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelEntry
      summary: Cancel a submission.
      parameters:
        - $ref: "#/components/parameters/ID"
      responses:
        "200":
          description: The submission will never be saved.
          content: {application/json: {schema: {$ref: "#/components/schemas/EntryStatus"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/NotCancellable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/entries/{id}/receipt:
    get:
      operationId: getReceipt
      summary: Get a proof that an entry of any author, or a record of this member, is saved.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/TrustedHeight"
        - $ref: "#/components/parameters/Stale"
        - name: allow_linked_entries
          in: query
          description: The receipt of a record in a pack of version 1 lists all entries of that pack, which can identify their author. Unless this is true, it gets 409.
          schema: {type: boolean, default: false}
      responses: &receiptResponses
        "200":
          description: A receipt that `meridian verify` checks with the genesis file alone.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/NotSaved"}
        "410": {$ref: "#/components/responses/Pruned"}
        default: {$ref: "#/components/responses/Error"}
  /v1/entries/{id}/authorship:
    post:
      operationId: proveAuthorship
      summary: Get a receipt that discloses this member as the entry's author.
      description: For a packed record, it is the receipt of the entry that completed its pack, and has that entry's ID.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/TrustedHeight"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                statement: {type: string, maxLength: 1024, description: "Text to sign, such as a verifier's challenge."}
      responses: *receiptResponses
  /v1/records/{id}/receipts:
    get:
      operationId: listRecordReceipts
      summary: Get a receipt for every entry of a record that this member sent or received.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/TrustedHeight"
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: The receipts in record order.
          content:
            application/json:
              schema:
                type: object
                required: [receipts]
                properties:
                  receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/NotSaved"}
        "410": {$ref: "#/components/responses/Pruned"}
        default: {$ref: "#/components/responses/Error"}
  /v1/senders:
    get:
      operationId: listSenders
      summary: List the members that fill the inbox, largest first. It reads the whole inbox.
      parameters:
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: The sizes, in bytes, include incomplete records and documents.
          content:
            application/json:
              schema:
                type: object
                required: [senders]
                properties:
                  senders:
                    type: array
                    items: {type: object, required: [name, size, record_count], properties: {name: {type: string}, size: {type: integer}, record_count: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/blocked-senders:
    get:
      operationId: listBlockedSenders
      summary: List the members whose records the node discards.
      responses: &blockedSenderResponses
        "200":
          description: The senders that are blocked now.
          content:
            application/json:
              schema:
                type: object
                required: [senders]
                properties:
                  senders:
                    type: array
                    items: {type: object, required: [name, first_height], properties: {name: {type: string}, first_height: {$ref: "#/components/schemas/Unsigned"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/blocked-senders/{name}:
    put:
      operationId: blockSender
      summary: Discard the later records of a member. It needs the full token. Repeat it while the status is 503.
      parameters:
        - &senderName {name: name, in: path, required: true, schema: {type: string}}
        - {name: purge, in: query, description: Also delete its earlier records., schema: {type: boolean, default: false}}
      responses: *blockedSenderResponses
    delete:
      operationId: unblockSender
      summary: Keep the later records of a member again. It needs the full token.
      parameters: [*senderName]
      responses: *blockedSenderResponses
  /v1/custody:
    get:
      operationId: getCustody
      summary: Get the holder of a subject and its hand-overs, according to the records that this member has sent or received.
      parameters:
        - {name: subject, in: query, required: true, schema: *subject}
        - {name: at, in: query, description: "The latest `time` of the records to use.", schema: {$ref: "#/components/schemas/Time"}}
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: The custody.
          content:
            application/json:
              schema:
                type: object
                required: [subject, holder, is_disputed, handovers]
                properties:
                  subject: *subject
                  holder: {type: string, description: "The receiver of the last acknowledged hand-over, or else the author of the first. It may be empty."}
                  is_disputed: {type: boolean, description: A later hand-over is conflicting.}
                  omissions: {type: array, items: {$ref: "#/components/schemas/Omission"}}
                  handovers:
                    type: array
                    items:
                      type: object
                      required: [id, from, to, time, state]
                      properties:
                        id: {$ref: "#/components/schemas/Hash"}
                        from: {type: string}
                        to: {type: string}
                        time: {$ref: "#/components/schemas/Time"}
                        state: {type: string, enum: [corrected, conflicting, acknowledged, unacknowledged]}
                        acknowledged_by: {$ref: "#/components/schemas/Hash"}
                        corrected_by: {$ref: "#/components/schemas/Hash"}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{id}:
    get:
      operationId: getRecord
      summary: Get one submission or received record.
      description: The status is 410 if the outbox lists the submission, but its body was only in a lost archive.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Stale"
      responses:
        "200": {description: The record., content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/records/{id}/disclosure:
    get:
      operationId: discloseRecord
      summary: Get a proof of the author, time and body of a sealed record that this member sent or received.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/TrustedHeight"
        - $ref: "#/components/parameters/Stale"
      responses: &disclosureResponses
        "200":
          description: >-
            A disclosure that `meridian verify` checks with the genesis file alone. Whoever obtains it can read its
            records. A failure after the first bytes aborts the connection.
          headers:
            Meridian-Omissions: {description: "A JSON array of Omission, if the disclosure of a search may lack matches.", schema: {type: string}}
          content: {application/json: {schema: {type: object}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/NotSaved"}
        "410": {$ref: "#/components/responses/Pruned"}
        default: {$ref: "#/components/responses/Error"}
  /v1/disclosure:
    get:
      operationId: discloseRecords
      summary: Get one disclosure of all sealed records that GET /v1/records finds. At least one filter is required.
      parameters:
        - &through {name: through, in: query, description: The cursor in GET /v1/records of the last record to disclose., schema: {type: string}}
        - $ref: "#/components/parameters/Direction"
        - $ref: "#/components/parameters/Counterparty"
        - $ref: "#/components/parameters/Subject"
        - $ref: "#/components/parameters/Query"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/Stale"
        - $ref: "#/components/parameters/TrustedHeight"
      responses: *disclosureResponses
  /v1/disclosure/count:
    get:
      operationId: countDisclosableRecords
      summary: Count the records that GET /v1/disclosure would reveal. Public posts have no disclosure.
      parameters:
        - *through
        - $ref: "#/components/parameters/Direction"
        - $ref: "#/components/parameters/Counterparty"
        - $ref: "#/components/parameters/Subject"
        - $ref: "#/components/parameters/Query"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: The count.
          content: {application/json: {schema: {type: object, required: [record_count], properties: {record_count: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/inbox:
    get:
      operationId: readInbox
      summary: Read or search the records sealed to this member in the order of delivery, optionally waiting for one.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Before"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Count"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Follow"
        - {name: author, in: query, description: A member's name., schema: {type: string}}
        - $ref: "#/components/parameters/Subject"
        - $ref: "#/components/parameters/Query"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/Stale"
      responses: *recordResponses
  /v1/subscriptions:
    get:
      operationId: listSubscriptions
      summary: List the subscriptions by name.
      responses:
        "200":
          description: All subscriptions.
          content:
            application/json:
              schema: {type: object, required: [subscriptions], properties: {subscriptions: {type: array, items: {$ref: "#/components/schemas/Subscription"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscriptions/{name}:
    parameters: &subscriptionName
      - {name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}}
    put:
      operationId: subscribe
      summary: Create a subscription at the start of the inbox, or set the webhook of one with the same filter. A webhook needs the full token.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                query: {type: string, maxLength: 256}
                author: {type: string}
                subject: {type: string}
                since: {$ref: "#/components/schemas/Time"}
                until: {$ref: "#/components/schemas/Time"}
                webhook:
                  type: object
                  required: [url, secret]
                  properties:
                    url: {type: string, description: On loopback unless `allow_remote_webhooks` is set.}
                    secret: {type: string, description: "`whsec_` and 24 to 64 bytes in base64."}
      responses: &subscriptionResponses
        "200":
          description: The subscription.
          content: {application/json: {schema: {$ref: "#/components/schemas/Subscription"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getSubscription
      summary: Show a subscription.
      responses: *subscriptionResponses
    delete:
      operationId: unsubscribe
      summary: Delete a subscription. It needs the full token.
      responses: *subscriptionResponses
  /v1/subscriptions/{name}/records:
    parameters: *subscriptionName
    get:
      operationId: readSubscription
      summary: Read the oldest records that are not acknowledged, optionally waiting for one.
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Stale"
      responses: *recordResponses
  /v1/subscriptions/{name}/events:
    parameters: *subscriptionName
    get:
      operationId: streamSubscription
      summary: Stream the records that are not acknowledged. This acknowledges none.
      parameters:
        - {name: Last-Event-ID, in: header, description: A cursor after which to resume., schema: {type: string}}
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: One event for each record, with its cursor as the ID. An event `omissions` has the new array whenever that changes.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/subscriptions/{name}/ack:
    parameters: *subscriptionName
    post:
      operationId: acknowledge
      summary: Durably acknowledge every record up to a cursor. An earlier cursor changes nothing.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [cursor], properties: {cursor: {type: string}}}}}
      responses: *subscriptionResponses
  /v1/outbox:
    get:
      operationId: readOutbox
      summary: Read or search this member's submissions in submission order.
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Before"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Count"
        - {name: state, in: query, schema: {$ref: "#/components/schemas/State"}}
        - {name: to, in: query, description: The name of one recipient., schema: {type: string}}
        - $ref: "#/components/parameters/Query"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - $ref: "#/components/parameters/Stale"
      responses: *recordResponses
  /v1/omissions/lost_outbox:
    delete:
      operationId: dismissOutboxLoss
      summary: Stop reporting the omission `lost_outbox` for past losses. It needs the full token.
      responses:
        "200":
          description: The dismissal is durable.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/blocks:
    get:
      operationId: listBlocks
      summary: List consecutive blocks in ascending order; without `from`, the latest.
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Readable"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Follow"
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: A page, which is shorter than `limit` if its blocks are large.
          content:
            application/json:
              schema:
                type: object
                required: [blocks, next_height]
                properties:
                  blocks: {type: array, items: {$ref: "#/components/schemas/Block"}}
                  next_height: {$ref: "#/components/schemas/Unsigned"}
        "410": {$ref: "#/components/responses/Pruned"}
        default: {$ref: "#/components/responses/Error"}
  /v1/blocks/{height}:
    get:
      operationId: getBlock
      summary: Get one verified block.
      parameters:
        - {name: height, in: path, required: true, schema: {$ref: "#/components/schemas/Unsigned"}}
        - $ref: "#/components/parameters/Readable"
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: The block.
          content: {application/json: {schema: {$ref: "#/components/schemas/Block"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Pruned"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: streamEvents
      summary: Stream every block from a height on; without `from`, every new block.
      parameters:
        - $ref: "#/components/parameters/From"
        - name: Last-Event-ID
          in: header
          description: The last height received. It overrides `from`.
          schema: {$ref: "#/components/schemas/Unsigned"}
        - $ref: "#/components/parameters/Readable"
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: Server-sent events whose `id` is a height and whose `data` is a Block.
          content: {text/event-stream: {schema: {type: string}}}
        "410": {$ref: "#/components/responses/Pruned"}
        default: {$ref: "#/components/responses/Error"}
  /v1/checkpoint:
    get:
      operationId: getCheckpoint
      summary: Export the certified tip, from which a new node can start.
      parameters:
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: The content of a checkpoint file.
          content: {application/json: {schema: {$ref: "#/components/schemas/Checkpoint"}}}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get the tip of the verified ledger and the length of the outbox.
      parameters:
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/health:
    get:
      operationId: getHealth
      summary: Get connections, anonymity set, alarms and traffic.
      responses:
        "200":
          description: The health, also while alarms are active.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/members:
    get:
      operationId: listMembers
      summary: List the roster in order of admission.
      parameters:
        - $ref: "#/components/parameters/Stale"
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema:
                type: object
                required: [members]
                properties:
                  members:
                    type: array
                    items:
                      type: object
                      required: [name, is_revoked, is_pending]
                      properties: {name: {type: string}, is_revoked: {type: boolean}, is_pending: {type: boolean}}
        default: {$ref: "#/components/responses/Error"}
  /v1/openapi.yaml:
    get:
      operationId: getOpenAPIDocument
      summary: Get this document.
      responses:
        "200": {description: The document., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics. The metrics token gets only those that do not depend on the member's activity.
      responses:
        "200": {description: The metrics., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: getLiveness
      summary: Probe whether the process serves requests.
      security: []
      responses: &probeResponses
        "200": {description: The probe succeeded., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Probe whether the node has the ledger's latest block and, on one of several machines, can acknowledge a request; 503 if not.
      security: []
      responses: *probeResponses
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The content of one of the node's token files.}
  parameters:
    ID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
    From: {name: from, in: query, description: The first height., schema: {$ref: "#/components/schemas/Unsigned"}}
    TrustedHeight:
      name: trusted_height
      in: query
      description: Omits the configuration changes up to this height. The proof then needs a trusted checkpoint of at least that height.
      schema: {$ref: "#/components/schemas/Unsigned"}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 100}}
    Wait: {name: wait, in: query, description: "How long to block, at most 10m.", schema: {type: string, example: 30s}}
    After: {name: after, in: query, description: The cursor of a page or record., schema: {type: string}}
    Before: {name: before, in: query, description: "In place of `after`: a cursor, or `end`, from which to read backwards.", schema: {type: string}}
    Count: {name: count, in: query, description: Also count the matches on all pages., schema: {type: boolean}}
    Query: {name: query, in: query, description: "The record's ID, or text that occurs in its body, in any of the spellings that docs/archives.md lists.", schema: {type: string, maxLength: 256}}
    Since: {name: since, in: query, description: "The earliest `time`, inclusive.", schema: {$ref: "#/components/schemas/Time"}}
    Until: {name: until, in: query, description: "The latest `time`, inclusive.", schema: {$ref: "#/components/schemas/Time"}}
    Direction: {name: direction, in: query, schema: &direction {type: string, enum: [sent, received]}}
    Subject:
      name: subject
      in: query
      description: The subject, in any case. Like `query`, it also selects the records that acknowledge or correct a selected one.
      schema: {type: string, minLength: 1, maxLength: 256}
    Counterparty: {name: counterparty, in: query, description: "The author of a received record, or a recipient of a sent one.", schema: {type: string}}
    Follow:
      name: follow
      in: query
      description: Return an ascending page as soon as it has an element, without the proof that no later one is saved.
      schema: {type: boolean}
    Stale:
      name: stale
      in: query
      description: Answer from the node's own copy even if that is behind the ledger, in place of 503.
      schema: {type: boolean}
    Readable:
      name: readable
      in: query
      description: Omit the entries of 1,024 random-looking bytes, which are decoys or belong to sealed records.
      schema: {type: boolean}
    FirstSubmissionTime:
      name: First-Submission-Time
      in: header
      description: >-
        No later than the first request with this idempotency key. A node that has lost its outbox and lacks the blocks
        since then answers 409, where it could otherwise save a duplicate.
      schema: {$ref: "#/components/schemas/Time"}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: The same key and content are saved once. A node that has lost its outbox can answer a repetition with another ID.
      schema: {$ref: "#/components/schemas/Key"}
    OrderingKey:
      name: Ordering-Key
      in: header
      description: >-
        Submissions with equal keys are saved in order. Public entries without one share the empty key.
        Sealed records without one reach each recipient in order, unless the node sets `order_records_without_key = false`.
      schema: {$ref: "#/components/schemas/Key"}
  responses:
    Error:
      description: The request failed.
      content: &errorContent
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string, minLength: 1}}}
    NotFound: {description: The node does not know the ID or height., content: *errorContent}
    KeyConflict: {description: "The idempotency key was used with other content, or the node cannot know whether the request is saved.", content: *errorContent}
    NotCancellable: {description: "The submission is saved, or may be. If its reason is now `cancelling`, it is cancelled unless an earlier attempt has saved one of its entries.", content: *errorContent}
    NotSaved: {description: "The submission is not saved, is public and has no disclosure, or needs `allow_linked_entries`.", content: *errorContent}
    Pruned: {description: The block is below the first height that the node retains., content: *errorContent}
    TooLarge: {description: The request exceeds a limit., content: *errorContent}
    OutboxFull: {description: The outbox is full; nothing was queued., content: *errorContent}
    Statuses:
      description: One status for each element of the request, in order.
      content:
        application/json:
          schema:
            type: object
            required: [statuses]
            properties:
              statuses: {type: array, items: {$ref: "#/components/schemas/EntryStatus"}}
  schemas:
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Hashes: {type: array, items: {$ref: "#/components/schemas/Hash"}}
    Bytes: {type: string, format: byte}
    Unsigned: {type: integer, format: int64, minimum: 0}
    Key: {type: string, maxLength: 256, description: At most 256 bytes of UTF-8 without control characters or surrounding spaces.}
    Recipients: {type: array, minItems: 1, maxItems: 8, items: {type: string}, description: Member names.}
    Time: {type: string, format: date-time}
    State:
      type: string
      description: >-
        `queued` and `submitted` are pending. `cancelled` and `failed` are never saved. `unverifiable` is not sent
        again, because blocks that the node lacks may hold it. Only a batch status can be `unknown`.
      enum: [queued, submitted, saved, cancelled, failed, unverifiable, unknown]
    Submission:
      type: object
      description: With `to`, a sealed record of up to 65,536 bytes. With `public`, an unencrypted entry of up to 1,024.
      additionalProperties: false
      required: [payload]
      oneOf: [{required: [to]}, {required: [public], properties: {public: {enum: [true]}}}]
      properties:
        payload: {$ref: "#/components/schemas/Bytes"}
        to: {$ref: "#/components/schemas/Recipients"}
        public: {type: boolean}
        idempotency_key: {$ref: "#/components/schemas/Key"}
        first_submission_time: {$ref: "#/components/schemas/Time"}
        ordering_key: {$ref: "#/components/schemas/Key"}
        subject: *subject
        hands_to: *handsTo
        acknowledges: *acknowledges
        corrects: *corrects
    EntryStatus:
      type: object
      description: Height, round, index and time are those of the entry that completed the submission, once it is saved.
      required: [id, state, attempts, collisions, height, round, index]
      properties:
        id: {$ref: "#/components/schemas/Hash"}
        state: {$ref: "#/components/schemas/State"}
        record_id: &recordID
          type: string
          description: The ID in the recipients' inboxes, if it differs, as for a record that an earlier release queued.
        reason: &reason {type: string, description: A code for why the submission waits or has failed.}
        detail: &detail {type: string, description: The reason as a sentence.}
        progress: &progress
          type: object
          description: The transfer of a pending document, in bytes.
          required: [saved_size, size, remaining_seconds]
          properties: {saved_size: {type: integer}, size: {type: integer}, remaining_seconds: {type: integer}}
        entry_ids: {$ref: "#/components/schemas/Hashes"}
        attempts: {$ref: "#/components/schemas/Unsigned"}
        collisions: {$ref: "#/components/schemas/Unsigned"}
        height: {$ref: "#/components/schemas/Unsigned"}
        round: {$ref: "#/components/schemas/Unsigned"}
        index: {$ref: "#/components/schemas/Unsigned"}
        time: {$ref: "#/components/schemas/Time"}
    Record:
      type: object
      description: >-
        A received record, or a submission of this member. Height, round and time are those of the block that completed
        it. Until a submission is saved, the first two are 0 and time is its submission time.
      required: [id, direction, state, author, body, entry_ids, height, round, is_author_key_retired]
      properties:
        id: {$ref: "#/components/schemas/Hash"}
        direction: *direction
        state: {$ref: "#/components/schemas/State"}
        author: {type: string}
        body: {$ref: "#/components/schemas/Bytes"}
        entry_ids: {$ref: "#/components/schemas/Hashes"}
        height: {$ref: "#/components/schemas/Unsigned"}
        round: {$ref: "#/components/schemas/Unsigned"}
        time: {$ref: "#/components/schemas/Time"}
        is_author_key_retired:
          type: boolean
          description: The signing key was rotated out or revoked before the block that completed the record.
        subject: *subject
        hands_to: *handsTo
        acknowledges: *acknowledges
        corrects: *corrects
        kind: {type: string, enum: [document, file_hash, share], description: "Absent unless the body is the JSON of `file`."}
        file:
          type: object
          required: [name, media_type, size]
          properties:
            name: *fileName
            media_type: {type: string}
            size: {$ref: "#/components/schemas/Unsigned"}
            sha256: {$ref: "#/components/schemas/Hash"}
            salt: {$ref: "#/components/schemas/Hash"}
            salted_sha256: {type: string, description: "Of a `file_hash`: the SHA-256 of `salt` followed by the file's SHA-256."}
        is_incomplete: {type: boolean, description: "The node lacks the document's content, or a share has a record that is not proved."}
        shared_by: {type: string, description: "The member that has sent the record to this one, if that is not its author."}
        progress: *progress
        invalid_correction: {type: string, description: "Replaces `corrects` if that names a record of another author."}
        acknowledged_by: &links
          type: array
          description: The latest 100 saved records of each direction with such a link to this one.
          items: {type: object, required: [id, author], properties: {id: {$ref: "#/components/schemas/Hash"}, author: {type: string}}}
        corrected_by: *links
        follows_gap: {type: boolean, description: The author's previous record to this member had not arrived when the node stopped waiting for it.}
        cursor: {type: string, description: Resumes the list that returned this record.}
        matches:
          type: array
          maxItems: 20
          description: The first occurrences of `query`, as byte offsets in the body. `end` is exclusive.
          items: {type: object, required: [start, end], properties: {start: {type: integer}, end: {type: integer}}}
        to:
          type: array
          items: {type: string}
          description: The recipients of a submission. Empty if it is public, or if the outbox did not store them.
        public: {type: boolean}
        submission_time: {$ref: "#/components/schemas/Time"}
        record_id: *recordID
        reason: *reason
        detail: *detail
    Subscription:
      type: object
      required: [name, cursor]
      properties:
        name: {type: string}
        query: {type: string}
        subject: {type: string}
        author: {type: string}
        since: {$ref: "#/components/schemas/Time"}
        until: {$ref: "#/components/schemas/Time"}
        webhook: {type: object, required: [url], properties: {url: {type: string}}}
        cursor: {type: string, description: That of the last acknowledged record.}
        webhook_error: {type: string, description: Why the latest delivery failed.}
    Omission:
      type: object
      description: Records that may match the filter, and that the answer lacks.
      required: [kind, detail]
      properties:
        kind:
          type: string
          description: >-
            unscanned_blocks, missing_key, lost_outbox, unknown_recipients, missing_bodies, unprovable_records, held_records,
            excluded_corrections, blocked_sender or behind.
            Later versions may add kinds.
        detail: {type: string, description: A sentence for the user.}
        count: {type: integer, description: An upper bound of their number.}
        first_height: {$ref: "#/components/schemas/Unsigned"}
        last_height: {$ref: "#/components/schemas/Unsigned"}
    Block:
      type: object
      required: [height, round, time, hash, previous_hash, participant_count, table, entry_count, entries, certificate]
      properties:
        height: {$ref: "#/components/schemas/Unsigned"}
        round: {$ref: "#/components/schemas/Unsigned"}
        time: {$ref: "#/components/schemas/Time"}
        hash: {$ref: "#/components/schemas/Hash"}
        previous_hash: {$ref: "#/components/schemas/Hash"}
        participant_count: {$ref: "#/components/schemas/Unsigned"}
        table: {type: string, enum: [decoded, overflowed, damaged, short, absent, muted]}
        entry_count: {$ref: "#/components/schemas/Unsigned"}
        entries:
          type: array
          items:
            type: object
            required: [id, index, public_key, payload]
            properties:
              id: {$ref: "#/components/schemas/Hash"}
              index: {$ref: "#/components/schemas/Unsigned"}
              public_key: {$ref: "#/components/schemas/Hash"}
              payload: {$ref: "#/components/schemas/Bytes"}
        certificate:
          type: array
          items:
            type: object
            required: [group, replica, signature]
            properties:
              group: {type: integer, minimum: 0, maximum: 2}
              replica: {type: integer, minimum: 0, maximum: 4}
              signature: {type: string, pattern: "^[0-9a-f]{128}$"}
    Receipt:
      type: object
      description: Store it unchanged; verification covers every field.
      required: [version, ledger_id, id, public_key, payload, index, proof, checkpoint]
      properties:
        version: {type: integer}
        ledger_id: {$ref: "#/components/schemas/Hash"}
        id: {$ref: "#/components/schemas/Hash"}
        public_key: {$ref: "#/components/schemas/Hash"}
        payload: {$ref: "#/components/schemas/Bytes"}
        index: {$ref: "#/components/schemas/Unsigned"}
        proof: {$ref: "#/components/schemas/Hashes"}
        checkpoint: {$ref: "#/components/schemas/Checkpoint"}
        record: {type: object, description: One or two entries of a long or packed record.}
        authorship:
          type: object
          additionalProperties: true
          required: [member, statement]
          properties: {member: {type: string}, statement: {type: string}}
    Checkpoint:
      type: object
      description: A certified header and the configuration changes that lead to it from the genesis.
      additionalProperties: true
    Status:
      type: object
      required: [height, round, hash, is_caught_up, queued_count, first_height, ledger_id, version]
      properties:
        height: {$ref: "#/components/schemas/Unsigned"}
        round: {$ref: "#/components/schemas/Unsigned"}
        time: {$ref: "#/components/schemas/Time"}
        hash: {$ref: "#/components/schemas/Hash"}
        is_caught_up: &isCaughtUp {type: boolean, description: False if the ledger may have blocks above the height.}
        queued_count: {type: integer, description: "It is -1 for the metrics token, and with `stale` while the outbox is not open."}
        first_height: {$ref: "#/components/schemas/Unsigned"}
        ledger_id: {$ref: "#/components/schemas/Hash"}
        version: {type: string}
    Health:
      type: object
      required: [name, membership, round, height, is_caught_up, version, participant_count, roster_size, groups, alarms,
        clock_offset_seconds, is_writable, traffic, sent_round_count, upload_bytes, download_bytes]
      properties:
        name: {type: string}
        membership: {type: string, enum: [active, pending, revoked, key_replaced, unknown]}
        role: {type: string, enum: [leader, follower, none], description: Only on a member with several machines.}
        permissions: {type: array, items: {type: string, enum: [metrics, post, read]}, description: Those of the request's token.}
        behind_cause: {type: string}
        round: {$ref: "#/components/schemas/Unsigned"}
        height: {$ref: "#/components/schemas/Unsigned"}
        is_caught_up: *isCaughtUp
        version: {type: string}
        participant_count: {$ref: "#/components/schemas/Unsigned"}
        roster_size: {$ref: "#/components/schemas/Unsigned"}
        clock_offset_seconds: {type: number}
        send_lead_seconds: {type: number}
        is_writable: {type: boolean}
        sent_round_count: {$ref: "#/components/schemas/Unsigned"}
        upload_bytes: {$ref: "#/components/schemas/Unsigned"}
        download_bytes: {$ref: "#/components/schemas/Unsigned"}
        groups:
          type: array
          items:
            type: object
            required: [name, worker, is_connected, has_standby, miss_count, is_pausing_rounds]
            properties:
              name: {type: string}
              worker: {type: string}
              is_connected: {type: boolean}
              has_standby: {type: boolean}
              miss_count: {$ref: "#/components/schemas/Unsigned"}
              is_pausing_rounds: {type: boolean, description: Rounds are paused because this group has no quorum.}
              connection_error: {type: string}
        alarms:
          type: array
          items:
            type: object
            required: [kind, message]
            properties: {kind: {type: string}, message: {type: string}}
        traffic:
          type: array
          items:
            type: object
            required: [round, upload_bytes, download_bytes, is_accepted, saved_entry_count]
            properties:
              round: {$ref: "#/components/schemas/Unsigned"}
              upload_bytes: {$ref: "#/components/schemas/Unsigned"}
              download_bytes: {$ref: "#/components/schemas/Unsigned"}
              is_accepted: {type: boolean}
              abandoned_part_count: {$ref: "#/components/schemas/Unsigned"}
              stripe_request_count: {$ref: "#/components/schemas/Unsigned"}
              saved_entry_count: {$ref: "#/components/schemas/Unsigned"}
