openapi: 3.1.0
info:
  title: pindb
  version: 0.6.0
  description: Every node serves this API. http-api.md explains outcomes, retries and the headers of responses.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - { url: "http://127.0.0.1:7400", description: The local cluster }
security: [{ token: [] }]
paths:
  /v1/entities/{class}/{name}/call/{method}:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
      - { name: method, in: path, required: true, schema: { type: string } }
    post:
      operationId: callMethod
      summary: Call a method with an array of arguments
      security: [{ token: [call] }]
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OutcomeScope"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Forward"
        - $ref: "#/components/parameters/Read"
        - $ref: "#/components/parameters/ReadOnly"
        - $ref: "#/components/parameters/SenderTime"
        - $ref: "#/components/parameters/MaxStaleness"
        - $ref: "#/components/parameters/MinSequence"
        - $ref: "#/components/parameters/Timing"
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: array, items: {} }
      responses:
        "200":
          description: The method's return value
          content:
            application/json:
              schema:
                type: object
                required: [result, sequence]
                properties:
                  result: {}
                  sequence: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/batch:
    post:
      operationId: callBatch
      summary: Call many methods, each with its own outcome, key and deadline
      security: [{ token: [call] }]
      parameters:
        - $ref: "#/components/parameters/OutcomeScope"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Forward"
        - $ref: "#/components/parameters/Read"
        - $ref: "#/components/parameters/ReadOnly"
        - $ref: "#/components/parameters/SenderTime"
        - $ref: "#/components/parameters/MaxStaleness"
        - $ref: "#/components/parameters/MinSequence"
        - $ref: "#/components/parameters/Timing"
        - name: Pindb-Line-Parts
          in: header
          description: A long line may come in parts that start with `+`, and the last with `=`, so that others can pass it. A line of spaces is padding.
          schema: { type: boolean, default: false }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [calls]
              properties:
                calls:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    required: [class, name, method]
                    properties:
                      class: { type: string }
                      name: { type: string }
                      method: { type: string }
                      arguments: { type: array, items: {} }
                      idempotency_key: { type: string }
                      timeout_ms: { type: integer, minimum: 1 }
                      max_staleness_ms: { type: integer, minimum: 0 }
                      min_sequence: { type: integer, minimum: 0 }
                      read_only: { type: boolean }
                      quorum_read: { type: boolean }
                      traceparent: { type: string }
      responses:
        "200":
          description: One line for each call, in the order in which they end. A missing line means the outcome unknown.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [index]
                properties:
                  index: { type: integer }
                  owner_url: { type: string, description: "The owner's URL, if the call was forwarded." }
                  result: {}
                  sequence: { type: integer }
                  error: { $ref: "#/components/schemas/Error" }
                  server_timing: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/sql:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: executeSql
      summary: Run statements as one transaction, which can write only with the sql scope
      security: [{ token: [sql-read] }]
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OutcomeScope"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Forward"
        - $ref: "#/components/parameters/Read"
        - $ref: "#/components/parameters/ReadOnly"
        - $ref: "#/components/parameters/SenderTime"
        - $ref: "#/components/parameters/MaxStaleness"
        - $ref: "#/components/parameters/MinSequence"
        - $ref: "#/components/parameters/Timing"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/SqlBatch" }
      responses:
        "200": { $ref: "#/components/responses/SqlResults" }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/query:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: executeReadOnlySql
      summary: Run statements as one transaction that cannot write
      security: [{ token: [sql-read] }]
      parameters:
        - { name: Pindb-Cancellable, in: header, schema: { type: boolean }, description: "Also stop a forwarded query if the forwarding node fails." }
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Forward"
        - $ref: "#/components/parameters/Read"
        - $ref: "#/components/parameters/SenderTime"
        - $ref: "#/components/parameters/MaxStaleness"
        - $ref: "#/components/parameters/MinSequence"
        - $ref: "#/components/parameters/Timing"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/SqlBatch" }
      responses:
        "200": { $ref: "#/components/responses/SqlResults" }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: inspectEntity
      summary: Describe an entity and its schema
      security: [{ token: [sql-read] }]
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Forward"
        - $ref: "#/components/parameters/Read"
        - $ref: "#/components/parameters/SenderTime"
      responses:
        "200":
          description: The description
          content:
            application/json:
              schema:
                type: object
                required: [result, sequence]
                properties:
                  result: { $ref: "#/components/schemas/EntityDescription" }
                  sequence: { type: integer }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteEntity
      summary: Delete an entity
      security: [{ token: [sql] }]
      parameters:
        - { name: force, in: query, schema: { type: boolean, default: false }, description: "Deletes it even if damage keeps its idempotency keys from being read, and waits for no message or receipt." }
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Forward"
      responses:
        "200":
          description: Whether the entity existed
          content:
            application/json:
              schema:
                type: object
                required: [result, sequence]
                properties:
                  result:
                    type: object
                    required: [deleted]
                    properties:
                      deleted: { type: boolean }
                      discarded_message_count: { type: integer, description: Present if the entity had undelivered messages }
                  sequence: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/results:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    delete:
      operationId: eraseResults
      summary: Erase the stored results of requests with idempotency keys, and keep the keys and the data
      security: [{ token: [sql] }]
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Forward"
      responses:
        "200":
          description: A retry of an earlier request now gets result_erased
          content:
            application/json:
              schema:
                type: object
                required: [result, sequence]
                properties:
                  result: { type: object }
                  sequence: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/location:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getLocation
      summary: Find the owner of a name, which need not exist
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - name: former_owner
          in: query
          description: While another node with this URL is the owner, the response waits, until the deadline.
          schema: { type: string }
        - name: probe_owner
          in: query
          description: The request fails unless the owner answers the node that got it.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The owner and its relays
          content:
            application/json:
              schema:
                type: object
                required: [owner, url, epoch, relays, partition]
                properties:
                  owner: { type: string }
                  url: { type: string }
                  epoch: { type: integer }
                  relays: { type: array, items: { type: string } }
                  partition: { type: [string, "null"] }
                  standby: { type: [string, "null"] }
                  standby_url: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/migrate:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: migrateEntity
      summary: Apply an entity's pending migrations
      security: [{ token: [deploy] }]
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Forward"
      responses:
        "200":
          description: Whether any migration ran
          content:
            application/json:
              schema:
                type: object
                required: [result, sequence]
                properties:
                  result:
                    type: object
                    required: [migrated]
                    properties:
                      migrated: { type: boolean }
                  sequence: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/database:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: exportDatabase
      summary: Export a SQLite file
      security: [{ token: [sql-read] }]
      responses:
        "200":
          description: The database at one confirmed commit
          headers:
            Pindb-Sequence: { schema: { type: integer } }
            Pindb-Alarm-Time-Ms: { schema: { type: integer }, description: "The alarm, or 0 if the file has unfinished durable calls." }
          content:
            application/vnd.sqlite3: {}
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: importDatabase
      summary: Replace the database with a SQLite file
      security: [{ token: [sql] }]
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OutcomeScope"
        - { name: if_absent, in: query, schema: { type: boolean }, description: "Fail if the entity exists." }
        - { name: checkpointed, in: query, schema: { type: boolean }, description: "States that a file in WAL mode has all its commits. Otherwise it is refused." }
        - { name: alarm_time_ms, in: query, schema: { type: integer, minimum: 1 }, description: "Sets the alarm. By default the entity keeps its own." }
        - { name: resume_durable_calls, in: query, schema: { type: boolean }, description: "Resumes the file's unfinished durable calls, with their alarm. A new entity also takes the file's undelivered messages, which needs the scope admin." }
        - { name: applied_migrations, in: query, schema: { type: integer }, description: "The migrations that the file has. By default they are inferred, and an ambiguous file is refused." }
      requestBody:
        required: true
        content:
          application/vnd.sqlite3: {}
      responses:
        "200": { $ref: "#/components/responses/Replacement" }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/restore:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: restoreDatabase
      summary: Restore an earlier commit, selected by either sequence or time_ms
      security: [{ token: [sql] }]
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OutcomeScope"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                sequence: { type: integer }
                time_ms: { type: integer }
      responses:
        "200": { $ref: "#/components/responses/Replacement" }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/fork:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: forkDatabase
      summary: Create this entity as a copy of another one of its class
      security: [{ token: [sql] }]
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OutcomeScope"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [from]
              properties:
                from: { type: string }
                sequence: { type: integer }
                time_ms: { type: integer }
      responses:
        "200": { $ref: "#/components/responses/Replacement" }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/pin:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    put:
      operationId: pinEntity
      summary: Move an entity and keep it there
      security: [{ token: [admin] }]
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/PinTarget" }
      responses:
        "200":
          description: The entity has moved
          content:
            application/json:
              schema:
                type: object
                required: [owner]
                properties:
                  owner: { type: string }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: unpinEntity
      summary: Remove a pin
      security: [{ token: [admin] }]
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/websocket:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: openWebSocket
      summary: Open a WebSocket to the entity's fetch handler
      description: The handler's response headers reach the client. If it refuses the connection, so do its status and body.
      security: [{ token: [call] }]
      responses:
        "101":
          description: The connection is upgraded
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/v2:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: checkHrana2
      summary: Check for Hrana 2, the protocol of the libSQL clients
      responses:
        "200":
          description: The version is supported
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities/{class}/{name}/v2/pipeline:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: executeHrana2Pipeline
      summary: Run a Hrana 2 pipeline
      security: [{ token: [sql-read] }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
      responses:
        "200": { $ref: "#/components/responses/Hrana" }
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities/{class}/{name}/v3:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: checkHrana3
      summary: Check for Hrana 3, the protocol of the libSQL clients
      responses:
        "200":
          description: The version is supported
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities/{class}/{name}/v3/pipeline:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: executeHrana3Pipeline
      summary: Run a Hrana 3 pipeline
      security: [{ token: [sql-read] }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
      responses:
        "200": { $ref: "#/components/responses/Hrana" }
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities/{class}/{name}/v3/cursor:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: executeHrana3Cursor
      summary: Run a Hrana 3 batch as a cursor
      security: [{ token: [sql-read] }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
      responses:
        "200": { $ref: "#/components/responses/Text" }
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities/{class}/{name}/foreign-keys-off/v2:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: checkHrana2WithoutForeignKeys
      summary: Check for Hrana 2, the protocol of the libSQL clients, for streams that start with foreign keys off
      responses:
        "200":
          description: The version is supported
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities/{class}/{name}/foreign-keys-off/v2/pipeline:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: executeHrana2PipelineWithoutForeignKeys
      summary: Run a Hrana 2 pipeline, for streams that start with foreign keys off
      security: [{ token: [sql-read] }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
      responses:
        "200": { $ref: "#/components/responses/Hrana" }
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities/{class}/{name}/foreign-keys-off/v3:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: checkHrana3WithoutForeignKeys
      summary: Check for Hrana 3, the protocol of the libSQL clients, for streams that start with foreign keys off
      responses:
        "200":
          description: The version is supported
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities/{class}/{name}/foreign-keys-off/v3/pipeline:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: executeHrana3PipelineWithoutForeignKeys
      summary: Run a Hrana 3 pipeline, for streams that start with foreign keys off
      security: [{ token: [sql-read] }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
      responses:
        "200": { $ref: "#/components/responses/Hrana" }
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities/{class}/{name}/foreign-keys-off/v3/cursor:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: executeHrana3CursorWithoutForeignKeys
      summary: Run a Hrana 3 batch as a cursor, for streams that start with foreign keys off
      security: [{ token: [sql-read] }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
      responses:
        "200": { $ref: "#/components/responses/Text" }
        default: { $ref: "#/components/responses/Hrana" }

  /v1/entities:
    get:
      operationId: listEntities
      summary: List entities in order of class, then name
      security: [{ token: [sql-read] }, { token: [deploy] }]
      parameters:
        - { name: class, in: query, schema: { type: string }, description: "Only this class." }
        - { name: prefix, in: query, schema: { type: string }, description: "Only names with this prefix." }
        - { name: cursor, in: query, schema: { type: string }, description: "The last page's next_cursor." }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 }, description: "The page size." }
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [entities, next_cursor]
                properties:
                  entities:
                    type: array
                    items:
                      type: object
                      required: [class, name, sequence, commit_time_ms, alarm_time_ms]
                      properties:
                        class: { type: string }
                        name: { type: string }
                        sequence: { type: integer }
                        commit_time_ms: { type: integer }
                        alarm_time_ms: { type: [integer, "null"] }
                  next_cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }

  /v1/query:
    post:
      operationId: queryEntities
      summary: Run a read-only statement on every entity of a class. The timeout applies to each entity
      security: [{ token: [sql-read] }]
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [class, sql]
              properties:
                class: { type: string }
                sql: { type: string }
                params: { description: "An array of positional parameters, or an object of named ones." }
                prefix: { type: string, description: "Only names with this prefix." }
                reduce: { type: string, description: "A statement on the table results, whose rows replace those of sql." }
                cursor: { type: string, description: "The cursor of the last line of an interrupted response." }
      responses:
        "200":
          description: One line for each page of rows. The response is complete only if its last line has done.
          content:
            application/x-ndjson:
              schema:
                type: object
                properties:
                  columns: { type: array, items: { type: string }, description: "Only in one line, which no rows precede." }
                  rows: { type: array, items: { type: array, items: {} } }
                  entity_count: { type: integer, description: "The entities that were read so far." }
                  progress: { type: number, minimum: 0, maximum: 1 }
                  cursor: { type: string }
                  done: { type: boolean }
                  error: { $ref: "#/components/schemas/Error" }
        default: { $ref: "#/components/responses/Error" }

  /v1/changes:
    get:
      operationId: readChanges
      summary: Read a page of the change feed
      security: [{ token: [sql-read] }]
      parameters:
        - { name: cursor, in: query, schema: { type: string }, description: "The last page's cursor." }
        - { name: start, in: query, schema: { type: string, enum: [earliest, latest], default: earliest }, description: "Where to start without a cursor." }
        - { name: shard, in: query, schema: { type: string }, description: "One consumer's part of the entities, as INDEX/COUNT." }
        - { name: class, in: query, schema: { type: string }, description: "Only this class." }
        - { name: prefix, in: query, schema: { type: string }, description: "Only names with this prefix." }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 100000 }, description: "The most changes in the page." }
      responses:
        "200": { $ref: "#/components/responses/ChangePage" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: queryChanges
      summary: Read a page of the change feed, with a cursor of any length
      security: [{ token: [sql-read] }]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                cursor: { type: string }
                start: { type: string, enum: [earliest, latest], default: earliest }
                shard: { type: string }
                class: { type: string }
                prefix: { type: string }
                limit: { type: integer, minimum: 1, maximum: 100000, default: 100000 }
      responses:
        "200": { $ref: "#/components/responses/ChangePage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/deployments:
    get:
      operationId: listDeployments
      summary: List the last 100 deployments
      security: [{ token: [deploy] }]
      responses:
        "200":
          description: The deployments
          content:
            application/json:
              schema:
                type: object
                required: [deployments]
                properties:
                  deployments: { type: array, items: { $ref: "#/components/schemas/Deployment" } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createDeployment
      summary: Deploy a bundle
      security: [{ token: [deploy] }]
      parameters:
        - { name: force, in: query, schema: { type: boolean }, description: "Accept code that lacks a class with entities, or has changed or removed one of its migrations." }
        - { name: percent, in: query, schema: { type: integer, minimum: 1, maximum: 100 }, description: "Give the code only to this share of the entities." }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Bundle" }
      responses:
        "200": { $ref: "#/components/responses/NewDeployment" }
        default: { $ref: "#/components/responses/Error" }

  /v1/deployments/check:
    post:
      operationId: checkDeployment
      summary: Make the checks of a deployment without deploying, as the first step of a dry run
      security: [{ token: [deploy] }]
      parameters:
        - { name: force, in: query, schema: { type: boolean }, description: "As for a deployment." }
        - { name: percent, in: query, schema: { type: integer, minimum: 1, maximum: 100 }, description: "As for a deployment." }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Bundle" }
      responses:
        "200":
          description: The deployment would be accepted
          content:
            application/json:
              schema:
                type: object
                required: [trials]
                properties:
                  trials: { type: object, additionalProperties: { type: string }, description: "For each class, the trial to send to /v1/deployments/trial." }
                  missing_classes: { type: array, items: { type: string }, description: "With force, the deployed classes that have entities and that the code lacks." }
        default: { $ref: "#/components/responses/Error" }

  /v1/deployments/trial:
    post:
      operationId: tryMigrations
      summary: Run a class's pending migrations on a copy of each entity. The timeout applies to each entity, and is 10 minutes by default
      security: [{ token: [deploy] }]
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [trial]
              properties:
                trial: { type: string }
                cursor: { type: string, description: "The cursor of the last line of an interrupted response." }
      responses:
        "200":
          description: The lines of /v1/query. Each row has the name, the error code and the message of an entity that fails.
          content:
            application/x-ndjson:
              schema: { $ref: "#/paths/~1v1~1query/post/responses/200/content/application~1x-ndjson/schema" }
        default: { $ref: "#/components/responses/Error" }

  /v1/deployments/rollback:
    post:
      operationId: rollBack
      summary: Deploy earlier code again
      security: [{ token: [deploy] }]
      parameters:
        - { name: id, in: query, schema: { type: integer }, description: "By default the latest deployment with other code that was not rolled back." }
        - { name: force, in: query, schema: { type: boolean }, description: "Accept code that lacks a class with entities, or has changed or removed one of its migrations. The code then also serves the entities with later migrations." }
      responses:
        "200": { $ref: "#/components/responses/NewDeployment" }
        default: { $ref: "#/components/responses/Error" }

  /v1/deployments/promote:
    post:
      operationId: promoteDeployment
      summary: Give the code of the partial deployment to every entity
      security: [{ token: [deploy] }]
      parameters:
        - { name: percent, in: query, schema: { type: integer, minimum: 1, maximum: 100 }, description: "Give it only to this share of the entities." }
      responses:
        "200": { $ref: "#/components/responses/NewDeployment" }
        default: { $ref: "#/components/responses/Error" }

  /v1/deployments/abort:
    post:
      operationId: abortDeployment
      summary: Return the entities of the partial deployment to the previous code
      security: [{ token: [deploy] }]
      responses:
        "200": { $ref: "#/components/responses/NewDeployment" }
        default: { $ref: "#/components/responses/Error" }

  /v1/secrets:
    get:
      operationId: listSecrets
      summary: List the names of the application's secrets
      security: [{ token: [deploy] }]
      responses:
        "200":
          description: The names
          content:
            application/json:
              schema:
                type: object
                required: [secrets]
                properties:
                  secrets: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/secrets/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    put:
      operationId: setSecret
      summary: Set a secret
      security: [{ token: [deploy] }]
      parameters:
        - { name: force, in: query, schema: { type: boolean }, description: "Accept a value with which the current code does not load." }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [value]
              properties:
                value: { type: string }
      responses:
        "200": { $ref: "#/components/responses/SharedChange" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteSecret
      summary: Delete a secret
      security: [{ token: [deploy] }]
      parameters:
        - { name: force, in: query, schema: { type: boolean }, description: "Delete a secret without which the current code does not load." }
      responses:
        "200": { $ref: "#/components/responses/SharedChange" }
        default: { $ref: "#/components/responses/Error" }

  /v1/logs/query:
    post:
      operationId: queryLogs
      summary: Read the application's recent console output
      security: [{ token: [deploy] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                class: { type: string }
                name: { type: string }
                limit: { type: integer }
                cursors: { type: object, additionalProperties: { type: integer } }
      responses:
        "200":
          description: The entries, oldest first, and the cursors for the next query
          content:
            application/json:
              schema:
                type: object
                required: [entries, cursors, failures]
                properties:
                  entries:
                    type: array
                    items:
                      type: object
                      required: [class, name, node, time_us, level, message]
                      properties:
                        class: { type: [string, "null"] }
                        name: { type: [string, "null"] }
                        node: { type: string }
                        time_us: { type: integer }
                        level: { type: string }
                        message: { type: string }
                  cursors: { type: object, additionalProperties: { type: integer } }
                  failures: { $ref: "#/components/schemas/NodeFailures" }
        default: { $ref: "#/components/responses/Error" }

  /v1/token:
    get:
      operationId: describeToken
      summary: Describe the request's token
      responses:
        "200":
          description: The token's name and permissions
          content:
            application/json:
              schema:
                type: object
                required: [name, permissions]
                properties:
                  name: { type: string }
                  permissions: { $ref: "#/components/schemas/Permissions" }
                  time_ms: { type: integer, description: The node's cluster time. }
        default: { $ref: "#/components/responses/Error" }

  /v1/tokens:
    get:
      operationId: listTokens
      summary: List tokens
      security: [{ token: [admin] }]
      responses:
        "200":
          description: The permissions of each token, by name
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: { type: object, additionalProperties: { $ref: "#/components/schemas/Permissions" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/tokens/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    post:
      operationId: createToken
      summary: Create a token
      security: [{ token: [admin] }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Permissions" }
      responses:
        "200":
          description: The token, which cannot be read again
          content:
            application/json:
              schema:
                type: object
                required: [pending_nodes, token]
                properties:
                  pending_nodes: { $ref: "#/components/schemas/NodeFailures" }
                  token: { type: string }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: revokeToken
      summary: Revoke a token
      security: [{ token: [admin] }]
      responses:
        "200": { $ref: "#/components/responses/SharedChange" }
        default: { $ref: "#/components/responses/Error" }

  /v1/durable-calls:
    get:
      operationId: listDurableCalls
      summary: List the entities with unfinished durable calls
      security: [{ token: [sql-read] }]
      parameters:
        - { name: class, in: query, schema: { type: string }, description: "Only this class." }
        - { name: prefix, in: query, schema: { type: string }, description: "Only names with this prefix." }
        - { name: cursor, in: query, schema: { type: string }, description: "The last page's next_cursor." }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 }, description: "The most entities of a page." }
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [entities, next_cursor]
                properties:
                  entities:
                    type: array
                    items:
                      type: object
                      required: [class, name]
                      properties:
                        class: { type: string }
                        name: { type: string }
                        durable_calls: { $ref: "#/components/schemas/DurableCalls" }
                        error: { type: string, description: Why the entity could not be read within 2 s }
                  next_cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }

  /v1/messages:
    get:
      operationId: listSenders
      summary: List the entities with messages that are due or have failed
      security: [{ token: [sql-read] }]
      parameters:
        - { name: class, in: query, schema: { type: string }, description: "Only this class." }
        - { name: prefix, in: query, schema: { type: string }, description: "Only names with this prefix." }
        - { name: cursor, in: query, schema: { type: string }, description: "The last page's next_cursor." }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 }, description: "The most entities of a page." }
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [entities, next_cursor]
                properties:
                  entities:
                    type: array
                    items:
                      type: object
                      required: [class, name]
                      properties:
                        class: { type: string }
                        name: { type: string }
                        messages: { $ref: "#/components/schemas/Outbox" }
                        error: { type: string, description: Why the entity could not be read within 2 s }
                  next_cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/messages:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    get:
      operationId: listMessages
      summary: List the first undelivered messages of a sender, failed ones first
      security: [{ token: [sql-read] }]
      parameters:
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 }, description: "The list also ends after 4 MiB." }
      responses:
        "200":
          description: The messages
          content:
            application/json:
              schema:
                type: object
                required: [result, sequence]
                properties:
                  result:
                    type: object
                    required: [messages]
                    properties:
                      messages:
                        type: array
                        items:
                          type: object
                          properties:
                            id: { type: string }
                            state: { type: string, enum: [queued, stopped, postponed, delayed], description: A postponed message is a timer that has failed. }
                            receiver_class: { type: string }
                            receiver_name: { type: string }
                            method: { type: string }
                            arguments: { type: array }
                            replacement_key: { type: [string, "null"] }
                            send_time_ms: { type: integer }
                            due_time_ms: { type: [integer, "null"] }
                            attempt_count: { type: integer }
                            error: { type: [string, "null"] }
                  sequence: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/messages/retry:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: retryMessages
      summary: Run a sender's failed messages again
      security: [{ token: [sql] }]
      parameters:
        - { name: id, in: query, schema: { type: string }, description: "Only the message with this id." }
        - { name: method, in: query, schema: { type: string }, description: "Only the messages to this method." }
      responses:
        "200":
          description: The number of changed messages, at most 4,096, and of the selected ones that need another request
          content:
            application/json:
              schema:
                type: object
                required: [result, sequence]
                properties:
                  result:
                    type: object
                    required: [count, remaining_count]
                    properties:
                      count: { type: integer }
                      remaining_count: { type: integer }
                  sequence: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/messages/discard:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: discardMessages
      summary: Delete a sender's failed messages, or any that id or method selects
      security: [{ token: [sql] }]
      parameters:
        - { name: id, in: query, schema: { type: string }, description: "Only the message with this id." }
        - { name: method, in: query, schema: { type: string }, description: "Only the messages to this method." }
      responses:
        "200":
          description: The number of changed messages, at most 4,096, and of the selected ones that need another request
          content:
            application/json:
              schema:
                type: object
                required: [result, sequence]
                properties:
                  result:
                    type: object
                    required: [count, remaining_count]
                    properties:
                      count: { type: integer }
                      remaining_count: { type: integer }
                  sequence: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/quarantine:
    get:
      operationId: listQuarantine
      summary: List the entities that were running in crashes
      security: [{ token: [admin] }]
      responses:
        "200":
          description: Every entity that is quarantined or has a recorded crash. Two crashes quarantine it.
          content:
            application/json:
              schema:
                type: object
                required: [entities]
                properties:
                  entities:
                    type: array
                    items:
                      type: object
                      required: [class, name, is_quarantined, crashes]
                      properties:
                        class: { type: string }
                        name: { type: string }
                        is_quarantined: { type: boolean }
                        crashes:
                          type: array
                          items:
                            type: object
                            required: [node, time_ms, signal, is_sql]
                            properties:
                              node: { type: string }
                              time_ms: { type: integer }
                              signal: { type: integer }
                              is_sql: { type: boolean, description: Whether a client's SQL request was running }
        default: { $ref: "#/components/responses/Error" }

  /v1/entities/{class}/{name}/quarantine:
    parameters:
      - $ref: "#/components/parameters/Class"
      - $ref: "#/components/parameters/Name"
    put:
      operationId: quarantineEntity
      summary: Stop an entity's calls, SQL, alarms, timers and incoming messages for a repair
      security: [{ token: [admin] }]
      responses:
        "200": { $ref: "#/components/responses/SharedChange" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: releaseEntity
      summary: Delete an entity's recorded crashes, which ends its quarantine
      security: [{ token: [admin] }]
      responses:
        "200": { $ref: "#/components/responses/SharedChange" }
        default: { $ref: "#/components/responses/Error" }

  /v1/routes:
    get:
      operationId: getRoutes
      summary: Get the routing table of a placement group
      parameters:
        - name: site
          in: query
          description: The site whose group is returned. Without it, the default group is.
          schema: { type: string }
      responses:
        "200":
          description: The group's partitions in hash order, or none if the node does not know the group
          content:
            application/json:
              schema:
                type: object
                required: [urls, partitions]
                properties:
                  site_hosts: { type: array, items: { type: integer }, description: "The indexes in `urls` of the active hosts in the answering node's site." }
                  urls: { type: array, items: { type: string } }
                  partitions:
                    type: array
                    items:
                      description: The first hash in 16 hexadecimal digits, and the indexes in `urls` of the owner and the standby
                      type: array
                      minItems: 3
                      maxItems: 3
                      prefixItems: [{ type: string }, { type: [integer, "null"] }, { type: [integer, "null"] }]
        default: { $ref: "#/components/responses/Error" }

  /v1/nodes:
    get:
      operationId: listNodes
      summary: List nodes
      responses:
        "200":
          description: Every node that was not removed
          content:
            application/json:
              schema:
                type: object
                required: [node, nodes]
                properties:
                  node: { type: string, description: "The node that responded." }
                  nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/nodes/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    delete:
      operationId: removeNode
      summary: Remove a stopped node permanently
      security: [{ token: [admin] }]
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Error" }

  /v1/nodes/{id}/drain:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    get:
      operationId: getDrainProgress
      summary: Count the open logs whose manifests in the bucket have the node as a relay
      security: [{ token: [admin] }]
      responses:
        "200":
          description: The count includes the logs of unreachable hosts, and those that wait for a recovery.
          content:
            application/json:
              schema:
                type: object
                required: [relayed_log_count]
                properties:
                  relayed_log_count: { type: integer }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: drainNode
      summary: Start to move a node's work away
      security: [{ token: [admin] }]
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: undrainNode
      summary: Let a node take on work again
      security: [{ token: [admin] }]
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Error" }

  /v1/status:
    get:
      operationId: getStatus
      summary: Get nodes, load, pins and recent failovers
      security: [{ token: [admin] }]
      responses:
        "200":
          description: The cluster as this node sees it
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ClusterStatus" }
        default: { $ref: "#/components/responses/Error" }

  /v1/activity:
    get:
      operationId: getActivity
      summary: Get up to 10 minutes of traffic, latency and archive lag
      security: [{ token: [admin] }]
      parameters:
        - { name: node, in: query, schema: { type: string }, description: "Only this node." }
        - { name: since_ms, in: query, schema: { type: integer }, description: "Omit earlier totals, except the newest." }
      responses:
        "200":
          description: The totals, oldest first, and each node's latest sample
          content:
            application/json:
              schema:
                type: object
                required: [time_ms, interval_ms, history, nodes, failures, object_store_error]
                properties:
                  time_ms: { type: integer, description: "The time at which the history ends." }
                  object_store_error: { type: [string, "null"], description: "Why this node could not read from the object store." }
                  interval_ms: { type: integer }
                  history: { type: array, items: { $ref: "#/components/schemas/ActivitySample" } }
                  nodes: { type: object, additionalProperties: { $ref: "#/components/schemas/ActivitySample" } }
                  failures: { $ref: "#/components/schemas/NodeFailures" }
        default: { $ref: "#/components/responses/Error" }

  /v1/connectivity:
    get:
      operationId: checkConnectivity
      summary: Probe up to 8 other nodes that this node lists as running
      security: [{ token: [sql-read] }]
      responses:
        "200":
          description: Whether there were such nodes, and none answered within 2 s
          content:
            application/json:
              schema:
                type: object
                required: [is_isolated]
                properties:
                  is_isolated: { type: boolean }
        default: { $ref: "#/components/responses/Error" }

  /v1/probe:
    post:
      operationId: probeRelays
      summary: Time a bare synced write from this host to three of its relays
      security: [{ token: [admin] }]
      responses:
        "200":
          description: The time until the third reply
          content:
            application/json:
              schema:
                type: object
                required: [elapsed_us]
                properties:
                  elapsed_us: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/recoveries:
    get:
      operationId: listRecoveries
      summary: List blocked recoveries
      security: [{ token: [admin] }]
      responses:
        "200":
          description: The blocked recoveries
          content:
            application/json:
              schema:
                type: object
                required: [recoveries]
                properties:
                  recoveries:
                    type: array
                    items:
                      type: object
                      required: [log_id, writer, reporter, report_time_ms, message]
                      properties:
                        log_id: { type: string }
                        writer: { type: string }
                        reporter: { type: string }
                        report_time_ms: { type: integer }
                        message: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/recoveries/{log_id}/accept-loss:
    parameters:
      - { name: log_id, in: path, required: true, schema: { type: string } }
    post:
      operationId: acceptLoss
      summary: Close a blocked log, which may lose acknowledged writes
      security: [{ token: [admin] }]
      responses:
        "200":
          description: The closed log
          content:
            application/json:
              schema:
                type: object
                required: [log_id, end_index]
                properties:
                  log_id: { type: string }
                  end_index: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /healthz:
    get:
      operationId: checkHealth
      summary: Check that the process runs
      description: The response header Pindb-Node has the node's id.
      security: []
      responses:
        "200": { $ref: "#/components/responses/Text" }

  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the node takes requests
      security: []
      responses:
        "200": { $ref: "#/components/responses/Text" }
        "503": { $ref: "#/components/responses/Text" }

  /metrics:
    get:
      operationId: getMetrics
      summary: Get the Prometheus metrics
      security: []
      responses:
        "200": { $ref: "#/components/responses/Text" }
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Each operation names its scope. admin includes every scope, and sql includes sql-read.
  parameters:
    Class: { name: class, in: path, required: true, schema: { type: string } }
    Name:
      name: name
      in: path
      required: true
      schema: { type: string }
      description: Up to 512 bytes of UTF-8. It is in base64url if the class has the suffix ~base64url.
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      schema: { type: string }
      description: While the key is kept, a retry applies nothing, and returns the first result unless that has been erased.
    Timeout:
      name: Pindb-Timeout-Ms
      in: header
      schema: { type: integer, minimum: 1 }
      description: The time until the request's deadline.
    Forward:
      name: Pindb-Forward
      in: header
      schema: { type: boolean, default: true }
      description: If false, a node that is not the owner answers 421.
    OutcomeScope:
      name: Pindb-Outcome
      in: header
      schema: { type: string, enum: [key, request], default: key }
      description: Whether the outcome of a 503 or 504 also covers earlier requests with the same idempotency key.
    ReadOnly:
      name: Pindb-Read-Only
      in: header
      schema: { type: boolean, default: false }
      description: If true, the request fails with 403 when it attempts a write or another effect.
    MaxStaleness:
      name: Pindb-Max-Staleness-Ms
      in: header
      schema: { type: integer, minimum: 0 }
      description: Makes the request read-only, and lets it miss the writes of this many milliseconds. Except in a batch, the response's Pindb-Served-By names the node that ran it.
    MinSequence:
      name: Pindb-Min-Sequence
      in: header
      schema: { type: integer, minimum: 0 }
      description: A commit that a read-only request must see.
    Read:
      name: Pindb-Read
      in: header
      schema: { type: string, enum: [lease, quorum], default: lease }
      description: The relays confirm every read by default. With host.quorum_reads = false, they do so only for the value quorum.
    Timing:
      name: Pindb-Timing
      in: header
      schema: { type: boolean, default: false }
      description: If true, the response has a Server-Timing header with the metrics queue, restore, code, gate and total.
    SenderTime:
      name: Pindb-Time-Ms
      in: header
      schema: { type: integer }
      description: The sender's Unix time. With host.quorum_reads = false, a time past the owner's lease forces a quorum read.
  responses:
    ChangePage:
      description: One page of the change feed
      content:
        application/json:
          schema:
            type: object
            required: [changes, cursor, has_more]
            properties:
              changes:
                type: array
                items:
                  type: object
                  required: [type, class, name, sequence, commit_time_ms, events]
                  properties:
                    type: { type: string, enum: [commit, deletion] }
                    class: { type: string }
                    name: { type: string }
                    sequence: { type: integer }
                    commit_time_ms: { type: integer }
                    events: { type: array, items: {} }
              cursor: { type: string }
              has_more: { type: boolean }
    Error:
      description: The request failed
      headers:
        Retry-After: { schema: { type: integer } }
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: { $ref: "#/components/schemas/Error" }
    Empty:
      description: An empty object
      content:
        application/json:
          schema: { type: object, maxProperties: 0 }
    Text:
      description: Lines of text
      content:
        text/plain: {}
    Hrana:
      description: A body that the Hrana specification defines
      content:
        application/json:
          schema: { type: object }
    SqlResults:
      description: One result for each statement
      content:
        application/json:
          schema:
            type: object
            required: [results, sequence]
            properties:
              results:
                type: array
                items:
                  type: object
                  required: [columns, rows, rows_affected]
                  properties:
                    columns: { type: array, items: { type: string } }
                    rows: { type: array, items: { type: array, items: { $ref: "#/components/schemas/SqlValue" } } }
                    rows_affected: { type: integer }
              sequence: { type: integer }
    Replacement:
      description: The database is replaced. A restore to previous_sequence undoes that, or a deletion if previous_exists is false
      content:
        application/json:
          schema:
            type: object
            required: [result, sequence]
            properties:
              result:
                type: object
                required: [previous_sequence, size_bytes]
                properties:
                  previous_exists: { type: boolean }
                  previous_sequence: { type: integer }
                  size_bytes: { type: integer }
              sequence: { type: integer }
    NewDeployment:
      description: The deployment, and the nodes that have not loaded it yet
      content:
        application/json:
          schema:
            type: object
            required: [pending_nodes, deployment]
            properties:
              pending_nodes: { $ref: "#/components/schemas/NodeFailures" }
              deployment: { $ref: "#/components/schemas/Deployment" }
              warnings: { type: array, items: { type: string } }
              shared_classes:
                description: The reason for each class whose calls share an instance
                type: object
                additionalProperties: { type: string }
    SharedChange:
      description: The nodes that have not applied the change yet
      content:
        application/json:
          schema:
            type: object
            required: [pending_nodes]
            properties:
              pending_nodes: { $ref: "#/components/schemas/NodeFailures" }
  schemas:
    Error:
      type: object
      required: [code, message, outcome]
      properties:
        code: { type: string, enum: [bad_request, clock_skew, cursor_expired, unauthorized, forbidden, not_found, unknown_class, unknown_method, already_exists, incompatible_deployment, too_large, not_owner, application_error, sql_error, migration_failed, schema_too_new, limit_exceeded, idempotency_key_reused, call_interrupted, result_erased, key_expired, transaction_closed, stream_expired, quarantined, overloaded, archive_backlog, damaged_data, internal, no_quorum, no_owner, unavailable, deadline_exceeded] }
        status: { type: integer, description: "The HTTP status of the code, in a batch's line." }
        message: { type: string }
        outcome: { type: string, enum: [not_applied, unknown] }
        reason: { type: string, enum: [damaged_data], description: "Repeats the code damaged_data." }
        retry_after_ms: { type: integer }
        cluster_time_ms: { type: integer, description: "The cluster's Unix time, if a call or SQL batch gets key_expired or clock_skew." }
        exception: { type: object, additionalProperties: true, description: "The name, message, own fields and cause of a JavaScript exception, with application_error." }
        owner: { type: string, description: "The owner's node id, with not_owner." }
        url: { type: string, description: "The owner's URL, with not_owner." }
    NodeFailures:
      description: The reason for each node id.
      type: object
      additionalProperties: { type: string }
    SqlValue:
      description: An integer is exact to 64 bits, and a real has a fraction or an exponent.
      oneOf:
        - { type: [string, number, "null"] }
        - { type: object, required: [$base64], properties: { $base64: { type: string } } }
        - { type: object, required: [$float], properties: { $float: { enum: [Infinity, -Infinity] } } }
    SqlBatch:
      type: object
      required: [statements]
      properties:
        statements:
          type: array
          items:
            type: object
            required: [sql]
            properties:
              sql: { type: string }
              params:
                oneOf:
                  - { type: array, items: { $ref: "#/components/schemas/SqlValue" } }
                  - { type: object, additionalProperties: { $ref: "#/components/schemas/SqlValue" } }
    EntityDescription:
      type: object
      required: [exists, sequence, size_bytes, cached_bytes, commit_time_ms, alarm_time_ms, applied_migration_count, deployed_migration_count, has_instance, unanswered_call_count, web_socket_count, schema]
      properties:
        exists: { type: boolean }
        sequence: { type: integer }
        size_bytes: { type: integer }
        cached_bytes: { type: integer }
        commit_time_ms: { type: integer }
        alarm_time_ms: { type: [integer, "null"] }
        applied_migration_count: { type: integer }
        deployed_migration_count: { type: [integer, "null"] }
        deployment_id: { type: [integer, "null"], description: "The deployment whose code runs the entity's next call." }
        has_instance: { type: boolean }
        unanswered_call_count: { type: integer }
        web_socket_count: { type: integer }
        durable_calls: { $ref: "#/components/schemas/DurableCalls" }
        messages: { $ref: "#/components/schemas/Outbox" }
        schema:
          type: array
          items:
            type: object
            required: [kind, name, sql]
            properties:
              kind: { type: string, enum: [table, index, view, trigger] }
              name: { type: string }
              sql: { type: string }
    DurableCalls:
      type: array
      items:
        type: object
        properties:
          id: { type: string }
          method: { type: string }
          resume_time_ms: { type: [integer, "null"], description: Null while the call runs }
          resume_count: { type: integer, description: The resumptions since the call last stored a step }
          finished_step_count: { type: integer }
          pending_steps:
            type: array
            items:
              type: object
              properties:
                name: { type: string }
                start_time_ms: { type: integer }
                failed_attempt_count: { type: integer }
                last_error: { type: [string, "null"] }
          last_error: { type: [string, "null"] }
    Outbox:
      type: object
      properties:
        backlog_count: { type: integer, description: The messages that are due or have failed }
        backlog_bytes: { type: integer }
        failed_count: { type: integer }
        timer_count: { type: integer }
        next_timer_ms: { type: [integer, "null"] }
        last_error: { type: [string, "null"] }
    PinTarget:
      type: object
      properties:
        node: { type: string }
        site: { type: string }
      minProperties: 1
      maxProperties: 1
    Bundle:
      type: object
      required: [format_version, main, modules]
      properties:
        format_version: { type: integer, description: "1 to 3. The cluster stores the latest that all its nodes support." }
        main: { type: string }
        modules:
          type: object
          additionalProperties:
            type: object
            required: [source]
            properties:
              source: { type: string }
              format: { type: string, enum: [module, commonjs] }
              imports: { type: object, additionalProperties: { type: string } }
              source_map: { type: string }
        bindings: { type: object, additionalProperties: { type: string } }
        variables: { type: object }
    Deployment:
      type: object
      required: [id, time_ms, bundle_hash, classes, rollback_to]
      properties:
        id: { type: integer }
        time_ms: { type: integer }
        bundle_hash: { type: string }
        classes:
          description: The number of migrations of each class.
          type: object
          additionalProperties: { type: integer }
        rollback_to: { type: [integer, "null"] }
        percent: { type: integer, description: "The share of the entities, if the deployment is partial." }
    Permissions:
      type: object
      required: [scopes]
      properties:
        scopes: { type: array, items: { type: string, enum: [call, sql-read, sql, deploy, admin] } }
        class: { type: [string, "null"] }
        name_prefix: { type: [string, "null"] }
        methods: { type: array, items: { type: string }, description: "The methods that the token may call. `fetch` allows WebSockets." }
        expiry_time_ms: { type: integer, description: "The Unix time from which the token is invalid." }
    Node:
      type: object
      required: [id, site, roles, url, state, is_coordinator, partition_count, relays, relayed_log_count]
      properties:
        id: { type: string }
        site: { type: string }
        roles: { type: array, items: { type: string, enum: [host, relay] } }
        url: { type: string, description: "Empty, like `roles`, for a node that has been down since before every running node started." }
        state: { type: string, enum: [active, draining, down, stopped] }
        is_coordinator: { type: boolean }
        partition_count: { type: integer }
        relays: { type: array, items: { type: string } }
        relayed_log_count: { type: integer }
    ClusterStatus:
      type: object
      required: [node, is_isolated, partition_count, unowned_partition_count, nodes, loads, standbys, round_trips_ms, pins, slow_nodes, failovers]
      properties:
        deployments: { type: array, items: { $ref: "#/components/schemas/Deployment" }, description: "The full deployment, followed by the partial one." }
        node: { type: string }
        is_isolated: { type: boolean, description: "No other node answered a probe, so the other fields may be outdated." }
        partition_count: { type: integer }
        unowned_partition_count: { type: integer }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        loads:
          type: object
          additionalProperties:
            type: object
            required: [calls_per_second, hot_entities]
            properties:
              calls_per_second: { type: number }
              hot_entities:
                type: array
                items:
                  type: object
                  required: [class, name, calls_per_second]
                  properties:
                    class: { type: string }
                    name: { type: string }
                    calls_per_second: { type: number }
        standbys:
          description: For each host, the standbys of its partitions
          type: object
          additionalProperties:
            type: object
            required: [ready_partition_count, lag_ms]
            properties:
              ready_partition_count: { type: integer }
              lag_ms: { type: integer }
        round_trips_ms: { type: object, additionalProperties: { type: number } }
        pins:
          type: array
          items:
            type: object
            required: [class, name, target]
            properties:
              class: { type: string }
              name: { type: string }
              target: { $ref: "#/components/schemas/PinTarget" }
        slow_nodes:
          description: The nodes on probation, each with the evidence of one observer
          type: array
          items:
            type: object
            required: [node, observer, symptom, latency_ms, peer_latency_ms]
            properties:
              node: { type: string }
              observer: { type: string }
              symptom: { enum: [host, relay, disk] }
              latency_ms: { type: integer }
              peer_latency_ms: { type: integer }
        failovers:
          type: array
          items:
            type: object
            required: [host, log, partition_count, end_time_ms, duration_ms]
            properties:
              host: { type: string }
              log: { type: string }
              partition_count: { type: integer }
              end_time_ms: { type: integer }
              duration_ms: { type: integer }
    ActivitySample:
      type: object
      required: [time_ms, node_count, confirmation_lag_seconds, object_store_errors_per_second, requests_per_second, commits_per_second, failures_per_second, latency_p50_ms, latency_p99_ms, archive_lag_seconds, unarchived_bytes, cpu_cores, resident_bytes]
      properties:
        time_ms: { type: integer }
        node_count: { type: integer }
        confirmation_lag_seconds: { type: number }
        object_store_errors_per_second: { type: number }
        requests_per_second: { type: number }
        commits_per_second: { type: number }
        failures_per_second: { type: number }
        latency_p50_ms: { type: [number, "null"] }
        latency_p99_ms: { type: [number, "null"] }
        archive_lag_seconds: { type: number }
        unarchived_bytes: { type: number }
        cpu_cores: { type: number }
        resident_bytes: { type: number }
