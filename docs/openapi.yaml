openapi: 3.1.0
info:
  title: Sowatch tracker
  version: 0.5.0
  description: >
    The admin API, and the exchange over HTTPS. Any tracker answers any request.
    `x-access` is the least role that an operation needs: public, service (a web gateway), account, server, or by default operator.
    Source ids are strings, and so is any integer beyond 2^53.

    A write is acknowledged once a majority of the control group has it on disk. After a timeout or 503,
    its outcome is unknown, and it may be repeated with the same two headers (see /v1/revision).

    A read of titles or policy has every write that was acknowledged before it, or gets 503.
    With `allow_stale`, a tracker answers from its own copy instead.

    A busy tracker answers 503 with `Retry-After`. It drops a read or a poll whose client has closed its half of the connection.
servers:
  - url: http://127.0.0.1:7402
security:
  - credential: []
paths:
  /health:
    get:
      summary: The process runs.
      x-access: public
      security: []
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Error'}
  /ready:
    get:
      summary: Every local replica is in service.
      x-access: public
      security: []
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        '503': {description: Not ready. The error gives the cause.}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      summary: Prometheus metrics.
      x-access: public
      security: []
      responses:
        '200':
          description: OK
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /:
    get:
      summary: The status page. It has no data, and asks for an operator's credential to fetch them.
      x-access: public
      security: []
      responses:
        '200':
          description: OK
          content: {text/html: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /status.js:
    get:
      summary: The status page's script.
      x-access: public
      security: []
      responses:
        '200':
          description: OK
          content: {text/javascript: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /status.css:
    get:
      summary: The status page's style sheet.
      x-access: public
      security: []
      responses:
        '200':
          description: OK
          content: {text/css: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      summary: Nodes, groups and hot titles. It needs no quorum.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/servers:
    get:
      summary: Every server. The status has only the first 20.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Fleet'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/trackers:
    get:
      summary: The admin URL of every member.
      description: 'Unless the response has `Sowatch-Confirmed: true`, the list may be out of date, so keep the URLs that you know.'
      x-access: service
      parameters:
        - {name: Sowatch-Time-Ms, in: header, description: "The caller's Unix time, which decides between trackers whose clocks differ.", schema: {type: integer, format: int64}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/revision:
    get:
      summary: The base revision for a write.
      description: >
        An opaque number. Send it as Sowatch-Base-Revision, with one random Sowatch-Request-Id, in every attempt at a write.
        The write then takes effect at most once. It gets 409 if, since that number, a forced recovery or another write
        has changed its subject: a title's name, a lever, a map source, a node or a split.
        `Retry-After: 0` on that response means that the write had no effect.
        A number from another founding, from a history that a rollback lost, or from before the last 16 control leaders gets 409 too.
      x-access: account
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: integer}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backup:
    get:
      summary: The catalogue, the policy and the maps.
      responses:
        '200':
          description: OK
          content: {application/zip: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/backup/confirmation:
    put:
      summary: Record that a backup has been stored, for the alert on old backups. Returns the Unix time.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: integer}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/founding:
    post:
      summary: Found a cluster on empty seeds. Until then they answer 503 on every route that is not public.
      description: >
        Send it to a seed. It commits the whole backup or nothing, and returns once the cluster accepts writes.
        A repetition with the same body succeeds if it has the same request id, or precedes the first other write.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: Sowatch-Time-Ms, in: header, description: The client's Unix time. A backup's new versions use it if the tracker's clock is behind., schema: {type: integer}}
      requestBody:
        description: A backup. Without a body, the cluster is empty.
        content: {application/zip: {schema: {type: string, format: binary}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Founding'}}}
        '409': {description: 'A seed has data (code `already_initialized`), or the seeds'' settings differ. With `Retry-After: 0`, get a new base.'}
        default: {$ref: '#/components/responses/Error'}
  /v1/founding/revision:
    get:
      summary: The base revision for a founding. A seed's restart or another founding invalidates it.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: integer}}}
        '503': {description: A seed does not answer.}
        default: {$ref: '#/components/responses/Error'}
  /v1/traffic:
    get:
      summary: Rates per second over the last 5 s, summed over the trackers that answer.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Traffic'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/reports/savings:
    get:
      summary: What viewers reported in a period. 501 without prometheus_url, and 502 if a query fails.
      parameters:
        - {name: by, in: query, schema: {enum: [isp, title, cohort]}}
        - {name: period_seconds, in: query, schema: {type: integer, default: 3600}}
        - {name: end, in: query, schema: {type: string, format: date-time}}
        - {name: timeline, in: query, schema: {type: boolean}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/SavingsReport'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/reports/savings.csv:
    get:
      summary: The same report's rows and total.
      parameters:
        - {name: by, in: query, schema: {enum: [isp, title, cohort]}}
        - {name: period_seconds, in: query, schema: {type: integer, default: 3600}}
        - {name: end, in: query, schema: {type: string, format: date-time}}
      responses:
        '200':
          description: OK
          content: {text/csv: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/directory:
    get:
      summary: The datagram addresses of every shard, its leader first.
      x-access: service
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Directory'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/join-rates:
    get:
      summary: By shard, how many descriptors a second may have no join delay.
      x-access: account
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/JoinRates'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Report one account service's requests a second by shard, under a random id. Returns its share of the rates.
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {service_id: {type: integer}, rates_by_shard_id: {type: object, additionalProperties: {type: number}}}}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/JoinRates'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/titles:
    get:
      summary: The catalogue, by name.
      parameters:
        - {name: allow_stale, in: query, description: Answer without a quorum., schema: {type: boolean}}
      x-access: account
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/CatalogueEntry'}}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Register a title, or return its entry.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Registration'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/CatalogueEntry'}}}
        '409': {description: The name has other content.}
        default: {$ref: '#/components/responses/Error'}
  /v1/titles/{name}:
    get:
      summary: One entry.
      x-access: account
      parameters:
        - {name: allow_stale, in: query, description: Answer without a quorum., schema: {type: boolean}}
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/CatalogueEntry'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Delete the title, and those that it replaced.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/TitleRecord'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/registrations:
    post:
      summary: Register up to 500 titles. Returns the entry that each name then has.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RegistrationBatch'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/CatalogueEntry'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/records:
    get:
      summary: The state of every title id.
      parameters:
        - {name: allow_stale, in: query, description: Answer without a quorum., schema: {type: boolean}}
        - {name: name, in: query, schema: {type: string}}
      x-access: account
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/TitleRecord'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/reservations:
    post:
      summary: Keep new titles from taking an id up to a record's. Returns whether its signature is valid.
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SignedTitleRecord'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/changes:
    get:
      summary: Only for servers and account services of release dc6fd203, during an upgrade.
      deprecated: true
      x-access: account
      parameters:
        - {name: after, in: query, required: true, schema: {type: integer}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object, additionalProperties: true}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/versions:
    post:
      summary: Return versions that the trackers have lost, so that they exceed them. Returns false if the signature is invalid.
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ReachedVersions'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/polls:
    post:
      summary: One page of the changes since a follower's position, or of a snapshot. A server's credential needs the follower_id server-ID, which an account service's cannot use.
      parameters:
        - name: Sowatch-Follower-State
          in: header
          description: >-
            JSON with the stored position, revocation_version and diverged_hashes, which it confirms; without it, the poll's position does.
            An account service adds its instance_id, and the previous_instance_ids that it replaces when it registers.
          schema: {type: string}
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CataloguePoll'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/CatalogueUpdate'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/diverged-records:
    post:
      summary: Report up to 500 records that the catalogue does not include. Returns the index of each that awaits the operator's decision.
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/DivergenceReport'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {type: integer}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/divergence:
    get:
      summary: The titles with writes that only followers have. While there is one, every catalogue write but a withdrawal gets 409.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/DivergedTitle'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/report-state:
    get:
      summary: What followers have reported of a divergence.
      x-access: account
      parameters:
        - $ref: '#/components/parameters/AllowStale'
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  is_incomplete: {type: boolean, description: Whether a follower may be in the middle of a large report.}
                  withdrawn_names: {type: array, items: {type: string}, description: Withdrawn or deleted on followers only.}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/import:
    post:
      summary: Adopt the writes to about 500 diverged titles, and return those titles. Repeat it until it returns none.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/DivergenceSelection'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/DivergedTitle'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/discard:
    post:
      summary: Like an import, but accept the loss of the writes.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/DivergenceSelection'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/DivergedTitle'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/unconfirmed:
    get:
      summary: The servers and account services that have not confirmed a withdrawal or revocation.
      parameters:
        - {name: allow_stale, in: query, description: Answer without a quorum., schema: {type: boolean}}
        - {name: name, in: query, description: Only the withdrawal of this title., schema: {type: string}}
        - {name: revocation_sequence, in: query, description: Only the write of the revocations with this sequence., schema: {type: integer}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/UnconfirmedFollower'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/followers/{id}:
    delete:
      summary: Stop expecting confirmations from a follower, until it polls again.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/intact-titles:
    post:
      summary: Confirm that a server has hashed these titles. For 5 s, the titles that they replaced may then expire.
      x-access: server
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/CatalogueEntry'}}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/intact-origins:
    post:
      summary: Confirm that an account service has hashed these titles on their origins. For 5 s, the titles that they replaced may then expire.
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/CatalogueEntry'}}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/metadata/{file}:
    parameters:
      - {name: file, in: path, required: true, description: 'DIGEST.manifest.gz, or DIGEST.tree, which ends with the SHA-256 of the tree.', schema: {type: string}}
    put:
      summary: Store a file of a title with origins on two trackers, in different zones if they answer. It may be repeated, and needs no write headers. A file without a title is deleted after a day.
      x-access: operator
      parameters:
        - {name: local, in: query, description: Between trackers only., schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      summary: A manifest, or up to 1 MiB of a tree. It needs no quorum.
      x-access: account
      parameters:
        - {name: offset, in: query, description: Required for a tree., schema: {type: integer}}
        - {name: length, in: query, description: Required for a tree., schema: {type: integer}}
        - {name: local, in: query, description: Between trackers only., schema: {type: boolean}}
      responses:
        '200':
          description: OK
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/origin-faults:
    post:
      summary: Report faulty origins, for the status and the alerts. It replaces the reporter's earlier report, and lasts 90 s.
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/OriginFaults'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/catalogue/unavailable-ids:
    get:
      summary: The withdrawn and deleted title ids, for a server whose credential is rejected. The bearer token is an access pass for viewer 0 and title 0.
      parameters:
        - {name: withdrawn, in: query, description: 'ID.VERSION,... These ids are included unless their record has a later version.', schema: {type: string}}
      x-access: public
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {type: integer}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/revocations:
    get:
      summary: The revoked subjects.
      parameters:
        - {name: allow_stale, in: query, description: Answer without a quorum., schema: {type: boolean}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RevocationStatus'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/revocations/lost-undos:
    post:
      summary: Report the ids of revocations that are in force although they had been undone. Their subjects are then listed as restored.
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, items: {type: string}}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/revocations/states:
    get:
      summary: A title state page of the revocations, as in docs/protocol.md. The bearer token is that of /v1/catalogue/unavailable-ids.
      parameters:
        - {name: after_revision, in: query, schema: {type: integer}}
        - {name: after_title_id, in: query, schema: {type: integer}}
      x-access: public
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/TitleStatePage'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/revocations/subjects/{subject}:
    put:
      summary: Revoke the subject of login tokens.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: subject, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RevocationStatus'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Undo that.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: subject, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RevocationStatus'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/revocations/polls:
    post:
      summary: The revocations, unless the follower has this version. Missing ones are restored unless they were undone.
      x-access: account
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                version: {type: string}
                is_stored: {type: boolean}
                missing_revocations: {type: array, maxItems: 500, items: {$ref: '#/components/schemas/Revocation'}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RevocationUpdate'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/viewer-verifications:
    post:
      summary: Whether a viewer's credential is authentic, whatever its expiry.
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {credential: {type: string}}}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/titles/{name}/location:
    get:
      summary: What a viewer at an IP address needs to start the title.
      x-access: account
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: address, in: query, required: true, description: A wildcard stands for the caller's address., schema: {type: string}}
        - {name: id, in: query, description: An earlier title of the name., schema: {type: integer}}
        - {name: include_drained, in: query, description: For a server that copies the title., schema: {type: boolean}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Location'}}}
        '410': {description: The title is withdrawn or deleted.}
        default: {$ref: '#/components/responses/Error'}
  /v1/titles/{name}/explanation:
    get:
      summary: The ranking for a viewer at an IP address. It reserves nothing.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: address, in: query, schema: {type: string}}
        - {name: peer_id, in: query, description: A current viewer in place of an address., schema: {type: string}}
        - {name: piece, in: query, schema: {type: integer}}
        - {name: reachability, in: query, schema: {$ref: '#/components/schemas/Reachability'}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Explanation'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/titles/{name}/split:
    put:
      summary: Split the title now, and keep it split for hour_count hours.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Split'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/TitleSplit'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/nodes/{id}/state:
    put:
      summary: Drain, resume or remove a tracker. The moves follow in the background.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: id, in: path, required: true, schema: {type: integer}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NodeState'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/TrackerNode'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/shard-count:
    put:
      summary: Raise the number of shards. Titles then move to the added ones.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ShardCount'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ShardCount'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/recovery:
    post:
      summary: Force the groups of lost trackers to recover, and return their ids.
      description: A request whose client has closed its connection gets 503, and has no effect.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Recovery'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/recovery/revision:
    get:
      summary: The base revision for a recovery. It needs no quorum.
      description: >
        Send it as the header Sowatch-Base-Revision. The recovery then gets 409 after a later recovery of the
        control group or change of a node's state. While that group has no leader, it gets 409 after any later write.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: integer}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy:
    get:
      summary: The policy.
      parameters:
        - {name: allow_stale, in: query, description: Answer without a quorum., schema: {type: boolean}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/writes:
    get:
      summary: One page of each subject's latest write, for a follower's copy. An unknown position starts a snapshot.
      x-access: account
      parameters:
        - {name: after, in: query, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  writes: {type: array, items: {$ref: '#/components/schemas/PolicyWrite'}}
                  position: {type: string}
                  is_snapshot: {type: boolean}
                  is_last: {type: boolean}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Report writes that a snapshot lacks. Returns those that await the operator's decision.
      x-access: account
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, maxItems: 200, items: {$ref: '#/components/schemas/PolicyWrite'}}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/PolicyWrite'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/lost-writes:
    get:
      summary: The reported policy writes and unverified revocations that await a decision.
      parameters:
        - {name: allow_stale, in: query, description: Answer without a quorum., schema: {type: boolean}}
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    command: {type: string}
                    kind: {type: string, enum: [lost, conflict, other_cluster, unverified]}
                    is_in_force: {type: boolean}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/import:
    post:
      summary: Adopt up to 500 writes of the kind lost. Returns whether more remain.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/discard:
    post:
      summary: Drop the reported writes to up to 500 subjects. Returns whether more remain.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/server-price:
    put:
      summary: Set the server price.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Price'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/peers:
    put:
      summary: Turn all peer traffic on or off.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PeerSwitch'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/rollout:
    put:
      summary: Set the share of viewers that use peers.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Rollout'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/unconfirmed:
    get:
      summary: The trackers that may lead a shard without the latest policy. Send `version` to /v1/policy/relayed on each.
      responses:
        '200':
          description: OK
          content:
            application/json:
              schema:
                type: object
                properties:
                  version: {$ref: '#/components/schemas/PolicyVersion'}
                  admin_urls: {type: array, items: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/relayed:
    put:
      summary: Make this tracker enforce a committed policy until it reaches the control group or restarts.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PolicyVersion'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: boolean}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/copy-budget:
    put:
      summary: Set how much peers may copy inside their ISPs.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CopyBudget'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/traversal:
    put:
      summary: Set how peers behind NAT are treated.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Traversal'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/excluded-sources/{id}:
    put:
      summary: Stop assigning a server or a peer.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/Int64'}}
        - {name: force, in: query, description: Accept an id that no tracker knows., schema: {type: boolean}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Undo that.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/Int64'}}
        - {name: force, in: query, description: Accept an id that no tracker knows., schema: {type: boolean}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/drained-groups/{name}:
    put:
      summary: Stop assigning the servers in a PID.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Undo that.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/withdrawn-titles/{name}:
    put:
      summary: Withdraw a title.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Undo that.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/server-only-isps/{name}:
    put:
      summary: Turn peer delivery off for an ISP.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Undo that.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/policy/server-only-titles/{name}:
    put:
      summary: Turn peer delivery off for a title and its replacements.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Undo that.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Policy'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps:
    get:
      summary: The active map's summary. maps.md describes the routes under /v1/maps and /alto.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/MapStatus'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      summary: Push or patch maps. The body is the network document, then the cost document.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: network, in: query, schema: {type: string}}
        - {name: costs, in: query, schema: {type: string}}
        - {name: network_length, in: query, schema: {type: integer}}
        - {name: isp, in: query, schema: {type: string}}
        - {name: as_version, in: query, schema: {type: integer}}
        - {name: dry_run, in: query, schema: {type: boolean}}
        - {name: max_dropped_percent, in: query, schema: {type: integer}}
        - {name: if_version, in: query, schema: {type: integer}}
        - {name: message, in: query, schema: {type: string}}
        - {name: request_id, in: query, schema: {type: integer}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {oneOf: [{$ref: '#/components/schemas/MapVersion'}, {$ref: '#/components/schemas/PushPreview'}]}}}
        '412': {description: if_version is not current.}
        '428': {description: The push exceeds max_dropped_percent.}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/version:
    get:
      summary: The active version.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/MapVersion'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/history:
    get:
      summary: The stored versions.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/MapVersion'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/diff:
    get:
      summary: The differences between two versions.
      parameters:
        - {name: from, in: query, schema: {type: integer}}
        - {name: to, in: query, schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        '200':
          description: For pids, prefixes and costs, the count of changes and up to limit of them.
          content: {application/json: {schema: {$ref: '#/components/schemas/MapChanges'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/export/{name}:
    get:
      summary: One source's map, as a file to push.
      parameters:
        - {name: name, in: path, required: true, schema: {enum: [network-map, cost-map]}}
        - {name: version, in: query, schema: {type: integer}}
        - {name: isp, in: query, schema: {type: string}}
      responses:
        '200':
          description: OK
          content:
            application/alto-networkmap+json: {schema: {type: object}}
            application/alto-costmap+json: {schema: {type: object}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/revert:
    post:
      summary: Publish an earlier version under a new number.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: to, in: query, required: true, schema: {type: integer}}
        - {name: if_version, in: query, schema: {type: integer}}
        - {name: message, in: query, schema: {type: string}}
        - {name: request_id, in: query, schema: {type: integer}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/MapVersion'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/feed:
    delete:
      summary: Remove an ISP's feed.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: isp, in: query, required: true, schema: {type: string}}
        - {name: if_version, in: query, schema: {type: integer}}
        - {name: message, in: query, schema: {type: string}}
        - {name: request_id, in: query, schema: {type: integer}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/MapVersion'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/subscription:
    put:
      summary: Follow an ALTO server.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: isp, in: query, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Subscription'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      summary: Stop following it.
      parameters:
        - $ref: '#/components/parameters/RequestId'
        - $ref: '#/components/parameters/BaseRevision'
        - {name: isp, in: query, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/replica/candidate:
    put:
      summary: Between trackers only. Store a version before its commit, from the body or from the tracker parent.
      parameters:
        - {name: tag, in: query, required: true, schema: {type: string}}
        - {name: parent, in: query, schema: {type: string}}
      requestBody:
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      summary: Between trackers only. Fetch a version while this tracker receives it.
      parameters:
        - {name: tag, in: query, required: true, schema: {type: string}}
      responses:
        '200':
          description: OK
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/replica/update:
    get:
      summary: Between trackers only. Fetch what follows a version.
      parameters:
        - {name: after, in: query, required: true, schema: {type: integer}}
        - {name: term, in: query, description: A term that the answering tracker's history must have., schema: {type: integer}}
      responses:
        '200':
          description: OK
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        '204': {description: Nothing is newer.}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/replica/history:
    get:
      summary: Between trackers only. The files of the retained versions.
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {type: array, items: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/maps/replica/history/{kind}:
    get:
      summary: Between trackers only. Fetch one of those files.
      parameters:
        - {name: kind, in: path, required: true, schema: {type: string, enum: [snapshot, delta]}}
        - {name: version, in: query, required: true, schema: {type: integer}}
      responses:
        '200':
          description: OK
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Error'}
  /alto/directory:
    get:
      summary: RFC 7285 directory.
      x-access: server
      responses:
        '200':
          description: OK
          content: {application/alto-directory+json: {schema: {type: object}}}
  /alto/network-map:
    get:
      summary: RFC 7285 network map.
      x-access: server
      responses:
        '200':
          description: OK
          content: {application/alto-networkmap+json: {schema: {type: object}}}
  /alto/cost-map:
    get:
      summary: RFC 7285 cost map.
      x-access: server
      responses:
        '200':
          description: OK
          content: {application/alto-costmap+json: {schema: {type: object}}}
  /alto/filtered-network-map:
    post:
      summary: RFC 7285 filtered network map.
      x-access: server
      requestBody:
        required: true
        content: {application/alto-networkmapfilter+json: {schema: {type: object}}}
      responses:
        '200':
          description: OK
          content: {application/alto-networkmap+json: {schema: {type: object}}}
  /alto/filtered-cost-map:
    post:
      summary: RFC 7285 filtered cost map.
      x-access: server
      requestBody:
        required: true
        content: {application/alto-costmapfilter+json: {schema: {type: object}}}
      responses:
        '200':
          description: OK
          content: {application/alto-costmap+json: {schema: {type: object}}}
  /alto/endpoint-property:
    post:
      summary: RFC 7285 endpoint property.
      x-access: server
      requestBody:
        required: true
        content: {application/alto-endpointpropparams+json: {schema: {type: object}}}
      responses:
        '200':
          description: OK
          content: {application/alto-endpointprop+json: {schema: {type: object}}}
  /alto/endpoint-cost:
    post:
      summary: RFC 7285 endpoint cost.
      x-access: server
      requestBody:
        required: true
        content: {application/alto-endpointcostparams+json: {schema: {type: object}}}
      responses:
        '200':
          description: OK
          content: {application/alto-endpointcost+json: {schema: {type: object}}}
  /alto/updates:
    post:
      summary: RFC 8895 update stream.
      x-access: server
      requestBody:
        required: true
        content: {application/alto-updatestreamparams+json: {schema: {type: object}}}
      responses:
        '200':
          description: OK
          content: {text/event-stream: {schema: {type: string}}}
  /v1/exchange:
    servers:
      - {url: 'https://tracker.example', description: The listener at exchange.address.}
      - {url: 'https://tracker.example/passes/{pass}', variables: {pass: {default: ACCESS_PASS}}, description: 'With the access pass that a demand needs, or its exchange form as in the descriptor.'}
    post:
      summary: A viewer's or server's exchange, with its own credential. protocol.md specifies every field.
      x-access: viewer
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Exchange'}}}
      responses:
        '200':
          description: A reply, which may be a refusal.
          content: {application/json: {schema: {$ref: '#/components/schemas/Reply'}}}
        '503':
          description: The tracker is starting.
        '504':
          description: No reply, as for a lost datagram. The exchange may have been applied.
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    credential: {type: http, scheme: bearer, description: The output of `sowatch token`.}
  parameters:
    RequestId: {name: Sowatch-Request-Id, in: header, required: true, description: 'New for each write, and the same in its retries. Another request with a recent id gets 409.', schema: {type: string, pattern: '^[A-Za-z0-9_-]{1,64}$'}}
    BaseRevision: {name: Sowatch-Base-Revision, in: header, required: true, description: 'From /v1/revision, /v1/recovery/revision or /v1/founding/revision.', schema: {type: integer}}
  responses:
    Error:
      description: >
        400 for bad input, 401 without a valid credential, 403 for the wrong role, 404 for an unknown name,
        409 for a conflict with another write, 428 for a write without its two headers,
        and 503 if another tracker or a later attempt may succeed.
      content: {application/json: {schema: {type: object, properties: {error: {type: string}, code: {enum: [write_headers_required, request_id_reused, already_initialized, other_founding]}}}}}
  schemas:
    Revocation:
      type: object
      properties:
        id: {type: string}
        subject: {type: string}
        signature: {type: string}
    RevocationStatus:
      type: object
      properties:
        subjects: {type: array, items: {type: string}}
        restored_subjects: {type: array, items: {type: string}}
        sequence: {type: integer}
        stored_sequence: {type: integer, description: The latest write that a follower has stored.}
    RevocationUpdate:
      type: object
      properties:
        version: {type: string}
        sequence: {type: integer}
        is_current: {type: boolean}
        revocations: {type: [array, 'null'], items: {$ref: '#/components/schemas/Revocation'}}
        pending_ids: {type: array, items: {type: string}, description: Unverified revocations that the follower keeps until the operator decides.}
        rejected_subjects: {type: array, items: {type: string}}
    Registration:
      type: object
      properties:
        name: {type: string}
        manifest_digest: {type: string}
        byte_count: {type: integer}
        piece_bytes: {type: integer}
        piece_duration_ms: {type: integer}
    JoinRates:
      type: object
      properties:
        rates_by_shard_id: {type: object, additionalProperties: {type: number}}
        shard_ids_by_title_id: {type: object, description: The shards that admit the viewers of each split or moved title., additionalProperties: {type: array, items: {type: integer}}}
    CatalogueEntry:
      type: object
      properties:
        name: {type: string}
        title: {$ref: '#/components/schemas/Title'}
        manifest_digest: {type: string}
    RegistrationBatch:
      type: object
      properties:
        titles: {type: array, items: {$ref: '#/components/schemas/Registration'}}
        replaced_retention_seconds: {type: [integer, 'null'], description: 'If set, other content replaces a title, which is deleted this much later.'}
        trees: {type: object, additionalProperties: {$ref: '#/components/schemas/Tree'}, description: 'By manifest digest, for these titles or for earlier ones. With it, titles may be empty.'}
        origins: {type: object, additionalProperties: {$ref: '#/components/schemas/Origins'}, description: 'By name, for these titles. They replace earlier ones. Store each manifest at /v1/metadata first.'}
    Origins:
      type: object
      properties:
        urls: {type: array, items: {type: string}, description: 'Of the file, master playlist or MPD on each origin. A query is sent with every file.'}
        allowed_hosts: {type: array, items: {type: string}, description: 'HOST[:PORT] or *.DOMAIN[:PORT], where redirects may lead.'}
    OriginFaults:
      type: object
      properties:
        reporter_id: {type: string}
        faults: {type: array, items: {$ref: '#/components/schemas/OriginFault'}}
    OriginFault:
      type: object
      properties:
        message: {type: string}
        has_other_source: {type: boolean}
    Tree:
      type: object
      description: The root of a title's block hashes.
      properties:
        digest: {type: string}
        header_bytes: {type: integer}
    TitleRecord:
      type: object
      properties:
        entry: {$ref: '#/components/schemas/CatalogueEntry'}
        state: {enum: [available, withdrawn, deleted]}
        deletion_epoch_second: {type: integer, description: 0 unless the title has been replaced.}
        version: {type: integer}
    SignedTitleRecord:
      type: object
      properties:
        record: {$ref: '#/components/schemas/TitleRecord'}
        signature: {type: string}
        write_ids: {type: array, items: {type: string}, description: 'The latest 16 writes to the title, oldest first.'}
        origins: {$ref: '#/components/schemas/Origins'}
        is_served: {type: boolean, description: Whether a server has had this successor of a replaced title. Omitted if false.}
        keeps_file: {type: boolean, description: 'Whether an import has deleted or replaced the title, so that servers only rename its file. Omitted if false.'}
    CataloguePosition:
      type: object
      properties:
        sequence: {type: integer}
        write_id: {type: string}
    CataloguePoll:
      type: object
      properties:
        follower_id: {type: string}
        position: {type: [object, 'null'], description: From the last page of the previous poll. Null asks for a snapshot.}
        cursor: {type: [object, 'null'], description: From the previous page.}
    CatalogueUpdate:
      type: object
      properties:
        records: {type: array, items: {$ref: '#/components/schemas/SignedTitleRecord'}}
        position: {$ref: '#/components/schemas/CataloguePosition'}
        is_snapshot: {type: boolean, description: 'On the first page, whether the pages have the whole catalogue.'}
        is_current: {type: boolean, description: False if this tracker is cut off from the control leader.}
        is_diverged: {type: boolean}
        resolution_id: {type: string, description: 'Changes with each import, discard, restore and restart of all trackers.'}
        withdrawn_entries: {type: array, items: {$ref: '#/components/schemas/CatalogueEntry'}, description: The titles of withdrawn or deleted names that no record shows as such.}
        key_id: {type: integer}
        includes_origins: {type: boolean, description: Whether the records have their origins. Release 0.4.0 omits both.}
        cluster_id: {type: string}
        sample_pass: {type: string, description: An expired access pass under the active key.}
        versions: {$ref: '#/components/schemas/ReachedVersions'}
        cursor: {type: [object, 'null'], description: Opaque. Null on the last page.}
    DivergenceReport:
      type: object
      properties:
        follower_id: {type: string}
        records: {type: array, items: {$ref: '#/components/schemas/SignedTitleRecord'}}
    DivergenceSelection:
      type: object
      properties:
        names: {type: array, items: {type: string}, description: All if omitted.}
        follower_id: {type: [string, 'null'], description: Only this follower's writes. A discard spares those that another has too.}
    DivergedTitle:
      type: object
      properties:
        name: {type: string}
        follower_ids: {type: array, items: {type: string}}
        changes: {type: array, items: {type: string}}
        conflicts: {type: array, items: {type: string}, description: Why an import keeps only the withdrawals.}
        commands: {type: array, items: {type: string}, description: 'Each repeats a write that an import leaves out, except a deletion or an undo, or stores the manifest of an adopted title with origins.'}
        enforcing_command: {type: [string, 'null'], description: Makes a reported withdrawal or deletion bind every follower that lacks it.}
    UnconfirmedFollower:
      type: object
      properties:
        follower_id: {type: string}
        last_poll_epoch_second: {type: integer, description: Up to an hour early. 0 if it has never polled.}
        names: {type: array, items: {type: string}, description: The latest 10 titles that it may still deliver.}
        lacks_revocation: {type: boolean}
        address: {type: [string, 'null'], description: From which an account service polls.}
    TitleStatePage:
      type: object
      properties:
        next_query:
          type: object
          properties: {id: {type: integer}, after_revision: {type: integer}, after_title_id: {type: integer}}
        is_last: {type: boolean}
        is_stale: {type: boolean}
        states:
          type: array
          items:
            type: object
            properties: {title_id: {type: integer}, version: {type: integer}, is_available: {type: boolean}}
    CatalogueStatus:
      type: object
      properties:
        diverged_title_count: {type: integer}
        diverged_title_names: {type: array, items: {type: string}, description: The first 10.}
        diverged_follower_ids: {type: array, items: {type: string}, description: The first 10.}
        unconfirmed_followers: {type: array, items: {$ref: '#/components/schemas/UnconfirmedFollower'}}
    ReachedVersions:
      description: The versions that clients may hold.
      type: object
      properties:
        map_version: {type: integer}
        routing_version: {type: integer}
        signature: {type: string}
        policy_position: {type: string, description: The position of /v1/policy/writes after the latest write.}
    PolicyWrite:
      type: object
      properties:
        subject: {type: string, description: 'A field of the policy, and for a set an element.'}
        value: {type: string, description: 'As JSON. For a set, whether it has the element.'}
        version: {type: integer}
        founding_time_ms: {type: integer}
        first_founding_time_ms: {type: integer}
        signature: {type: string}
    Title:
      type: object
      properties:
        id: {type: integer}
        byte_count: {type: integer}
        piece_bytes: {type: integer}
        piece_duration_ms: {type: integer}
    Directory:
      type: object
      properties:
        routing_version: {type: integer}
        shard_replicas: {type: array, items: {type: array, items: {type: string}}}
        dual_stack_endpoints: {type: array, items: {type: object, properties: {primary: {type: string}, alternate: {type: string}}}}
    Location:
      type: object
      properties:
        entry: {$ref: '#/components/schemas/CatalogueEntry'}
        directory: {$ref: '#/components/schemas/Directory'}
        servers: {type: array, items: {$ref: '#/components/schemas/Server'}}
        version: {type: integer}
        served_id: {type: integer, description: 'Of a name with several titles, the last id that a server has had. The name never returns to a lower one.'}
        origins: {$ref: '#/components/schemas/Origins'}
        tree: {$ref: '#/components/schemas/Tree'}
    Server:
      type: object
      properties:
        server_id: {type: integer}
        endpoint: {type: string}
        key_fingerprint: {type: string}
    Explanation:
      type: object
      properties:
        shard_id: {type: integer}
        leader_id: {type: integer}
        ranking: {$ref: '#/components/schemas/Ranking'}
        servers: {type: array, items: {$ref: '#/components/schemas/FleetServer'}}
        viewer:
          type: object
          properties:
            address: {type: string}
            reachability: {$ref: '#/components/schemas/Reachability'}
            last_exchange_age_ms: {type: integer}
            is_in_cohort: {type: boolean}
            are_peers_allowed: {type: boolean}
            is_fetching: {type: boolean}
            piece: {type: integer}
            source_ids: {type: array, items: {type: string}}
    Ranking:
      type: object
      properties:
        map_version: {type: integer}
        viewer_group: {type: string}
        free_range_count: {type: integer}
        candidates: {type: array, items: {$ref: '#/components/schemas/Candidate'}}
    Candidate:
      type: object
      properties:
        source_id: {$ref: '#/components/schemas/Int64'}
        is_server: {type: boolean}
        group: {type: string}
        cost: {type: number}
        score: {type: number}
        end_piece: {type: integer}
        free_slot_count: {type: integer}
        reachability: {$ref: '#/components/schemas/Reachability'}
        load_percent: {type: integer}
    Split:
      type: object
      properties:
        partition_count: {type: integer}
        hour_count: {type: integer}
    NodeState:
      type: object
      properties:
        state: {enum: [active, draining, removing]}
    ShardCount:
      type: object
      properties:
        shard_count: {type: integer}
    Recovery:
      type: object
      properties:
        lost_node_ids: {type: array, items: {type: integer}}
    Price:
      type: object
      properties:
        server_price: {type: number}
    PeerSwitch:
      type: object
      properties:
        is_enabled: {type: boolean}
    PolicyVersion:
      type: object
      properties:
        revision: {type: integer, format: int64}
        policy: {$ref: '#/components/schemas/Policy'}
    Rollout:
      type: object
      properties:
        rollout_percent: {type: integer}
    CopyBudget:
      type: object
      properties:
        copy_budget_percent: {type: integer}
    Traversal:
      type: object
      properties:
        traversal: {type: string, enum: ['on', 'off', blind]}
    Reachability: {type: string, enum: [unknown, open, independent_mapping, dependent_mapping, udp_blocked, webrtc, servers_only]}
    Policy:
      type: object
      properties:
        server_price: {type: number}
        excluded_source_ids: {type: array, items: {$ref: '#/components/schemas/Int64'}}
        withdrawn_title_ids: {type: array, items: {type: integer}}
        server_only_isps: {type: array, items: {type: string}}
        peers:
          type: object
          properties:
            is_enabled: {type: boolean}
            rollout_percent: {type: integer}
            server_only_titles: {type: array, items: {type: string}}
        drained_group_names: {type: array, items: {type: string}}
        copy_budget_percent: {type: integer}
        traversal: {type: string, enum: ['on', 'off', blind]}
    Status:
      type: object
      properties:
        cluster_id: {type: string}
        reporting_node_id: {type: integer}
        routing_version: {type: integer}
        is_ready: {type: boolean}
        is_balanced: {type: boolean}
        nodes: {type: array, items: {$ref: '#/components/schemas/Node'}}
        groups: {type: array, items: {$ref: '#/components/schemas/Group'}}
        hot_titles: {type: array, items: {$ref: '#/components/schemas/HotTitle'}}
        are_trackers_ready: {type: boolean}
        fleet: {$ref: '#/components/schemas/Fleet'}
        catalogue: {$ref: '#/components/schemas/CatalogueStatus'}
        warnings: {type: array, items: {type: string}}
    Node:
      type: object
      properties:
        id: {type: integer}
        zone: {type: [string, 'null']}
        state: {enum: [active, draining, removing]}
        health: {type: string}
        datagram_address: {type: string}
        admin_url: {type: string}
        map_version: {type: integer}
        replica_count: {type: integer}
        leader_count: {type: integer}
        key_ids: {type: array, items: {type: integer}}
        version: {type: [string, 'null']}
    Group:
      type: object
      properties:
        id: {type: string}
        leader_id: {type: integer}
        term: {type: integer}
        roles: {type: object, additionalProperties: {type: string}}
        viewer_count: {type: integer}
        lease_count: {type: integer}
        client_counts: {type: object, additionalProperties: {type: integer}}
        successor_id: {type: integer}
        voter_ids: {type: array, items: {type: integer}}
    HotTitle:
      type: object
      properties:
        id: {type: integer}
        name: {type: [string, 'null']}
        viewer_count: {type: integer}
        joins_per_second: {type: number}
        partition_count: {type: integer}
    Fleet:
      type: object
      properties:
        live_count: {type: integer}
        down_count: {type: integer}
        drained_count: {type: integer}
        slot_count: {type: integer}
        lease_count: {type: integer}
        is_unknown: {type: boolean, description: No shard has answered. The other fields are then empty.}
        has_lost_title: {type: boolean, description: Whether a live server has held one of the unserved titles.}
        omitted_shard_count: {type: integer, description: 'The shards that did not answer, whose leases are not counted.'}
        unserved_title_count: {type: integer}
        unserved_title_names: {type: array, items: {type: string}}
        servers: {type: array, items: {$ref: '#/components/schemas/FleetServer'}}
    FleetServer:
      type: object
      properties:
        id: {type: integer}
        address: {type: string}
        group: {type: string}
        state: {enum: [live, down, drained]}
        slot_count: {type: integer}
        lease_count: {type: integer}
        title_count: {type: integer}
    Founding:
      type: object
      properties:
        founding_id: {type: string}
        title_count: {type: integer}
        backup_map_version: {type: integer}
        missing_map_version: {type: integer, description: "The later version that the backup's table names, or 0"}
        map_version: {type: integer}
    Traffic:
      type: object
      properties:
        rates: {type: object, additionalProperties: {type: number}}
        isp_rates: {type: object, additionalProperties: {type: object, additionalProperties: {type: number}}}
    Health:
      type: object
      properties:
        health: {type: string}
    TitleSplit:
      type: object
      properties:
        partitions: {type: array, items: {type: object, properties: {first_key: {$ref: '#/components/schemas/Int64'}, shard_id: {type: integer}}}}
    TrackerNode:
      type: object
      properties:
        id: {type: integer}
        state: {enum: [active, draining, removing, removed]}
        zone: {type: [string, 'null']}
        replication_address: {type: string}
        datagram_addresses: {type: array, items: {type: string}}
        alternate_address: {type: [string, 'null']}
        admin_url: {type: string}
    MapVersion:
      type: object
      required: [version]
      properties:
        version: {type: integer}
        id: {$ref: '#/components/schemas/Int64'}
        parent_id: {$ref: '#/components/schemas/Int64'}
        request_id: {$ref: '#/components/schemas/Int64'}
        time_ms: {type: integer}
        description: {type: string}
    CostType:
      type: object
      properties:
        mode: {type: string}
        metric: {type: string}
    MapSummary:
      type: object
      properties:
        pid_count: {type: integer}
        isp_count: {type: integer}
        prefix_count: {type: integer}
        cost_count: {type: integer}
        cost_type: {$ref: '#/components/schemas/CostType'}
        notes: {type: array, items: {type: string}}
    MapStatus:
      type: object
      properties:
        active: {$ref: '#/components/schemas/MapVersion'}
        summary: {$ref: '#/components/schemas/MapSummary'}
        feeds: {type: object, additionalProperties: {$ref: '#/components/schemas/MapSummary'}}
        upstreams: {type: object, additionalProperties: {type: object, properties: {directory_url: {type: string}, status: {type: string}}}}
    MapChanges:
      type: object
      properties:
        pids: {type: object, properties: {count: {type: integer}, changes: {type: array, items: {type: object, properties: {name: {type: string}, is_added: {type: boolean}}}}}}
        prefixes: {type: object, properties: {count: {type: integer}, changes: {type: array, items: {type: object, properties: {prefix: {type: string}, old_pid: {type: [string, 'null']}, new_pid: {type: [string, 'null']}}}}}}
        costs: {type: object, properties: {count: {type: integer}, changes: {type: array, items: {type: object, properties: {source: {type: string}, destination: {type: string}, old_cost: {type: [number, 'null']}, new_cost: {type: [number, 'null']}}}}}}
        old_cost_type: {$ref: '#/components/schemas/CostType'}
        new_cost_type: {$ref: '#/components/schemas/CostType'}
    PushPreview:
      type: object
      required: [base_version]
      properties:
        base_version: {type: integer}
        maps: {$ref: '#/components/schemas/MapSummary'}
        changes: {$ref: '#/components/schemas/MapChanges'}
        old_prefix_count: {type: integer}
        dropped_prefix_count: {type: integer}
    Subscription:
      type: object
      required: [id, directory_url, poll_interval_seconds]
      properties:
        id: {type: string}
        directory_url: {type: string}
        poll_interval_seconds: {type: integer}
        credential: {type: [string, 'null']}
        login: {type: [object, 'null'], properties: {username: {type: string}, password: {type: string}}}
        trusted_certificates: {type: [string, 'null']}
        client_certificate: {type: [object, 'null'], properties: {certificates: {type: string}, key: {type: string}}}
    Int64:
      description: A signed 64-bit integer. Trackers write a string, and read either form.
      type: [string, integer]
      pattern: '^-?[0-9]+$'
    Exchange:
      type: object
      required: [shard_id, incarnation, sequence, purpose, echo, routing_version, usage, audit_first_scope]
      properties:
        shard_id: {type: integer}
        incarnation: {$ref: '#/components/schemas/Int64'}
        sequence: {$ref: '#/components/schemas/Int64'}
        purpose: {enum: [JOIN, AUDIT, REFRESH, REPAIR, HEARTBEAT]}
        echo: {$ref: '#/components/schemas/Stamp'}
        routing_version: {$ref: '#/components/schemas/Int64'}
        offer: {$ref: '#/components/schemas/Offer'}
        demand: {$ref: '#/components/schemas/Demand'}
        usage: {$ref: '#/components/schemas/Usage'}
        audit_first_scope: {type: integer}
        is_retry: {type: boolean}
        connectivity: {$ref: '#/components/schemas/Connectivity'}
        wake_shard_id: {type: integer}
        is_copier: {type: boolean}
        capabilities: {type: integer}
    Connectivity:
      type: object
      required: [reachability, mapping_cookie, is_rendezvous_requested]
      properties:
        reachability: {type: string, enum: [UNKNOWN, OPEN, INDEPENDENT_MAPPING, DEPENDENT_MAPPING, UDP_BLOCKED, WEBRTC, SERVERS_ONLY]}
        mapping_cookie: {$ref: '#/components/schemas/Int64'}
        is_rendezvous_requested: {type: boolean}
        local_endpoint: {type: string}
        key_fingerprint: {type: string}
        relay_slot_count: {type: integer}
    Stamp:
      type: object
      required: [term, time_ms, cookie]
      properties:
        term: {$ref: '#/components/schemas/Int64'}
        time_ms: {$ref: '#/components/schemas/Int64'}
        cookie: {$ref: '#/components/schemas/Int64'}
    Offer:
      type: object
      required: [port, budget, lease_limit, load_percent, clock_ms, update]
      properties:
        port: {type: integer}
        budget: {type: integer}
        lease_limit: {type: integer}
        load_percent: {type: integer}
        clock_ms: {$ref: '#/components/schemas/Int64'}
        update: {$ref: '#/components/schemas/HoldingsUpdate'}
        alternate_endpoint: {type: string}
        budget_cells: {$ref: '#/components/schemas/Int64'}
        lease_limit_cells: {$ref: '#/components/schemas/Int64'}
        slot_kilobits_per_second: {type: integer}
    HoldingsUpdate:
      type: object
      required: [base_sequence, sequence, is_complete, holdings]
      properties:
        base_sequence: {$ref: '#/components/schemas/Int64'}
        sequence: {$ref: '#/components/schemas/Int64'}
        is_complete: {type: boolean}
        holdings: {type: array, items: {$ref: '#/components/schemas/Holding'}}
    Holding:
      type: object
      required: [scope, items]
      properties:
        scope: {type: integer}
        items: {type: array, items: {type: integer}}
    Demand:
      type: object
      required: [title_id, first_piece, piece_count, slot_count, min_map_version, is_urgent, is_fallback]
      properties:
        title_id: {type: integer}
        first_piece: {type: integer}
        piece_count: {type: integer}
        slot_count: {type: integer}
        min_map_version: {$ref: '#/components/schemas/Int64'}
        is_urgent: {type: boolean}
        is_fallback: {type: boolean}
        cadence: {$ref: '#/components/schemas/Cadence'}
    Cadence:
      type: object
      required: [piece_bytes, interval_ms, start_ms, downlink_ms, setup_ms, guard_ms, max_lead_seconds]
      properties:
        piece_bytes: {type: integer}
        interval_ms: {type: integer}
        start_ms: {type: integer}
        downlink_ms: {type: integer}
        setup_ms: {type: integer}
        guard_ms: {type: integer}
        max_lead_seconds: {type: integer}
    SavingsReport:
      type: object
      properties:
        by: {type: string}
        start: {type: string}
        end: {type: string}
        total: {$ref: '#/components/schemas/SavingsRow'}
        rows: {type: array, items: {$ref: '#/components/schemas/SavingsRow'}}
        gaps: {type: array, items: {type: object, properties: {start: {type: string}, end: {type: string}, cause: {type: string}}}}
        possible_duplicates: {type: [object, 'null'], description: Upper bounds of what the figures count twice., properties: {report_count: {type: integer}, byte_count: {type: integer}}}
        timeline: {type: array, items: {type: object, properties: {end: {type: string}, rows: {type: array, items: {$ref: '#/components/schemas/SavingsRow'}}}}}
    SavingsRow:
      type: object
      properties:
        name: {type: string}
        peer_bytes: {type: integer}
        server_bytes: {type: integer}
        origin_bytes: {type: integer}
        offload: {type: [number, 'null']}
        cross_isp_share: {type: [number, 'null']}
        viewing_seconds: {type: number}
        startup_count: {type: integer}
        mean_startup_seconds: {type: [number, 'null']}
        stall_count: {type: integer}
        stall_seconds: {type: number}
        rebuffering_share: {type: [number, 'null']}
    Usage:
      type: object
      required: [leases, failures, piece_count, late_piece_count, direct_kibibytes]
      properties:
        leases: {type: array, maxItems: 16, items: {$ref: '#/components/schemas/HeldLease'}}
        failures: {type: array, maxItems: 8, items: {$ref: '#/components/schemas/SourceFailure'}}
        piece_count: {type: integer}
        late_piece_count: {type: integer}
        direct_kibibytes: {type: integer}
        released_leases: {type: array, items: {$ref: '#/components/schemas/HeldLease'}}
        viewing_reports: {type: array, maxItems: 2, items: {$ref: '#/components/schemas/ViewingReport'}}
    ViewingReport:
      type: object
      required: [first_sequence, title_id, peer_kibibytes, server_kibibytes, origin_kibibytes, viewing_ms, startup_count, startup_ms, stall_count, stall_ms]
      properties:
        first_sequence: {$ref: '#/components/schemas/Int64'}
        title_id: {type: integer}
        peer_kibibytes: {type: integer}
        server_kibibytes: {type: integer}
        origin_kibibytes: {type: integer}
        viewing_ms: {type: integer}
        startup_count: {type: integer}
        startup_ms: {type: integer}
        stall_count: {type: integer}
        stall_ms: {type: integer}
        is_moved: {type: boolean}
        number: {type: integer, minimum: 0, maximum: 65535}
        age_seconds: {type: integer, minimum: 0, maximum: 65535}
    HeldLease:
      type: object
      required: [lease_id, delivered_kibibytes]
      properties:
        lease_id: {$ref: '#/components/schemas/Int64'}
        delivered_kibibytes: {type: integer}
    SourceFailure:
      type: object
      required: [source_id, kind]
      properties:
        source_id: {$ref: '#/components/schemas/Int64'}
        kind: {enum: [UNREACHABLE, SLOW, REFUSED, CORRUPT, SUSPECTED, NO_PATH]}
    Reply:
      type: object
      required: [shard_id, incarnation, sequence]
      properties:
        shard_id: {type: integer}
        incarnation: {$ref: '#/components/schemas/Int64'}
        sequence: {$ref: '#/components/schemas/Int64'}
        acknowledgement: {$ref: '#/components/schemas/Acknowledgement'}
        list: {$ref: '#/components/schemas/SourceList'}
        refusal: {$ref: '#/components/schemas/Refusal'}
        route: {$ref: '#/components/schemas/ShardRoute'}
        pace_ms: {type: integer}
        is_catalogue_stale: {type: boolean, description: The tracker may have missed a withdrawal. Omitted if false.}
        cache_advice: {$ref: '#/components/schemas/CacheAdvice'}
    CacheAdvice:
      type: object
      required: [retention_values]
      properties:
        wake_shard_id: {type: integer}
        retention_values: {type: array, items: {$ref: '#/components/schemas/RetentionValue'}}
        copy_order: {$ref: '#/components/schemas/RetentionValue'}
        title_move:
          type: object
          required: [title_id, shard_id]
          properties:
            title_id: {type: integer}
            shard_id: {type: integer}
    RetentionValue:
      type: object
      required: [title_id, start_piece, end_piece, value]
      properties:
        title_id: {type: integer}
        start_piece: {type: integer}
        end_piece: {type: integer}
        value: {type: integer}
    Acknowledgement:
      description: Only a reply to a datagram has the mapping of protocol.md.
      type: object
      required: [stamp, is_echo_fresh, interval_ms, holdings_sequence, lease_count, demand_weight, extensions, stored_holdings]
      properties:
        stamp: {$ref: '#/components/schemas/Stamp'}
        is_echo_fresh: {type: boolean}
        interval_ms: {type: integer}
        holdings_sequence: {$ref: '#/components/schemas/Int64'}
        lease_count: {type: integer}
        demand_weight: {type: integer}
        extensions: {type: array, maxItems: 8, items: {$ref: '#/components/schemas/RangeExtension'}}
        stored_holdings: {type: array, items: {$ref: '#/components/schemas/Holding'}}
        idle_cells: {$ref: '#/components/schemas/Int64'}
        return_delay_ms: {type: integer}
    RangeExtension:
      type: object
      required: [lease_id, end_piece]
      properties:
        lease_id: {$ref: '#/components/schemas/Int64'}
        end_piece: {type: integer}
    SourceList:
      type: object
      required: [map_version, title_id, first_piece, assignments]
      properties:
        map_version: {$ref: '#/components/schemas/Int64'}
        title_id: {type: integer}
        first_piece: {type: integer}
        assignments: {type: array, maxItems: 8, items: {$ref: '#/components/schemas/Assignment'}}
    Assignment:
      description: Only a reply to a datagram has the local_endpoint of protocol.md.
      type: object
      required: [source_id, is_server, endpoint, end_piece, ticket]
      properties:
        source_id: {$ref: '#/components/schemas/Int64'}
        is_server: {type: boolean}
        endpoint: {type: string}
        end_piece: {type: integer}
        ticket: {type: string}
        path_kind: {type: string, enum: [TCP, DIRECT, RENDEZVOUS]}
        key_fingerprint: {type: string}
        transfer_ms: {type: integer}
        lead_seconds: {type: integer}
        skipped_piece_count: {type: integer}
        relay:
          type: object
          required: [relay_id, ticket]
          properties:
            relay_id: {$ref: '#/components/schemas/Int64'}
            ticket: {type: string}
    Refusal:
      type: object
      required: [reason, retry_after_ms, stamp]
      properties:
        reason: {enum: [NOT_LEADER, WRONG_SHARD, ECHO_REQUIRED, OVERLOADED, RATE_LIMITED, MAP_BEHIND, DEFERRED, NO_SOURCE, TITLE_WITHDRAWN, INVALID, NOT_GRANTED, NO_QUORUM, USE_ORIGIN]}
        retry_after_ms: {type: integer}
        stamp: {$ref: '#/components/schemas/Stamp'}
    ShardRoute:
      type: object
      required: [shard_id, routing_version, shard_count, replicas]
      properties:
        shard_id: {type: integer}
        routing_version: {$ref: '#/components/schemas/Int64'}
        shard_count: {type: integer}
        replicas: {type: array, maxItems: 7, items: {type: string}}
