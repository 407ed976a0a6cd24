openapi: 3.0.3
info:
  title: PhasorDB HTTP API
  version: '1'
  description: |
    Every node serves this API and routes each request to the owners of its streams.
    Times are int64 Unix nanoseconds, which exceed the 53 bits of a JavaScript number.
    Every query also accepts POST, with its parameters as a form in the body.
servers:
  - url: /
security:
  - {}
  - token: []
paths:
  /v1/write:
    post:
      operationId: write
      summary: Store points, and create unknown streams
      parameters:
        - $ref: '#/components/parameters/attempt'
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Write'}}
          # A column of times, and then a float64 or float32 column for each stream, with its tags as metadata.
          application/vnd.apache.arrow.stream: {}
      responses:
        '200':
          description: Every point is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/WriteResult'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/raw:
    get:
      operationId: getRaw
      summary: The points of one stream, in time order
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/quantity'
        - $ref: '#/components/parameters/tolerance'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/resampling_rate'
        - $ref: '#/components/parameters/interpolation'
        - $ref: '#/components/parameters/max_gap'
        - $ref: '#/components/parameters/run'
        - $ref: '#/components/parameters/count_flagged'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Points'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/windows:
    get:
      operationId: getWindows
      summary: Statistics for each non-empty window of one stream
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/width'
        - $ref: '#/components/parameters/max_windows'
        - $ref: '#/components/parameters/mean'
        - $ref: '#/components/parameters/count_flagged'
        - $ref: '#/components/parameters/quantity'
        - $ref: '#/components/parameters/tolerance'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/resampling_rate'
        - $ref: '#/components/parameters/interpolation'
        - $ref: '#/components/parameters/max_gap'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Windows'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/join:
    get:
      operationId: getJoin
      summary: Several streams as one table, joined on time
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/quantity'
        - $ref: '#/components/parameters/tolerance'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/resampling_rate'
        - $ref: '#/components/parameters/interpolation'
        - $ref: '#/components/parameters/max_gap'
        - $ref: '#/components/parameters/trigger'
        - $ref: '#/components/parameters/apply_to'
        - $ref: '#/components/parameters/run'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Join'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/batch/raw:
    get:
      operationId: getRawBatch
      summary: The points of several streams
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/quantity'
        - $ref: '#/components/parameters/tolerance'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/resampling_rate'
        - $ref: '#/components/parameters/interpolation'
        - $ref: '#/components/parameters/max_gap'
        - $ref: '#/components/parameters/run'
        - $ref: '#/components/parameters/count_flagged'
        - $ref: '#/components/parameters/ranges'
        - $ref: '#/components/parameters/snapshot_id'
        - $ref: '#/components/parameters/layout'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/PointsBatch'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/batch/windows:
    get:
      operationId: getWindowsBatch
      summary: Window statistics of several streams
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/width'
        - $ref: '#/components/parameters/max_windows'
        - $ref: '#/components/parameters/mean'
        - $ref: '#/components/parameters/count_flagged'
        - $ref: '#/components/parameters/quantity'
        - $ref: '#/components/parameters/tolerance'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/resampling_rate'
        - $ref: '#/components/parameters/interpolation'
        - $ref: '#/components/parameters/max_gap'
        - $ref: '#/components/parameters/ranges'
        - $ref: '#/components/parameters/snapshot_id'
        - $ref: '#/components/parameters/layout'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/WindowsBatch'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/earliest:
    get:
      operationId: getEarliest
      summary: The first point of each stream
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/SinglePoints'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/latest:
    get:
      operationId: getLatest
      summary: The last point of each stream
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/SinglePoints'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/nearest:
    get:
      operationId: getNearest
      summary: The point of each stream next to a time
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/time'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/direction'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/SinglePoints'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/excursions:
    get:
      operationId: getExcursions
      summary: The runs of points above or below a threshold
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/above'
        - $ref: '#/components/parameters/below'
        - $ref: '#/components/parameters/relative_to'
        - $ref: '#/components/parameters/quantity'
        - $ref: '#/components/parameters/tolerance'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/resampling_rate'
        - $ref: '#/components/parameters/interpolation'
        - $ref: '#/components/parameters/max_gap'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Excursions'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/events:
    get:
      operationId: getEvents
      summary: The groups of excursions that overlap in time
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/above'
        - $ref: '#/components/parameters/below'
        - $ref: '#/components/parameters/relative_to'
        - $ref: '#/components/parameters/quantity'
        - $ref: '#/components/parameters/tolerance'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/resampling_rate'
        - $ref: '#/components/parameters/interpolation'
        - $ref: '#/components/parameters/max_gap'
        - $ref: '#/components/parameters/order'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Events'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/aggregate:
    get:
      operationId: getAggregate
      summary: Statistics over the selected streams, at each time or in each window
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/width'
        - $ref: '#/components/parameters/max_windows'
        - $ref: '#/components/parameters/count_streams'
        - $ref: '#/components/parameters/quantity'
        - $ref: '#/components/parameters/tolerance'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/resampling_rate'
        - $ref: '#/components/parameters/interpolation'
        - $ref: '#/components/parameters/max_gap'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Aggregate'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/quality:
    get:
      operationId: getQuality
      summary: The streams that have stopped, or have gaps or flagged samples, from the worst
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/expected_rate'
        - $ref: '#/components/parameters/stopped_after'
        - $ref: '#/components/parameters/worst_limit'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Quality'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/scans:
    post:
      operationId: createScan
      summary: Divide a batch query into partitions of one consistent state
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/partition_rows'
        - $ref: '#/components/parameters/expires_in'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/count_flagged'
        - $ref: '#/components/parameters/width'
        - $ref: '#/components/parameters/mean'
        - $ref: '#/components/parameters/resampling_rate'
        - $ref: '#/components/parameters/interpolation'
        - $ref: '#/components/parameters/max_gap'
        - $ref: '#/components/parameters/run'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/layout'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Scan'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/scans/{name}:
    delete:
      operationId: deleteScan
      summary: Delete the snapshot of a scan before it expires
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: '#/components/responses/Error'}
  /v1/changes:
    get:
      operationId: getChanges
      summary: Intervals that cover every write and deletion since a snapshot
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - {name: since, in: query, required: true, schema: {type: string}, description: The name of the snapshot.}
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Changes'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/conflicts:
    get:
      operationId: listConflicts
      summary: The intervals in which runs have different values for a time
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Conflicts'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/conflicts/prefer:
    post:
      operationId: preferRun
      summary: Make queries return the values of one run in the selected conflicts
      parameters:
        - {name: run, in: query, required: true, schema: {type: string}, description: The ID of the run.}
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
      responses:
        '200':
          description: The preference is durable.
          content:
            application/json:
              schema: {type: object, required: [point_count], properties: {point_count: {type: integer, format: int64}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/subscribe:
    get:
      operationId: subscribe
      summary: The writes and deletions of streams, as server-sent events
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - {name: cursor, in: query, schema: {type: string}, description: The ID of the event after which to resume.}
        - {name: Last-Event-ID, in: header, schema: {type: string}, description: Replaces cursor.}
      responses:
        '200':
          description: Events with a write body, and events of the types delete and error.
          content:
            text/event-stream: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/completeness:
    get:
      operationId: getCompleteness
      summary: Expected and received points, and gaps
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
        - $ref: '#/components/parameters/rate'
        - $ref: '#/components/parameters/max_gaps'
        - $ref: '#/components/parameters/exclude_status'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Completeness'}}
            text/csv: {}
        default: {$ref: '#/components/responses/Error'}
  /v1/streams:
    get:
      operationId: getStreams
      summary: Stream names, IDs and tags, in the order of their names
      parameters:
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
        - $ref: '#/components/parameters/quantity'
        - $ref: '#/components/parameters/search'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/after_id'
        - $ref: '#/components/parameters/unknown'
        - $ref: '#/components/parameters/ranges'
        - $ref: '#/components/parameters/snapshot'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/time_format'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Streams'}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
            application/vnd.apache.parquet: {}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteStreams
      summary: Delete streams with their points and metadata
      parameters:
        - $ref: '#/components/parameters/attempt'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: The deletion is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/DeleteResult'}}
        default: {$ref: '#/components/responses/Error'}
    patch:
      operationId: updateTags
      summary: Set or remove tags of existing streams
      parameters:
        - $ref: '#/components/parameters/attempt'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/contains'
        - $ref: '#/components/parameters/tag'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tags]
              properties:
                tags:
                  type: object
                  description: An empty string or null removes a tag. Other tags remain.
                  additionalProperties: {type: string, nullable: true}
      responses:
        '200':
          description: The update is durable.
          content:
            application/json:
              schema: {type: object, required: [stream_count], properties: {stream_count: {type: integer}}}
        default:
          description: An error. If only some streams have failed, it has the outcome of each.
          content:
            application/json:
              schema:
                type: object
                required: [code, message, retryable, may_be_stored]
                properties:
                  code: {type: string}
                  message: {type: string}
                  retryable: {type: boolean}
                  may_be_stored: {type: boolean}
                  streams:
                    type: array
                    items:
                      type: object
                      required: [name, updated]
                      properties:
                        name: {type: string}
                        updated: {type: boolean}
                        error: {$ref: '#/components/schemas/Error'}
  /v1/audit:
    get:
      operationId: readAuditLog
      summary: The newest matching entries of the audit log, in the order of their times
      parameters:
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - {name: action, in: query, schema: {type: string}}
        - {name: actor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 1000, maximum: 10000}}
      responses:
        '200':
          description: The entries.
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  entries: {type: array, items: {$ref: '#/components/schemas/AuditEntry'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/points:
    delete:
      operationId: deletePoints
      summary: Delete the points in an interval, both of whose bounds are required
      parameters:
        - $ref: '#/components/parameters/attempt'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/end'
        - $ref: '#/components/parameters/time_unit'
      responses:
        '200':
          description: The deletion is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/DeleteResult'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/snapshots:
    post:
      operationId: createSnapshot
      summary: Create a snapshot with every write acknowledged before the request, and none sent after the reply
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/SnapshotRequest'}}
      responses:
        '200':
          description: The snapshot is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Snapshot'}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: listSnapshots
      summary: The snapshots, from the oldest to the newest
      parameters:
        - {name: measure, in: query, schema: {type: boolean}, description: "Measure the cost of whole snapshots. The default is true if they have at most 50,000 streams together."}
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Snapshots'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/snapshots/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: getSnapshot
      summary: One snapshot, with its present cost
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Snapshot'}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: deleteSnapshot
      summary: Permanently delete a snapshot
      parameters:
        - name: created
          in: query
          description: Deletes the snapshot only if it has this creation time, so that a delayed request deletes no later one.
          schema: {type: integer, format: int64}
      responses:
        '200':
          description: The deletion is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/DeletedSnapshot'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/deletions:
    get:
      operationId: listDeletions
      summary: The deletions that can be undone, from the oldest to the newest
      parameters:
        - $ref: '#/components/parameters/deletion'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/deleted_since'
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Deletions'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/deletions/undo:
    post:
      operationId: undoDeletions
      summary: Undo the selected deletions, and keep all later writes
      parameters:
        - $ref: '#/components/parameters/deletion'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/deleted_since'
      responses:
        '200':
          description: These deletions are durably undone.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Deletions'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/deletions/period:
    put:
      operationId: setUndoPeriod
      summary: Set the time for which a deletion can be undone
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [period]
              properties:
                period: {type: string, description: A duration such as 30d.}
      responses:
        '200':
          description: The setting is durable.
          content:
            application/json: {schema: {$ref: '#/components/schemas/UndoPeriod'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backups:
    post:
      operationId: backUpData
      summary: Copy a new snapshot of all data, and the named snapshots, to another object store
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [destination]
              properties:
                destination: {type: string, description: The URL of an object store that is empty or holds the previous backup.}
      responses:
        '200':
          description: The backup is complete.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Backup'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/devices:
    get:
      operationId: listDevices
      summary: The health of the devices and their collectors, in the order of their names
      parameters:
        - {name: prefix, in: query, description: The start of the names of the devices., schema: {type: string}}
        - {name: state, in: query, schema: {type: array, items: {$ref: '#/components/schemas/DeviceState'}}}
      responses:
        '200':
          description: The selected devices, and the collectors of those with the prefix.
          content:
            application/json:
              schema:
                type: object
                required: [devices, collectors]
                properties:
                  devices: {type: array, items: {$ref: '#/components/schemas/Device'}}
                  collectors: {type: array, items: {$ref: '#/components/schemas/Collector'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/collectors:
    delete:
      operationId: forgetCollector
      summary: Remove a collector that is down, with the devices that no other one has
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
      responses:
        '200':
          description: The collector is no longer listed.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      operationId: getStatus
      summary: The state of the cluster, and its problems
      responses:
        '200':
          description: The result.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Status'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/sign-in:
    get:
      operationId: beginSignIn
      summary: The authorization URL of the node's OpenID Connect provider, or 404 without one
      security: []
      responses:
        '200':
          description: The caller adds state, redirect_uri and a PKCE challenge.
          content:
            application/json: {schema: {type: object, required: [authorization_url], properties: {authorization_url: {type: string}}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: completeSignIn
      summary: Redeem an authorization code at the provider
      security: []
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [code, code_verifier, redirect_uri]
              properties: {code: {type: string}, code_verifier: {type: string}, redirect_uri: {type: string}}
      responses:
        '200':
          description: The ID token of a user who has a grant.
          content:
            application/json: {schema: {type: object, required: [token], properties: {token: {type: string}}}}
        default: {$ref: '#/components/responses/Error'}
  /api/v2/write:
    post:
      operationId: writeLineProtocol
      summary: Store line protocol from an InfluxDB 2 client
      parameters:
        - {name: bucket, in: query, schema: {type: string}, description: DATABASE or DATABASE/POLICY.}
        - {name: org, in: query, schema: {type: string}, description: A stream refuses another organization than the one that created it.}
        - $ref: '#/components/parameters/precision'
      requestBody: {$ref: '#/components/requestBodies/LineProtocol'}
      responses:
        '204': {description: Every point is durable.}
        default: {$ref: '#/components/responses/Error'}
  /write:
    post:
      operationId: writeLineProtocolVersion1
      summary: Store line protocol from an InfluxDB 1 client
      parameters:
        - {name: db, in: query, schema: {type: string}, description: The first part of the stream names.}
        - {name: rp, in: query, schema: {type: string, default: autogen}, description: The retention policy.}
        - $ref: '#/components/parameters/precision'
      requestBody: {$ref: '#/components/requestBodies/LineProtocol'}
      responses:
        '204': {description: Every point is durable.}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Required by a cluster that uses TLS.}
  requestBodies:
    LineProtocol:
      required: true
      content:
        text/plain: {schema: {type: string}}
  responses:
    Error:
      description: 429 and 503 are retryable. 400, 401, 403, 404, 409, 413 and 500 are not.
      content:
        application/json: {schema: {$ref: '#/components/schemas/Error'}}
  parameters:
    attempt:
      name: Phasordb-Attempt
      in: header
      schema: {type: string}
      example: producer=8127391&number=1790000000000000000
      description: >-
        Makes the request take effect only once in all of its attempts. `producer` is a random number for each
        sequence of requests, and `number` is the Unix time in nanoseconds of the request's first attempt.
    stream:
      name: stream
      in: query
      schema: {type: array, items: {type: string}}
      description: A stream name.
    id:
      name: id
      in: query
      schema: {type: array, items: {type: string, format: uuid}}
      description: A stream ID.
    prefix:
      name: prefix
      in: query
      schema: {type: string}
      description: Selects the names that start with this text.
    search:
      name: search
      in: query
      schema: {type: string}
      description: Selects the streams that have each of these words in their name or in a tag value, in any letter case. At most 64 distinct words.
    contains:
      name: contains
      in: query
      schema: {type: string}
      description: Selects the names that contain this text, in any letter case.
    tag:
      name: tag
      in: query
      schema: {type: array, items: {type: string}}
      description: KEY=VALUE, or a comparison with !=, <, <=, > or >=, which subscribe and changes refuse. Selects the streams whose tag satisfies it.
    start:
      name: start
      in: query
      schema: {type: string}
      description: Inclusive. Unix nanoseconds, RFC 3339, or a form such as now-5m. The default is unbounded.
    end:
      name: end
      in: query
      schema: {type: string}
      description: Exclusive, in the forms of start.
    width:
      name: width
      in: query
      schema: {type: string}
      description: Nanoseconds, or a form such as 500ms. Windows are anchored at start.
    max_windows:
      name: max_windows
      in: query
      schema: {type: integer, minimum: 1}
      description: Instead of width. Selects a power-of-two width, and widens the interval to multiples of it.
    precision:
      name: precision
      in: query
      schema: {type: string, enum: [ns, us, ms, s, m, h], default: ns}
    time_unit:
      name: time_unit
      in: query
      schema: {type: string, enum: [s, ms, us, ns]}
      description: The unit of times that are numbers. The default is ns. It does not affect durations or the result.
    quantity:
      name: quantity
      in: query
      schema: {type: array, items: {type: string}}
      description: '[LABEL=]EXPRESSION, such as angle_difference("a/angle", "b/angle"). Quantities follow the selected streams.'
    exclude_status:
      name: exclude_status
      in: query
      schema: {type: string}
      description: Excludes the samples whose status word has a bit of this mask. bad is 0xE000, and none is 0. The default is bad, except for stored points in raw, batch/raw and join. auto applies that default to those too. A single point is marked instead of excluded.
    count_streams:
      name: count_streams
      in: query
      schema: {type: boolean, enum: [true]}
      description: Adds the column stream_count to the windows of an aggregate, with the number of streams that have a valid sample in each.
    count_flagged:
      name: count_flagged
      in: query
      schema: {type: boolean, enum: [true]}
      description: Adds the column flagged to the windows of stored streams, and the windows that have only flagged samples. For points, it adds a warning that counts the flagged ones.
    mean:
      name: mean
      in: query
      schema: {type: string, enum: [auto, circular, arithmetic], default: auto}
      description: The mean and the standard deviation of angles. auto is circular in the windows that may contain a wrap.
    relative_to:
      name: relative_to
      in: query
      schema: {type: string, enum: [nominal, median]}
      description: Makes the threshold a fraction of each stream's tag nominal, or of its median level.
    resampling_rate:
      name: rate
      in: query
      schema: {type: string}
      description: Resamples to this many points per second, such as 30, 0.1 or 1/60.
    interpolation:
      name: interpolation
      in: query
      schema: {type: string, enum: [auto, mean, lowpass, linear, previous], default: auto}
      description: The method of resampling. auto is a low-pass filter without overshoot for a stream that is faster than rate, and otherwise linear.
    max_gap:
      name: max_gap
      in: query
      schema: {type: string}
      description: The largest distance between consecutive points of an excursion or an interpolation, in the forms of width. The default is 10 sample periods.
    tolerance:
      name: tolerance
      in: query
      schema: {type: string}
      description: The largest distance between the points in a row, in the forms of width. The default is 0.
    apply_to:
      name: apply_to
      in: query
      schema: {type: string, enum: [quantities]}
      description: Limits tolerance and exclude_status to the quantities, so that the other columns have their stored points and times.
    trigger:
      name: trigger
      in: query
      schema: {type: string}
      description: The trigger time of a COMTRADE record, in the forms of start. The default is its first sample.
    time:
      name: time
      in: query
      required: true
      schema: {type: string}
      description: In the forms of start.
    direction:
      name: direction
      in: query
      schema: {type: string, enum: [closest, forward, backward], default: closest}
      description: forward is at or after time. backward is strictly before it.
    above:
      name: above
      in: query
      schema: {type: number}
      description: Matches the finite values strictly above this one.
    below:
      name: below
      in: query
      schema: {type: number}
      description: Instead of above.
    rate:
      name: rate
      in: query
      required: true
      schema: {type: number}
      description: The nominal points per second. A ratio such as 1/60 is also accepted.
    expected_rate:
      name: rate
      in: query
      schema: {type: number}
      description: The expected points per second. The default is the tag rate of each stream.
    stopped_after:
      name: stopped_after
      in: query
      schema: {type: string}
      description: The duration without a point from which a stream has stopped. The default is 10 sample periods, and at least 5 s.
    worst_limit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 100000}
      description: Lists only this many of the worst streams.
    order:
      name: order
      in: query
      schema: {type: string, enum: [depth, onset], default: depth}
      description: The order of the streams of an event.
    ranges:
      name: ranges
      in: query
      schema: {type: string}
      description: FIRST-LAST keeps only the selected streams in those hash ranges. The partitions of a scan use it.
    snapshot_id:
      name: snapshot_id
      in: query
      schema: {type: string}
      description: The query fails unless its snapshot has this ID. The partitions of a scan use it, because a name can be reused.
    layout:
      name: layout
      in: query
      schema: {type: string, enum: [rows, arrays], default: rows}
      description: With arrays, a row of Arrow has lists of consecutive times and values of one stream.
    partition_rows:
      name: partition_rows
      in: query
      schema: {type: integer, minimum: 1, default: 8000000}
      description: The approximate size of a partition.
    expires_in:
      name: expires_in
      in: query
      schema: {type: string, default: 6h}
      description: The duration after which the cluster deletes the scan's snapshot, up to 7 days.
    max_gaps:
      name: max_gaps
      in: query
      schema: {type: integer, default: 1000}
      description: The number of gaps to list for each stream.
    limit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 100000, default: 1000}
      description: The number of streams to list.
    after:
      name: after
      in: query
      schema: {type: string}
      description: The name of the last stream of the previous page.
    unknown:
      name: unknown
      in: query
      description: Omits the listed streams that do not exist, instead of replying 404.
      schema: {type: string, enum: [omit]}
    after_id:
      name: after_id
      in: query
      schema: {type: string, format: uuid}
      description: The ID of that stream, if names are not unique.
    deletion:
      name: deletion
      in: query
      schema: {type: array, items: {type: string}}
      description: The ID of a deletion.
    deleted_since:
      name: since
      in: query
      schema: {type: string}
      description: Selects the deletions that were made at or after this time.
    run:
      name: run
      in: query
      schema: {type: string}
      description: The ID of a run, whose stored points are returned instead of the preferred ones.
    snapshot:
      name: snapshot
      in: query
      schema: {type: string}
      description: The name of a snapshot to read instead of the live streams.
    format:
      name: format
      in: query
      schema: {type: string, enum: [json, csv, arrow, parquet, comtrade], default: json}
      description: Each query lists its media types. Only raw, windows and join have comtrade.
    time_format:
      name: time_format
      in: query
      schema: {type: string, enum: [rfc3339, ns], default: rfc3339}
      description: The form of times in CSV.
  schemas:
    AuditEntry:
      type: object
      required: [time, action]
      properties:
        time: {type: integer, format: int64}
        action: {type: string}
        actor: {type: string}
        address: {type: string}
        via: {type: string}
        server: {type: string}
        error: {type: string}
        details: {type: object, additionalProperties: {type: string}}
    Time: {type: integer, format: int64, description: Unix nanoseconds.}
    Value:
      oneOf:
        - {type: number, format: double}
        - {type: string, enum: [NaN, Infinity, -Infinity]}
    OptionalValue:
      nullable: true
      oneOf:
        - {type: number, format: double}
        - {type: string, enum: [NaN, Infinity, -Infinity]}
    Tags: {type: object, additionalProperties: {type: string}}
    Error:
      type: object
      additionalProperties: false
      required: [code, message, retryable, may_be_stored]
      properties:
        code: {type: string, enum: [invalid, too_large, not_found, exists, unauthorized, forbidden, not_owner, journal_full, overloaded, unavailable, data_loss]}
        message: {type: string}
        retryable: {type: boolean}
        may_be_stored: {type: boolean}
        error: {type: string, description: A copy of message. Only the InfluxDB endpoints have it.}
    Write:
      type: object
      additionalProperties: false
      required: [streams]
      properties:
        streams: {type: array, items: {$ref: '#/components/schemas/StreamWrite'}}
    StreamWrite:
      type: object
      additionalProperties: false
      required: [name, times, values]
      properties:
        name: {type: string}
        id: {type: string, format: uuid}
        tags: {$ref: '#/components/schemas/Tags'}
        times: {type: array, items: {$ref: '#/components/schemas/Time'}}
        values: {type: array, items: {$ref: '#/components/schemas/Value'}}
    WriteResult:
      type: object
      additionalProperties: false
      required: [point_count]
      properties:
        point_count: {type: integer, format: int64}
    DeleteResult:
      type: object
      additionalProperties: false
      required: [stream_count]
      properties:
        stream_count: {type: integer, format: int64}
    Points:
      type: object
      additionalProperties: false
      required: [times, values]
      properties:
        name: {type: string}
        times: {type: array, items: {$ref: '#/components/schemas/Time'}}
        values: {type: array, items: {$ref: '#/components/schemas/Value'}}
    PointsBatch:
      type: object
      additionalProperties: false
      required: [streams]
      properties:
        streams: {type: array, items: {$ref: '#/components/schemas/Points'}}
    Windows:
      type: object
      additionalProperties: false
      required: [times, count, min, mean, max, stddev, non_finite]
      properties:
        name: {type: string}
        width: {type: integer, format: int64}
        times: {type: array, items: {$ref: '#/components/schemas/Time'}}
        count: {type: array, items: {type: integer, format: int64}}
        min: {type: array, items: {$ref: '#/components/schemas/Value'}}
        mean: {type: array, items: {$ref: '#/components/schemas/Value'}}
        max: {type: array, items: {$ref: '#/components/schemas/Value'}}
        stddev: {type: array, items: {$ref: '#/components/schemas/Value'}}
        non_finite: {type: array, items: {type: integer, format: int64}}
        flagged: {type: array, items: {type: integer, format: int64}, description: Only with count_flagged.}
    WindowsBatch:
      type: object
      additionalProperties: false
      required: [streams]
      properties:
        streams: {type: array, items: {$ref: '#/components/schemas/Windows'}}
    Join:
      type: object
      additionalProperties: false
      required: [times, streams]
      properties:
        times: {type: array, items: {$ref: '#/components/schemas/Time'}}
        streams: {type: array, items: {$ref: '#/components/schemas/JoinColumn'}}
    JoinColumn:
      type: object
      additionalProperties: false
      required: [name, values]
      properties:
        name: {type: string}
        values: {type: array, items: {$ref: '#/components/schemas/OptionalValue'}}
    SinglePoints:
      type: object
      additionalProperties: false
      required: [streams]
      properties:
        streams: {type: array, items: {$ref: '#/components/schemas/SinglePoint'}}
    SinglePoint:
      type: object
      additionalProperties: false
      required: [name, time, value]
      properties:
        name: {type: string}
        time: {type: integer, format: int64, nullable: true}
        value: {$ref: '#/components/schemas/OptionalValue'}
        flagged: {type: boolean, nullable: true, description: 'Whether the status word of the point is bad, or null without one. Only if a selected stream has a status stream.'}
    Changes:
      type: object
      required: [changes]
      properties:
        warnings: {$ref: '#/components/schemas/Warnings'}
        changes:
          type: array
          items:
            type: object
            required: [name, start, end]
            properties:
              name: {type: string}
              start: {type: integer, format: int64}
              end: {type: integer, format: int64}
    Conflicts:
      type: object
      required: [conflicts]
      properties:
        conflicts:
          type: array
          items:
            type: object
            required: [name, start, end, count, runs]
            properties:
              name: {type: string}
              start: {type: integer, format: int64}
              end: {type: integer, format: int64}
              count: {type: integer, format: int64}
              runs:
                type: array
                items: {type: object, required: [id, preferred], properties: {id: {type: string}, preferred: {type: boolean}}}
    Excursions:
      type: object
      additionalProperties: false
      required: [excursions]
      properties:
        excursions: {type: array, items: {$ref: '#/components/schemas/Excursion'}}
        warnings: {$ref: '#/components/schemas/Warnings'}
    Events:
      type: object
      additionalProperties: false
      required: [events]
      properties:
        warnings: {$ref: '#/components/schemas/Warnings'}
        events:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [start, end, streams]
            properties:
              start: {$ref: '#/components/schemas/Time'}
              end: {$ref: '#/components/schemas/Time'}
              streams: {type: array, items: {$ref: '#/components/schemas/EventStream'}}
    EventStream:
      type: object
      additionalProperties: false
      required: [name, first, last, count, extreme, depth]
      properties:
        name: {type: string}
        first: {$ref: '#/components/schemas/Time'}
        last: {$ref: '#/components/schemas/Time'}
        count: {type: integer, format: int64}
        extreme: {$ref: '#/components/schemas/Value'}
        depth: {$ref: '#/components/schemas/Value'}
        nominal: {$ref: '#/components/schemas/Value'}
        extreme_per_unit: {$ref: '#/components/schemas/Value'}
    Aggregate:
      type: object
      additionalProperties: false
      required: [times, count, min, mean, median, max, spread]
      properties:
        times: {type: array, items: {$ref: '#/components/schemas/Time'}}
        stream_count: {type: array, items: {type: integer, format: int64}, description: Only with count_streams.}
        count: {type: array, items: {type: integer, format: int64}}
        min: {type: array, items: {$ref: '#/components/schemas/Value'}}
        mean: {type: array, items: {$ref: '#/components/schemas/Value'}}
        median: {type: array, items: {$ref: '#/components/schemas/Value'}}
        max: {type: array, items: {$ref: '#/components/schemas/Value'}}
        spread: {type: array, items: {$ref: '#/components/schemas/Value'}}
    Quality:
      type: object
      additionalProperties: false
      required: [match_count, streams]
      properties:
        match_count: {type: integer, description: The number of streams with a problem.}
        warnings: {$ref: '#/components/schemas/Warnings'}
        streams:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, state, lost_fraction, last, expected, received, flagged, non_finite, gap_count]
            properties:
              name: {type: string}
              state: {type: string, enum: [stopped, gaps, flagged, non_finite]}
              lost_fraction: {type: number}
              last: {type: integer, format: int64, nullable: true}
              expected: {type: integer, format: int64}
              received: {type: integer, format: int64}
              flagged: {type: integer, format: int64}
              non_finite: {type: integer, format: int64}
              gap_count: {type: integer, format: int64}
    Scan:
      type: object
      additionalProperties: false
      required: [snapshot, stream_count, partitions]
      properties:
        snapshot: {type: string}
        expires: {$ref: '#/components/schemas/Time'}
        stream_count: {type: integer}
        partitions:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [path, start, end, stream_count, estimated_row_count]
            properties:
              path: {type: string, description: The path and the parameters of a query that any node answers as Arrow.}
              owner: {type: string, description: The address of the node that owned most of the streams.}
              start: {$ref: '#/components/schemas/Time'}
              end: {$ref: '#/components/schemas/Time'}
              stream_count: {type: integer}
              estimated_row_count: {type: integer, format: int64}
    Warnings:
      type: array
      items:
        type: object
        required: [code, message]
        properties:
          code: {type: string, enum: [bad_status, flagged_samples, not_evaluated, unpaired_points, lost_frames, mean_omitted, expired, partial_snapshot, conflicts, tags_changed]}
          name: {type: string}
          count: {type: integer, format: int64}
          message: {type: string}
    Excursion:
      type: object
      additionalProperties: false
      required: [name, first, last, count, extreme]
      properties:
        name: {type: string}
        first: {$ref: '#/components/schemas/Time'}
        last: {$ref: '#/components/schemas/Time'}
        count: {type: integer, format: int64}
        extreme: {$ref: '#/components/schemas/Value'}
        nominal: {$ref: '#/components/schemas/Value'}
        extreme_per_unit: {$ref: '#/components/schemas/Value'}
    Completeness:
      type: object
      additionalProperties: false
      required: [streams]
      properties:
        streams: {type: array, items: {$ref: '#/components/schemas/StreamCompleteness'}}
    StreamCompleteness:
      type: object
      additionalProperties: false
      required: [name, expected, received, non_finite, gap_count, gaps]
      properties:
        name: {type: string}
        expected: {type: integer, format: int64}
        received: {type: integer, format: int64}
        non_finite: {type: integer, format: int64}
        gap_count: {type: integer, format: int64}
        flagged: {type: integer, format: int64, description: The points with a bad status word. They do not count as received. Only if a selected stream has a status stream.}
        gaps: {type: array, items: {$ref: '#/components/schemas/Gap'}}
    Gap:
      type: object
      additionalProperties: false
      required: [start, end, missing]
      properties:
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        missing: {type: integer, format: int64}
    Streams:
      type: object
      additionalProperties: false
      required: [match_count, streams]
      properties:
        match_count: {type: integer, format: int64}
        streams: {type: array, items: {$ref: '#/components/schemas/Stream'}}
    Stream:
      type: object
      additionalProperties: false
      required: [name, id, tags]
      properties:
        name: {type: string}
        id: {type: string, format: uuid}
        tags: {$ref: '#/components/schemas/Tags'}
    TimeInput:
      nullable: true
      oneOf:
        - $ref: '#/components/schemas/Time'
        - {type: string, description: Any form of the parameter start.}
    SnapshotRequest:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$'}
        streams: {type: array, items: {type: string}}
        ids: {type: array, items: {type: string, format: uuid}}
        prefix: {type: string}
        contains: {type: string}
        tags: {$ref: '#/components/schemas/Tags'}
        tag_conditions: {type: array, items: {type: string}, description: Values of the parameter tag.}
        start: {$ref: '#/components/schemas/TimeInput'}
        end: {$ref: '#/components/schemas/TimeInput'}
    Snapshot:
      type: object
      additionalProperties: false
      required: [name, created, partial, start, end]
      properties:
        name: {type: string}
        created: {$ref: '#/components/schemas/Time'}
        partial: {type: boolean, description: It is a copy of some streams or of an interval.}
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        stream_count: {type: integer, format: int64}
        point_count: {type: integer, format: int64}
        size_bytes: {type: integer, format: int64, description: The stored data that it holds and the live streams do not.}
    Snapshots:
      type: object
      additionalProperties: false
      required: [snapshots]
      properties:
        snapshots: {type: array, items: {$ref: '#/components/schemas/Snapshot'}}
    DeletedSnapshot:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {type: string}
    Deletions:
      type: object
      additionalProperties: false
      required: [deletions]
      properties:
        deletions: {type: array, items: {$ref: '#/components/schemas/Deletion'}}
    Deletion:
      type: object
      additionalProperties: false
      required: [deletion, time, name, id, start, end, whole_stream]
      properties:
        deletion: {type: string, description: Its ID.}
        time: {$ref: '#/components/schemas/Time'}
        name: {type: string, description: It is empty if the name of the stream is unknown.}
        id: {type: string, format: uuid}
        start: {$ref: '#/components/schemas/Time'}
        end: {$ref: '#/components/schemas/Time'}
        whole_stream: {type: boolean}
    UndoPeriod:
      type: object
      additionalProperties: false
      required: [undo_period]
      properties:
        undo_period: {type: integer, format: int64}
    Backup:
      type: object
      additionalProperties: false
      required: [snapshot_time, copied_object_count, copied_bytes, deleted_object_count]
      properties:
        snapshot_time: {$ref: '#/components/schemas/Time'}
        copied_object_count: {type: integer, format: int64}
        copied_bytes: {type: integer, format: int64}
        deleted_object_count: {type: integer, format: int64}
    DeviceState: {type: string, enum: [ok, invalid, silent, never_connected]}
    Device:
      type: object
      additionalProperties: false
      required: [name, state, last_frame, latency, missing_fraction, flagged_fraction, detail, collectors]
      properties:
        name: {type: string}
        state: {$ref: '#/components/schemas/DeviceState'}
        last_frame: {type: integer, format: int64, nullable: true, description: The arrival time of the last data frame.}
        latency: {type: integer, format: int64, nullable: true, description: 'The arrival time of the last decoded frame minus its timestamp, in nanoseconds.'}
        missing_fraction: {type: number, description: The share of the frames that the timestamps skipped in the last 10 s.}
        flagged_fraction: {type: number, description: The share of the status words that were bad in the last 10 s.}
        detail: {type: string, description: The cause of a state other than ok.}
        collectors:
          type: array
          items:
            type: object
            required: [name, state]
            properties:
              name: {type: string}
              state: {type: string, enum: [ok, invalid, silent, never_connected, down], description: 'That of the device at this collector, unless it is down.'}
    Collector:
      type: object
      additionalProperties: false
      required: [name, state, last_report, device_count, spool_bytes]
      properties:
        name: {type: string}
        state: {type: string, enum: [ok, down]}
        last_report: {type: integer, format: int64, nullable: true}
        device_count: {type: integer}
        spool_bytes: {type: integer, format: int64, description: The size of its files with unacknowledged frames.}
    DeviceCounts:
      type: object
      additionalProperties: false
      description: Absent without collectors, and while their states are unknown.
      required: [ok, invalid, silent, never_connected, collector_count, down_collector_count]
      properties:
        ok: {type: integer}
        invalid: {type: integer}
        silent: {type: integer}
        never_connected: {type: integer}
        collector_count: {type: integer}
        down_collector_count: {type: integer}
    Status:
      type: object
      additionalProperties: false
      required: [healthy, ready, stale, cluster_id, revision, reported_by, format_version, finalization_pending, finalization_held, retention, undo_period, ranges, nodes, down_nodes, takeovers, replicas, coordinators, voters, tolerances, quarantines, pins, problems, advisories, events]
      properties:
        healthy: {type: boolean, description: 'No node is down, and there is no problem other than those of devices and collectors.'}
        ready: {type: boolean, description: Every range is serving.}
        stale: {type: boolean, description: The reporting node could not confirm that it knows the current nodes and replicas.}
        cluster_id: {type: string}
        revision: {type: integer, format: int64}
        reported_by: {type: string}
        format_version: {type: integer, format: int64}
        finalization_pending: {type: boolean, description: The reporting node supports a higher format version.}
        finalization_held: {type: boolean, description: An operator has put the automatic finalization on hold.}
        retention: {type: integer, format: int64, description: 'The raw age of the retention rule of the empty prefix, if that has no statistics, or 0.'}
        retention_rules:
          type: array
          description: In the order of their prefixes. The durations are in nanoseconds, and an age of 0 is unlimited.
          items:
            type: object
            required: [prefix, raw_age, statistics_width, statistics_age]
            properties:
              prefix: {type: string}
              raw_age: {type: integer, format: int64}
              statistics_width: {type: integer, format: int64, description: It is 0 without statistics.}
              statistics_age: {type: integer, format: int64}
        undo_period: {type: integer, format: int64, description: The time in nanoseconds for which a deletion can be undone.}
        ranges: {$ref: '#/components/schemas/RangeCounts'}
        nodes: {type: array, items: {$ref: '#/components/schemas/Node'}}
        down_nodes: {type: array, items: {$ref: '#/components/schemas/DownNode'}}
        takeovers: {type: array, items: {$ref: '#/components/schemas/Takeover'}}
        replicas: {type: array, items: {$ref: '#/components/schemas/Replica'}}
        coordinators: {type: array, items: {$ref: '#/components/schemas/Coordinator'}}
        down_coordinators: {type: array, items: {type: string}}
        voters: {type: array, items: {$ref: '#/components/schemas/Voter'}, description: "The voting members of the config store, by etcd's own list."}
        tolerances: {type: array, items: {$ref: '#/components/schemas/Tolerance'}, description: What each kind of failure would do now. It is empty if the status is stale.}
        events: {type: array, items: {$ref: '#/components/schemas/ClusterEvent'}, description: 'The latest 200, oldest first.'}
        object_stores: {type: array, items: {$ref: '#/components/schemas/ObjectStore'}, description: Absent unless the cluster has had several.}
        quarantines: {type: array, items: {$ref: '#/components/schemas/Quarantine'}}
        devices: {$ref: '#/components/schemas/DeviceCounts'}
        pins: {type: array, items: {$ref: '#/components/schemas/SegmentPin'}}
        problems: {type: array, items: {$ref: '#/components/schemas/Problem'}}
        advisories:
          type: array
          description: Weaknesses of the cluster's layout. They do not affect healthy.
          items: {$ref: '#/components/schemas/Problem'}
    Voter:
      type: object
      additionalProperties: false
      required: [name, endpoint, location, state]
      properties:
        name: {type: string}
        endpoint: {type: string}
        location: {type: string}
        state: {type: string, enum: [running, waiting, unreachable]}
    Tolerance:
      type: object
      additionalProperties: false
      required: [failure, outcome, reason]
      properties:
        failure: {type: string, enum: [machine, site, site_and_machine]}
        outcome: {type: string, enum: [continues, needs_operator, loses_data]}
        reason: {type: string}
    RangeCounts:
      type: object
      additionalProperties: false
      required: [total, serving, replaying, unowned, unavailable]
      properties:
        total: {type: integer, format: int64}
        serving: {type: integer, format: int64}
        replaying: {type: integer, format: int64}
        unowned: {type: integer, format: int64}
        unavailable: {type: integer, format: int64}
    DownNode:
      type: object
      additionalProperties: false
      required: [name, address, reachable, problem]
      properties:
        name: {type: string}
        address: {type: string}
        reachable: {type: boolean, description: 'The process runs, and waits to join the cluster.'}
        problem: {$ref: '#/components/schemas/Problem'}
    Node:
      type: object
      additionalProperties: false
      required: [name, address, location, restriction, journal, group, draining, reachable, points_per_second, range_count, replaying_range_count, accepted_point_count, buffered_bytes, unflushed_journal_bytes, replayed_bytes, flush_count, version, commit, max_format_version]
      properties:
        name: {type: string}
        address: {type: string}
        location: {type: string}
        restriction: {type: string, enum: [none, excluded, probation, standby]}
        journal: {type: string}
        group: {type: string}
        draining: {type: boolean}
        reachable: {type: boolean}
        points_per_second: {type: number}
        range_count: {type: integer, format: int64}
        replaying_range_count: {type: integer, format: int64}
        accepted_point_count: {type: integer, format: int64}
        buffered_bytes: {type: integer, format: int64}
        unflushed_journal_bytes: {type: integer, format: int64}
        replayed_bytes: {type: integer, format: int64}
        flush_count: {type: integer, format: int64}
        version: {type: string, description: 'It is first-release for a server that reports none, and empty for an unreachable one.'}
        commit: {type: string}
        max_format_version: {type: integer, format: int64}
    Takeover:
      type: object
      additionalProperties: false
      required: [node, journal, state, unassigned_range_count, replaying_range_count, retained_bytes, survivors]
      properties:
        node: {type: string}
        journal: {type: string}
        state: {type: string, enum: [sealing, sealed, handoff]}
        unassigned_range_count: {type: integer, format: int64}
        replaying_range_count: {type: integer, format: int64}
        retained_bytes: {type: integer, format: int64}
        survivors: {type: object, additionalProperties: {type: integer}}
    Replica:
      type: object
      additionalProperties: false
      required: [group, address, location, rebuilding, draining, reachable, member, used_bytes, quota_bytes, segment_count, missing_record_count, abstaining_journal_count, excluded, version, commit, max_format_version]
      properties:
        group: {type: string}
        address: {type: string}
        location: {type: string}
        rebuilding: {type: boolean}
        draining: {type: boolean}
        reachable: {type: boolean}
        member: {type: integer, format: int64}
        used_bytes: {type: integer, format: int64}
        quota_bytes: {type: integer, format: int64}
        segment_count: {type: integer, format: int64}
        missing_record_count: {type: integer, format: int64}
        excluded: {type: boolean, description: 'A promotion has excluded the replica, which has not caught up since.'}
        abstaining_journal_count: {type: integer, format: int64}
        version: {type: string}
        commit: {type: string}
        max_format_version: {type: integer, format: int64}
    Coordinator:
      type: object
      additionalProperties: false
      required: [address, location, version, commit, max_format_version]
      properties:
        address: {type: string, description: It is empty for the first release.}
        location: {type: string}
        version: {type: string}
        commit: {type: string}
        max_format_version: {type: integer, format: int64}
    ObjectStore:
      type: object
      additionalProperties: false
      required: [site, state, copied_range_count, copied_bytes]
      properties:
        site: {type: string}
        state: {type: string, enum: [synchronized, joining, absent]}
        copied_range_count: {type: integer, format: int64, description: The ranges whose older objects a joining store has received.}
        copied_bytes: {type: integer, format: int64}
        reason: {type: string, description: Why an absent store has left or cannot join.}
    Quarantine:
      type: object
      additionalProperties: false
      required: [host, node, state, cause, reason, level, start, end]
      properties:
        host: {type: string}
        node: {type: string, description: The node that failed. An exclusion covers its whole host.}
        state: {type: string, enum: [none, excluded, probation], description: It is none if the cluster needs the node's capacity.}
        cause: {type: string, enum: [slow, failed]}
        reason: {type: string}
        level: {type: integer, format: int64, description: 'Each failure raises it, which doubles the exclusion.'}
        start: {type: integer, format: int64, description: The time of the last failure in Unix nanoseconds.}
        end: {type: integer, format: int64, description: The end of the exclusion or the probation in Unix nanoseconds.}
    ClusterEvent:
      type: object
      additionalProperties: false
      required: [time, kind, node, cause, range_count]
      properties:
        time: {type: integer, format: int64, description: 'When a coordinator observed the change, in Unix nanoseconds.'}
        kind: {type: string, enum: [join, handoff, leave, failure, exclusion]}
        node: {type: string, description: It is empty for a rebalancing that took ranges from several nodes.}
        cause: {type: string}
        range_count: {type: integer, format: int64, description: The number of ranges that left the node.}
    SegmentPin:
      type: object
      additionalProperties: false
      required: [journal, writer, owner, first_sequence, last_sequence, segment_count, bytes, range]
      properties:
        journal: {type: string}
        writer: {type: string}
        owner: {type: string}
        first_sequence: {type: integer, format: int64}
        last_sequence: {type: integer, format: int64}
        segment_count: {type: integer, format: int64}
        bytes: {type: integer, format: int64}
        range: {type: integer, format: int64}
    Problem:
      type: object
      additionalProperties: false
      required: [severity, code, message, action]
      properties:
        severity: {type: string, enum: [critical, warning]}
        code: {type: string}
        message: {type: string}
        action: {type: string}
