openapi: 3.1.0
info:
  title: DeltaFlow
  version: "1"
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: |
    Standing SQL queries over live streams. Any gateway answers any request. Times are commit times: milliseconds since
    the Unix epoch. A path that takes options refuses any other. After 429, 503 or no answer, resend to any gateway.
servers:
  - url: /
security:
  - token: []
  - {}
tags:
  - { name: data, description: "Statements, batches, views and subscriptions." }
  - { name: inspect, description: The endpoints that the console uses. Their fields may still change. }
  - { name: backup, description: The endpoints that `deltaflow backup` calls. }
  - { name: server, description: "Health checks, metrics, the console and this description." }

paths:
  /v1/sql:
    post:
      tags: [data]
      operationId: runSql
      summary: Runs a script, and answers for its last statement
      description: A script has no producer or sequence, so one that writes is not safe to resend.
      parameters:
        - $ref: "#/components/parameters/bigint"
        - name: once
          in: query
          description: A name, a hyphen and a number. A second request with the same value gets 409, and changes nothing.
          schema: { type: string }
        - name: settings
          in: query
          description: A JSON object of the settings with which the script starts. The answer or the error then has those that it leaves.
          schema: { type: string }
        - name: application
          in: query
          description: The name under which `SHOW SESSIONS` lists the request.
          schema: { type: string }
      requestBody:
        required: true
        description: Up to 16 MiB of statements.
        content:
          text/plain:
            schema: { type: string }
            example: SELECT 1
      responses:
        "200": { $ref: "#/components/responses/Answer" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        "413": { $ref: "#/components/responses/TooLarge" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/tables/{name}/rows:
    get:
      tags: [data]
      operationId: readTable
      summary: Reads a table, in the order of its key
      description: A role that may not send SQL may make only the reads that an index serves.
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/bigint"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/max_staleness"
        - $ref: "#/components/parameters/not_before"
      responses:
        "200": { $ref: "#/components/responses/Answer" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        default: { $ref: "#/components/responses/Trouble" }
    post:
      tags: [data]
      operationId: sendBatch
      summary: Applies one batch, all at one stamp
      description: With a producer and a sequence it is applied at most once, however often the same bytes are sent.
      parameters:
        - $ref: "#/components/parameters/name"
        - name: op
          in: query
          description: To delete, rows hold the key, or for a table without one, the whole row. A mark has no body, and only uses up its sequence. An import stages each of its parts, and then commits them.
          schema: { enum: [upsert, delete, mark, stage, commit], default: upsert }
        - name: within
          in: query
          description: For how many seconds a staged part may wait for its commit. Rows that would be too late by then are refused.
          schema: { type: integer, minimum: 1, maximum: 86400 }
        - name: on_error
          in: query
          description: Whether a malformed row fails the batch, or is refused alone.
          schema: { enum: [fail, skip], default: fail }
        - name: extra_columns
          in: query
          description: Whether a column that the table lacks is an error.
          schema: { enum: [fail, ignore], default: fail }
        - name: "null"
          in: query
          description: In CSV, the text that stands for a null when it is not quoted, as an empty field does.
          schema: { type: string }
        - name: time_zone
          in: query
          description: The zone of the times in a timestamptz column that have no offset, such as Europe/Berlin. By default it is UTC.
          schema: { type: string }
        - name: date_order
          in: query
          description: The order in a date such as 03.01.2027. Without it, a date that has several meanings is malformed.
          schema: { enum: [dmy, mdy, ymd] }
        - name: delimiter
          in: query
          description: The character between the fields of CSV, or `tab`. By default it is the comma, semicolon, tab or bar that the header has.
          schema: { type: string }
        - name: decimal
          in: query
          description: The mark before the fraction of a number in CSV.
          schema: { enum: [".", ","] }
        - name: epoch_unit
          in: query
          description: What a number in a timestamp column counts since 1970. Without it, such a number is refused.
          schema: { enum: [seconds, milliseconds, microseconds, nanoseconds] }
        - name: defaults
          in: query
          description: A JSON object of strings and nulls, which are the values of columns that a row leaves out.
          schema: { type: string }
        - name: load
          in: query
          description: For `deltaflow load`. The origin that the table must have, a colon, and a note of how far the file has got.
          schema: { type: string }
        - name: follows
          in: query
          description: For `deltaflow load`. A hash of the note of the producer's previous batch, which this gateway must first see applied whole.
          schema: { type: string }
        - { name: Deltaflow-Producer, in: header, schema: { type: string, maxLength: 256 } }
        - { name: Deltaflow-Sequence, in: header, schema: { type: integer, format: int64 } }
      requestBody:
        required: true
        description: Up to 100,000 rows, or a million in a part of an import, and 64 MiB. Columns are matched by name, and one that is left out is null.
        content:
          application/json:
            schema: { type: [array, object], description: "One object, or an array of them." }
          application/x-ndjson:
            schema: { type: string, description: Each line is a JSON object. }
          text/csv:
            schema: { type: string, description: The first line is a header. }
          application/vnd.apache.arrow.stream: {}
          application/json:
            schema:
              type: object
              description: The body of a commit.
              required: [parts]
              properties:
                parts: { type: array, items: { type: string } }
      responses:
        "200":
          description: The batch is durable, or the part is staged.
          content:
            application/json:
              schema: { oneOf: [{ $ref: "#/components/schemas/Acknowledgement" }, { $ref: "#/components/schemas/StagedPart" }] }
        "207":
          description: The same, except for the rows that were refused.
          content:
            application/json:
              schema: { oneOf: [{ $ref: "#/components/schemas/Acknowledgement" }, { $ref: "#/components/schemas/StagedPart" }] }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409":
          $ref: "#/components/responses/Conflict"
          description: The pair was used for other content, or was applied too long ago to recall the stamp.
        "413": { $ref: "#/components/responses/TooLarge" }
        "422":
          $ref: "#/components/responses/BadRequest"
          description: Nothing was applied. Every row was refused, or one is malformed, and `error.rows` lists them.
        default: { $ref: "#/components/responses/Trouble" }

  /v1/views/{name}:
    get:
      tags: [data]
      operationId: readView
      summary: Reads a materialized view, in its own order
      description: Without `max_staleness`, the answer's time is no earlier than anything that was acknowledged or declared before the request.
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/bigint"
        - $ref: "#/components/parameters/where"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/max_staleness"
        - $ref: "#/components/parameters/not_before"
        - name: as_of
          in: query
          description: Reads at this time instead, which must be in about the last minute.
          schema: { $ref: "#/components/schemas/Time" }
      responses:
        "200": { $ref: "#/components/responses/Answer" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409":
          $ref: "#/components/responses/Conflict"
          description: A row breaks the view, or it is suspended.
        "410": { $ref: "#/components/responses/Gone" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/subscribe:
    get:
      tags: [data]
      operationId: subscribe
      summary: Subscribes to the changes of views, or of a query
      description: It opens with each view's whole content. On a disconnect, drop what came after the last `complete`, and resume.
      parameters:
        - name: views
          in: query
          description: Names, separated by commas, or `*`. Give exactly one of `views`, `query` and `token`.
          schema: { type: string }
        - name: query
          in: query
          description: A query, which may have the parameters `$1`, `$2` and so on.
          schema: { type: string }
        - name: parameters
          in: query
          description: The values of the query's parameters, as a JSON array.
          schema: { type: string }
        - name: token
          in: query
          description: A signed token, which gives the query and its parameters, and takes the place of the bearer token.
          schema: { type: string }
        - name: after
          in: query
          description: Sends just the changes later than this time or position, which any gateway may have declared complete.
          schema: { type: [integer, string] }
        - name: positions
          in: query
          description: Gives each complete time a position, which only the same answer accepts as `after`.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/bigint"
        - name: Last-Event-ID
          in: header
          description: Takes the place of `after`.
          schema: { type: [integer, string] }
      responses:
        "200":
          description: The schema is that of each line, or of each event's `data`.
          content:
            application/x-ndjson:
              schema: { $ref: "#/components/schemas/Line" }
            text/event-stream:
              schema: { $ref: "#/components/schemas/Line" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Gone" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/signed-tokens:
    post:
      tags: [data]
      operationId: signToken
      summary: Makes a token with which a web page can subscribe to one query, with fixed parameter values
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [query]
              properties:
                query: { type: string }
                parameters: { type: array, items: {} }
                expires_in_seconds: { type: integer, minimum: 1, maximum: 3600, default: 300 }
      responses:
        "200":
          description: The token, and when it expires.
          content:
            application/json:
              schema:
                type: object
                required: [token, expires_at]
                properties:
                  token: { type: string }
                  expires_at: { $ref: "#/components/schemas/Time" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/head:
    get:
      tags: [inspect]
      operationId: getHead
      summary: The log's time, and where the gateways are
      responses:
        "200":
          description: The head of the log, as of a moment after the request.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Head" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/catalog:
    get:
      tags: [inspect]
      operationId: getCatalog
      summary: Each table and view
      responses:
        "200":
          description: The tables and views that the role may see.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Catalog" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/plans:
    get:
      tags: [inspect]
      operationId: getPlans
      summary: Every operator, and those that each materialized view reads
      responses:
        "200":
          description: The answer changes only with the catalog's version.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Plans" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/status:
    get:
      tags: [inspect]
      operationId: getStatus
      summary: Each view's progress, each operator's cost, and each shard's workers
      responses:
        "200":
          description: This call asks every worker, so do not poll it often.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/nodes:
    get:
      tags: [inspect]
      operationId: getNodes
      summary: Whether each node answers and has caught up, and what it uses of its machine
      responses:
        "200":
          description: A single server lists only itself.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Nodes" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/history:
    get:
      tags: [inspect]
      operationId: getHistory
      summary: The last hour of freshness, input and memory
      responses:
        "200":
          description: It is merged from all gateways that answer, and has no points for times when none was running.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/History" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/tables/{name}/loads:
    get:
      tags: [inspect]
      operationId: getLoads
      summary: What `deltaflow load` has loaded into a table
      description: It needs the right to insert. It is for that command alone, and may change with any release.
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "200":
          description: The table's columns, and the sequences and the last note of each file.
          content:
            application/json: {}
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/tables:
    get:
      tags: [inspect]
      operationId: getTables
      summary: Each table's size, rate of change and settings
      responses:
        "200":
          description: The figures are estimates, and are null if no worker answers.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Tables" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/input:
    get:
      tags: [inspect]
      operationId: getInput
      summary: What this gateway has lately been sent, and has refused
      responses:
        "200":
          description: The counts run from when the gateway started.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Input" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/backup:
    get:
      tags: [backup]
      operationId: getInventory
      summary: Lists the blobs that hold everything as of one time
      description: That time is no earlier than anything acknowledged before the request, so this waits some ten seconds.
      parameters:
        - { name: through, in: query, description: The earliest time that will do instead., schema: { $ref: "#/components/schemas/Time" } }
      responses:
        "200":
          description: Fetch them in this order, the manifest first.
          content:
            application/json:
              schema:
                type: object
                required: [time, tick, manifest, blobs]
                properties:
                  time: { $ref: "#/components/schemas/Time" }
                  tick: { type: integer, format: int64 }
                  manifest: { type: string }
                  blobs: { type: array, items: { type: string } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Trouble" }

  /v1/backup/blob:
    get:
      tags: [backup]
      operationId: getBlob
      summary: Returns one blob of a backup, and keeps the rest for another half a minute
      parameters:
        - { name: name, in: query, required: true, schema: { type: string } }
        - { name: tick, in: query, required: true, description: The tick that the list of blobs gave., schema: { type: integer, format: int64 } }
      responses:
        "200": { description: The blob's bytes. Its name ends with their checksum., content: { application/octet-stream: {} } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "410": { $ref: "#/components/responses/Gone", description: The blob is no longer kept. Ask for a new list. }
        default: { $ref: "#/components/responses/Trouble" }

  /metrics:
    get:
      tags: [server]
      operationId: getMetrics
      summary: Metrics for Prometheus
      responses:
        "200": { description: Each metric has a line of help., content: { text/plain: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }

  /healthz:
    get:
      tags: [server]
      operationId: isAlive
      summary: Whether the process lives
      security: []
      responses:
        "200": { description: The process is alive., content: { text/plain: {} } }

  /readyz:
    get:
      tags: [server]
      operationId: isReady
      summary: Whether the gateway can take input and answer now
      security: []
      parameters:
        - name: fail_open
          in: query
          description: Also succeed while the gateway can answer reads and no other gateway is ready. Load balancers should set it.
          schema: { type: boolean, default: false }
      responses:
        "200": { description: The gateway is ready., content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Trouble" }

  /openapi.yaml:
    get:
      tags: [server]
      operationId: getDescription
      summary: This description
      responses:
        "200": { description: The description that the gateway was built with., content: { application/yaml: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }

  /:
    get:
      tags: [server]
      operationId: getConsole
      summary: The console
      security: []
      responses:
        "200": { description: "A page, which loads `/console.js` and `/console.css`.", content: { text/html: {} } }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: Needed if the server has a token. }

  parameters:
    name: { name: name, in: path, required: true, schema: { type: string } }
    bigint:
      name: bigint
      in: query
      description: JavaScript rounds numbers beyond 2^53, so a browser asks for strings.
      schema: { enum: [number, string], default: number }
    where:
      name: where
      in: query
      description: >-
        Filters, each written `where.COLUMN=OPERATOR.VALUE`, as in `where.parcel_id=eq.7`. The operators are `eq`, `ne`,
        `lt`, `lte`, `gt`, `gte`, `in` (with commas between the values) and `is` (with `null` or `not_null`).
      style: form
      explode: true
      schema: { type: object, additionalProperties: { type: string } }
    order:
      name: order
      in: query
      description: Columns, separated by commas, each of which may end in `.desc`.
      schema: { type: string }
    limit:
      name: limit
      in: query
      description: The most rows to give. The answer then has `next`.
      schema: { type: integer, minimum: 1, maximum: 10000 }
    cursor:
      name: cursor
      in: query
      description: The `next` of the page before, which any gateway may have given. Each page has a time of its own.
      schema: { type: string }
    max_staleness:
      name: max_staleness
      in: query
      description: Reads at the latest complete time, if that is no staler than this, such as `500ms`. It is a minute at most.
      schema: { type: string }
    not_before:
      name: not_before
      in: query
      description: The answer's time is no earlier than this stamp, or time of an earlier answer.
      schema: { $ref: "#/components/schemas/Time" }

  responses:
    Answer:
      description: Rows as of one complete time. A statement that gives none has no columns, and `time` is when it took effect.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Answer" }
    BadRequest:
      description: Fix the request. Resending won't help.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }
    Unauthorized:
      description: The token is missing, wrong or revoked.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }
    Forbidden:
      description: The token's role may not do this.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }
    NotFound:
      description: There is no such table or view.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }
    Conflict:
      description: Nothing was applied, since another transaction conflicted, or a view is suspended.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }
    Gone:
      description: The time is too long ago. Start again from the view's present content.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }
    TooLarge:
      description: Nothing was applied. Send less at once.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }
    Trouble:
      description: After 429 or 503, resend when `Retry-After` says; it may or may not have been applied. After 500, call an operator.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }

  schemas:
    Time: { type: integer, format: int64, minimum: 0, description: Milliseconds since the Unix epoch. }
    Row:
      type: array
      description: In column order. A timestamp is RFC 3339 in UTC, a date or a numeric is a string, and jsonb is the value itself.
      items: {}
    Column:
      type: object
      required: [name, type]
      properties:
        name: { type: string }
        type: { type: string, examples: [integer, "numeric(9,2)"] }
    Answer:
      type: object
      required: [time, columns, rows]
      properties:
        time: { $ref: "#/components/schemas/Time" }
        columns: { type: array, items: { $ref: "#/components/schemas/Column" } }
        notices:
          description: Warnings about the cost of the views that the script created, about a failing source, about rows that a view skips, or about rows that a purge kept. It is absent if there are none.
          type: array
          items:
            type: object
            required: [message, hint]
            properties: { message: { type: string }, hint: { type: string } }
        committed: { $ref: "#/components/schemas/Committed" }
        settings: { $ref: "#/components/schemas/Settings" }
        stale: { type: boolean, description: Present while a source of these rows is failing. }
        skipped: { type: integer, description: "In a read of a view, how many rows it is computed without because they cause errors, if any." }
        next:
          description: For a read with a `limit`, the `cursor` of the next page, or null if this is the last.
          type: [string, "null"]
        rows: { type: array, items: { $ref: "#/components/schemas/Row" } }
    Committed:
      description: What a script has committed. It is absent if that is nothing.
      type: object
      required: [definitions, tables]
      properties:
        definitions: { type: integer, description: The number of statements that changed the catalog. }
        tables:
          type: object
          description: The rows that were written and deleted, by the name of their table.
          additionalProperties:
            type: object
            required: [written, deleted]
            properties: { written: { type: integer }, deleted: { type: integer } }
        tokens:
          type: object
          description: The secret of each token that was created, by its name. It is absent if there is none.
          additionalProperties: { type: string }
    Settings:
      description: The settings that a script leaves changed, if its request had the option `settings`.
      type: object
      additionalProperties: { type: string }

    Acknowledgement:
      type: object
      required: [time, order, accepted, refused, duplicate]
      properties:
        time: { $ref: "#/components/schemas/Time", description: The batch's stamp. }
        order: { type: integer, description: Batches with one stamp apply by rising order. }
        accepted: { type: integer }
        expired: { type: integer, description: "How many of the accepted rows were already older than the table's retention, if any were." }
        refused: { type: array, items: { $ref: "#/components/schemas/Refusal" } }
        duplicate: { type: boolean, description: Whether the batch had been applied already. }
        error: { $ref: "#/components/schemas/Error", description: Sums up the refusals. }
    StagedPart:
      type: object
      required: [part, commit_by, accepted, refused_rows, refused]
      properties:
        part: { type: string, description: What the commit names the part by. }
        commit_by: { $ref: "#/components/schemas/Time", description: The latest time at which it can be committed. }
        accepted: { type: integer }
        refused_rows: { type: integer }
        refused: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Refusal" } }
    Refusal:
      type: object
      required: [row, code, message]
      properties:
        row: { type: integer, description: The row's index from 0. }
        code: { type: string, examples: [too_late, too_early, bad_row] }
        message: { type: string }
    Error:
      type: object
      required: [code, message]
      properties:
        code: { type: string, description: A stable code that programs may rely on., examples: [undefined_column] }
        message: { type: string }
        detail: { type: string, description: Why it happened. }
        hint: { type: string, description: What to do about it. }
        rows: { type: array, items: { $ref: "#/components/schemas/Refusal" } }
        committed: { $ref: "#/components/schemas/Committed" }
        settings: { $ref: "#/components/schemas/Settings" }
    Failure:
      type: object
      required: [error]
      properties:
        error: { $ref: "#/components/schemas/Error" }

    Line:
      description: An error is always the last line.
      oneOf:
        - $ref: "#/components/schemas/Columns"
        - $ref: "#/components/schemas/Changes"
        - $ref: "#/components/schemas/Complete"
        - $ref: "#/components/schemas/Failure"
    Columns:
      type: object
      description: The first line of a subscription to a query.
      required: [columns]
      properties:
        columns: { type: array, items: { $ref: "#/components/schemas/Column" } }
    Changes:
      type: object
      required: [view, time, changes]
      properties:
        view: { type: string }
        time: { $ref: "#/components/schemas/Time" }
        changes:
          type: array
          description: Copies added or removed, and the row.
          items: { type: array, prefixItems: [{ type: integer }, $ref: "#/components/schemas/Row"], minItems: 2, maxItems: 2 }
        errors:
          type: array
          description: Copies added or removed, and the error message of a row that breaks the view.
          items: { type: array, prefixItems: [{ type: integer }, { type: string }], minItems: 2, maxItems: 2 }
    Complete:
      type: object
      required: [complete, sealed]
      properties:
        complete: { $ref: "#/components/schemas/Time", description: No later line will carry this time or an earlier one. }
        sealed:
          type: [integer, "null"]
          format: int64
          description: No row with this event time or an earlier one will be accepted. Null where no lateness is involved.
        position: { type: string, description: "This time in this answer, to resume after." }
        stale: { type: boolean, description: Present while a source of these rows is failing. }
        skipped:
          type: object
          description: The views that are computed without rows that cause errors, each with the number of those. It is absent if there are none.
          additionalProperties: { type: integer }
        suspended:
          type: array
          description: In the first such line of a subscription to `*`, the views that it leaves out.
          items: { type: string }

    Head:
      type: object
      required: [time, catalog_version, gateways]
      properties:
        time: { $ref: "#/components/schemas/Time" }
        catalog_version: { type: integer }
        log: { type: string, description: "Tells this log from any other, and from a restored one. Versions compare only within one log." }
        gateways: { type: array, items: { type: string } }
    Catalog:
      type: object
      required: [version, items]
      properties:
        version: { type: integer }
        items:
          type: array
          items:
            type: object
            required: [id, name, kind, columns]
            properties:
              id: { type: integer }
              name: { type: string }
              origin: { type: integer, description: The id that a table had when it was created or last truncated. }
              time_zone: { type: string, description: The time zone in which a view was made and is computed. }
              on_error: { type: string, enum: [fail, skip], description: What a row that causes an error does to a view. }
              has_hidden_order: { type: boolean, description: Whether a view is also ordered by something that it does not select. }
              kind: { enum: [table, view, materialized view] }
              columns: { type: array, items: { $ref: "#/components/schemas/Column" } }
              sql: { type: [string, "null"], description: It is null if it names what the role may not see. }
              reads: { type: array, items: { type: string }, description: The tables and views that the query names. }
              order:
                type: array
                items:
                  type: object
                  properties: { column: { type: integer }, descending: { type: boolean }, nulls_first: { type: boolean } }
    Plans:
      type: object
      required: [version, operators, views]
      properties:
        version: { type: integer }
        operators:
          type: object
          description: By id.
          additionalProperties:
            type: object
            properties: { label: { type: string }, inputs: { type: array, items: { type: string } } }
        views:
          type: object
          description: The ids of each view's operators.
          additionalProperties: { type: array, items: { type: string } }
    Status:
      type: object
      required: [time, views, connectors, operators, shards]
      properties:
        time: { $ref: "#/components/schemas/Time" }
        gateways: { type: array, items: { type: string }, description: The address of each gateway. }
        log_silence_ms: { type: integer, description: How long ago this gateway last saw the log advance. }
        wait: { type: [string, "null"], description: The nodes that clients are waiting for. }
        views:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              complete: { type: [integer, "null"], format: int64 }
              is_suspended: { type: boolean }
              skipped_rows: { type: integer, description: How many rows the view is computed without because they cause errors. }
              is_broken: { type: boolean, description: Whether a row causes an error in the view. }
              changes_per_s: { type: integer }
              absorbed_rows: { type: [integer, "null"], description: The progress of a backfill in rows. }
              backfill_percent: { type: [integer, "null"], description: The share of its input that a backfill has read. }
              backfill_seconds_left: { type: [integer, "null"], description: An estimate of the time that a backfill still needs. }
              trouble: { type: [string, "null"] }
        connectors:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              kind: { type: string, enum: [source, sink] }
              is_stalled: { type: boolean, description: Whether the connector is neither running nor paused. }
              system: { type: string, enum: [kafka, postgres, archive, table] }
              relations: { type: array, items: { type: string }, description: The tables that it writes or the views that it reads. }
              status: { type: string, enum: [starting, snapshotting, running, failing, paused] }
              refused_table: { type: [string, "null"], description: A source's dead-letter table. }
              archive_table: { type: [string, "null"], description: The table that an archive or a sink into a table fills. }
              refused_rows: { type: [integer, "null"], description: How many rows that table has. }
              missed: { type: [string, "null"], description: What a sink into a table has last had to go on without. }
              lag_records: { type: [integer, "null"] }
              lag_bytes: { type: [integer, "null"] }
              lag_ms: { type: [integer, "null"] }
              gateway: { type: [string, "null"], description: The address of the gateway that runs it. }
              address: { type: [string, "null"], description: Only for administrators. }
              resource: { type: [string, "null"], description: The topic or the database. Only for administrators. }
              error: { type: [string, "null"], description: Only for administrators. }
        operators:
          type: object
          description: By id.
          additionalProperties:
            type: object
            properties: { busy_s: { type: number }, rows: { type: integer }, bytes: { type: integer }, spilled_bytes: { type: integer } }
        shards:
          type: array
          items:
            type: array
            items:
              type: object
              properties:
                name: { type: string }
                is_up: { type: boolean }
                is_in_order: { type: boolean, description: Whether it has caught up and can save checkpoints. }
                replica: { type: [string, "null"], description: The node that leads its replica. }
                lag_ms: { type: [integer, "null"] }
                checkpoint_age_ms: { type: [integer, "null"] }
                workers:
                  type: array
                  items: { type: object, properties: { busy_s: { type: number }, bytes: { type: integer } } }
    Nodes:
      type: array
      items:
        type: object
        properties:
          name: { type: string }
          role: { type: string }
          host: { type: string }
          zone:
            type: [object, "null"]
            description: The node's zone, if the cluster has zones.
            properties:
              name: { type: string }
              shortfall: { type: [string, "null"], description: "Why the zone could not be lost now, or null if it could." }
          state: { type: string, enum: [up, down, unresponsive] }
          trouble: { type: [string, "null"], description: "Why it has not caught up. For workers, see /v1/status." }
          usage:
            type: [object, "null"]
            description: For a node that does not answer, what it reported last.
            properties:
              cpu_s: { type: number }
              memory_bytes: { type: integer }
              disk_bytes: { type: integer }
              free_disk_bytes: { type: integer }
              is_disk_full: { type: boolean }
              certificate_expires: { type: [integer, "null"], format: int64, description: In milliseconds since the Unix epoch. }
    History:
      type: object
      required: [step_ms, points]
      properties:
        step_ms: { type: integer }
        points:
          type: array
          items:
            type: object
            properties:
              time: { type: integer, format: int64, description: "The start of the step, by the gateways' clocks." }
              freshness_ms: { type: integer, description: The greatest age of any running view's answer. }
              rows: { type: integer, description: The rows that were accepted during the step. }
              memory_bytes: { type: integer, description: The resident memory of all nodes but etcd. }
    Tables:
      type: array
      items:
        type: object
        properties:
          name: { type: string }
          rows: { type: [integer, "null"] }
          changes_per_minute: { type: [integer, "null"] }
          key: { type: array, items: { type: string } }
          is_append_only: { type: boolean }
          event_time: { type: [string, "null"] }
          version_column: { type: [string, "null"] }
          lateness_ms: { type: [integer, "null"] }
          retention_ms: { type: [integer, "null"] }
    Input:
      type: object
      properties:
        tables:
          type: array
          items:
            type: object
            properties:
              name: { type: string }
              rows: { type: integer }
              commonest:
                type: array
                description: Each column's commonest value among recent rows.
                items:
                  type: object
                  properties: { column: { type: string }, value: { type: string }, share: { type: number }, values: { type: integer } }
        refusals:
          type: array
          items:
            type: object
            properties:
              token: { type: [string, "null"] }
              producer: { type: [string, "null"] }
              table: { type: string }
              code: { type: string }
              batches: { type: integer }
              message: { type: string }
              time: { $ref: "#/components/schemas/Time" }
