# The gateway routes by this document and serves it as /openapi.json. It takes each operation's least role from
# x-role, its body limit from x-max-body-bytes (default 65536), and rejects query parameters that are not listed.
# A query parameter that a released operation gains goes into x-parameters, since it would change the signatures of generated clients.
openapi: 3.0.3
info:
  title: Bulkhead northbound API
  version: "1"
  description: Requests flows across domains, and reports their state. Times named `*_at_ms` are Unix milliseconds.
  license: {name: Apache-2.0, url: "https://www.apache.org/licenses/LICENSE-2.0"}
servers:
  - url: /
security:
  - bearer: []
tags:
  - {name: flows, description: Flows and their events}
  - {name: network, description: "Domains, boundary links and alarms"}
  - {name: operations, description: "Drains, reoptimization, what-if and traces"}
  - {name: access, description: Tokens and the audit log}
  - {name: monitoring, description: "Probes, metrics and this document"}

paths:
  /v1/flows/{id}:
    put:
      operationId: putFlow
      tags: [flows]
      x-role: operator
      summary: Create or replace a flow
      description: The request is durable once acknowledged, and ends installed or refused.
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FlowSpec"}}}
      responses:
        "202": {$ref: "#/components/responses/Acknowledgement"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteFlow
      tags: [flows]
      x-role: operator
      summary: Delete a flow
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "202": {$ref: "#/components/responses/Acknowledgement"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getFlow
      tags: [flows]
      x-role: viewer
      summary: Get a flow
      parameters:
        - $ref: "#/components/parameters/Id"
        - name: wait
          in: query
          schema: {type: string, example: 5s}
          description: Waits up to this long (at most 60s) while the flow is pending.
        - $ref: "#/components/parameters/IncludeDeleted"
      responses:
        "200":
          description: The flow.
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Flow"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/flows/{id}/history:
    get:
      operationId: getFlowHistory
      tags: [flows]
      x-role: viewer
      summary: Get the last 12 changes of a flow, oldest first
      description: With `destinations`, also the last 12 of each present receiver, and of the latest former ones, up to about 90 entries.
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The history.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlowHistory"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/flows:
    get:
      operationId: listFlows
      tags: [flows]
      x-role: viewer
      summary: List flows in order of ID
      description: It also takes the filters `priority`, `srlg` and `paths` of `/v1/flows:count`.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/StateFilter"
        - $ref: "#/components/parameters/ReasonFilter"
        - $ref: "#/components/parameters/SourceFilter"
        - $ref: "#/components/parameters/DestinationFilter"
        - $ref: "#/components/parameters/DomainFilter"
        - $ref: "#/components/parameters/LinkFilter"
        - $ref: "#/components/parameters/SearchFilter"
        - $ref: "#/components/parameters/IncludeDeleted"
        - $ref: "#/components/parameters/HealthFilter"
      x-parameters:
        - $ref: "#/components/parameters/PriorityFilter"
        - $ref: "#/components/parameters/SrlgFilter"
        - $ref: "#/components/parameters/PathsFilter"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlowPage"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/flows:count:
    get:
      operationId: countFlows
      tags: [flows]
      x-role: viewer
      summary: Count the flows that a listing with the same filters has
      parameters:
        - $ref: "#/components/parameters/StateFilter"
        - $ref: "#/components/parameters/ReasonFilter"
        - $ref: "#/components/parameters/SourceFilter"
        - $ref: "#/components/parameters/DestinationFilter"
        - $ref: "#/components/parameters/DomainFilter"
        - $ref: "#/components/parameters/LinkFilter"
        - $ref: "#/components/parameters/SearchFilter"
        - $ref: "#/components/parameters/IncludeDeleted"
        - $ref: "#/components/parameters/HealthFilter"
        - $ref: "#/components/parameters/PriorityFilter"
        - $ref: "#/components/parameters/SrlgFilter"
        - $ref: "#/components/parameters/PathsFilter"
      responses:
        "200":
          description: The count.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlowCount"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/flows:export:
    get:
      operationId: exportFlows
      tags: [flows]
      x-role: viewer
      summary: Get the specifications of all flows at one moment, without those whose delete is pending
      description: It also takes the filters `priority`, `srlg` and `paths` of `/v1/flows:count`.
      parameters:
        - $ref: "#/components/parameters/StateFilter"
        - $ref: "#/components/parameters/ReasonFilter"
        - $ref: "#/components/parameters/SourceFilter"
        - $ref: "#/components/parameters/DestinationFilter"
        - $ref: "#/components/parameters/DomainFilter"
        - $ref: "#/components/parameters/LinkFilter"
        - $ref: "#/components/parameters/SearchFilter"
        - $ref: "#/components/parameters/IncludeDeleted"
        - $ref: "#/components/parameters/HealthFilter"
      x-parameters:
        - $ref: "#/components/parameters/PriorityFilter"
        - $ref: "#/components/parameters/SrlgFilter"
        - $ref: "#/components/parameters/PathsFilter"
      responses:
        "200":
          description: The specifications, in order of ID.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlowExport"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/flows:batch:
    post:
      operationId: submitBatch
      tags: [flows]
      x-role: operator
      x-max-body-bytes: 8388608
      summary: Apply many puts and deletes in order
      description: A rejected request changes nothing and does not stop the others.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}
      responses:
        "200":
          description: A result for each request, in order.
          content: {application/json: {schema: {$ref: "#/components/schemas/BatchResults"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/flows/{id}/availability:
    get:
      operationId: getFlowAvailability
      tags: [flows]
      x-role: viewer
      summary: Get a flow's availability and outages in a period, as this gateway observed them
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
      responses:
        "200":
          description: The report.
          content: {application/json: {schema: {$ref: "#/components/schemas/FlowAvailability"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/availability:
    get:
      operationId: listAvailability
      tags: [flows]
      x-role: viewer
      summary: Get the availability of all flows in a period
      description: Filters apply to the flows' present records. Without one, deleted flows are included.
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - $ref: "#/components/parameters/StateFilter"
        - $ref: "#/components/parameters/ReasonFilter"
        - $ref: "#/components/parameters/SourceFilter"
        - $ref: "#/components/parameters/DestinationFilter"
        - $ref: "#/components/parameters/DomainFilter"
        - $ref: "#/components/parameters/LinkFilter"
        - $ref: "#/components/parameters/SearchFilter"
        - $ref: "#/components/parameters/HealthFilter"
        - $ref: "#/components/parameters/PriorityFilter"
        - $ref: "#/components/parameters/SrlgFilter"
        - $ref: "#/components/parameters/PathsFilter"
      responses:
        "200":
          description: A row for each flow that was in service in the period, in order of ID.
          content: {application/json: {schema: {$ref: "#/components/schemas/AvailabilityList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/availability.csv:
    get:
      operationId: exportAvailability
      tags: [flows]
      x-role: viewer
      summary: Get the availability of all flows in a period as CSV
      description: Filters apply to the flows' present records. Without one, deleted flows are included.
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - $ref: "#/components/parameters/StateFilter"
        - $ref: "#/components/parameters/ReasonFilter"
        - $ref: "#/components/parameters/SourceFilter"
        - $ref: "#/components/parameters/DestinationFilter"
        - $ref: "#/components/parameters/DomainFilter"
        - $ref: "#/components/parameters/LinkFilter"
        - $ref: "#/components/parameters/SearchFilter"
        - $ref: "#/components/parameters/HealthFilter"
        - $ref: "#/components/parameters/PriorityFilter"
        - $ref: "#/components/parameters/SrlgFilter"
        - $ref: "#/components/parameters/PathsFilter"
      responses:
        "200":
          description: A row for each flow that was in service in the period, in order of ID.
          content: {text/csv: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/limits:
    get:
      operationId: getLimits
      tags: [flows]
      x-role: viewer
      summary: Get how many flows the deployment's heaps hold, in all and for each domain in which they start
      responses:
        "200":
          description: The limits.
          content: {application/json: {schema: {$ref: "#/components/schemas/Limits"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/events:
    get:
      operationId: streamEvents
      tags: [flows]
      x-role: viewer
      summary: Follow flow changes as Server-Sent Events
      description: >-
        The data of a `flow` event is a FlowEvent. A client that is behind gets only the latest event of each flow.
        A `reset` event begins a copy: the latest event of every flow follows, with ID 0 until the last.
        A stream that starts now begins with a `position` event, which has only an ID. The response does not end,
        so read it with an event source library instead of a generated client.
        You get a `reset` after ID 0, if a delete that you missed is forgotten, or if your ID is from before a restore,
        from a state that the parent has lost, or over 100 generations old. The gateway ends a stream that is unread
        for 30 s, whose token has ended, or after 5 s without the parent. With `Accept: text/event-stream`, it answers
        200 with `retry:` in place of 429 and 503, after which a standard EventSource would stop.
      parameters:
        - {name: Last-Event-ID, in: header, schema: {type: string}, description: Overrides `after`.}
        - name: after
          in: query
          schema: {type: integer, format: int64, minimum: 0}
          description: Starts after this event, instead of now. 0 starts with the latest event of every flow.
      responses:
        "200":
          description: The stream.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/drains:
    get:
      operationId: listDrains
      tags: [operations]
      x-role: viewer
      summary: List the drains of the parent and of every domain that answers
      responses:
        "200":
          description: The drains.
          content: {application/json: {schema: {$ref: "#/components/schemas/DrainList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/drains/{kind}/{id}:
    put:
      operationId: drainElement
      tags: [operations]
      x-role: operator
      summary: Give an element no new path, and move its flows without loss
      description: An element has one drain. Another, non-empty `reason` replaces its reason, actor and time.
      parameters:
        - $ref: "#/components/parameters/ElementKind"
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/ElementDomain"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/DrainRequest"}}}
      responses:
        "204": {description: The drain is durable.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: undrainElement
      tags: [operations]
      x-role: operator
      summary: Let new paths use an element again
      parameters:
        - $ref: "#/components/parameters/ElementKind"
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/ElementDomain"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "204": {description: The element is not drained.}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getDrain
      tags: [operations]
      x-role: viewer
      summary: Get the progress of a drain, and the flows that cannot move
      parameters:
        - $ref: "#/components/parameters/ElementKind"
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/ElementDomain"
      responses:
        "200":
          description: The progress.
          content: {application/json: {schema: {$ref: "#/components/schemas/DrainStatus"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/reoptimization:
    post:
      operationId: reoptimizeFlows
      tags: [operations]
      x-role: operator
      x-max-body-bytes: 524288
      summary: Move flows to shorter paths, paced and without loss
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReoptimizationRequest"}}}
      responses:
        "202":
          description: The flows are queued.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reoptimization"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getReoptimization
      tags: [operations]
      x-role: viewer
      summary: Get the progress of the reoptimization
      responses:
        "200":
          description: The progress.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reoptimization"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/flows/{id}/switchover:
    post:
      operationId: switchOverFlow
      tags: [operations]
      x-role: operator
      summary: Make a flow's standby active, and its active path the standby, without loss
      description: 409 unless the flow is installed, and has a standby that works and crosses no drained element.
      parameters:
        - {name: destination, in: query, schema: {type: string}, description: The receiver. Required if the flow has `destinations`.}
        - name: unchanged_since_ms
          in: query
          schema: {type: integer, format: int64, minimum: 0}
          description: The flow's `changed_at_ms` as it was read. 412 if the flow or that receiver has changed since.
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "200":
          description: The flow, after its ingress switch has confirmed the change.
          content: {application/json: {schema: {$ref: "#/components/schemas/Flow"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/orphans:
    get:
      operationId: listOrphans
      tags: [operations]
      x-role: viewer
      summary: List the entries that switches have and the parent has lost, in order of their matches
      description: An orphan forwards until its paths fail, a put names its match, or it is discarded.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/OrphanPage"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/orphans:discard:
    post:
      operationId: discardOrphans
      tags: [operations]
      x-role: operator
      x-max-body-bytes: 524288
      summary: Remove orphans from their switches
      description: One with a `stored_flow_id` is replaced by that flow's request instead, without loss.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DiscardRequest"}}}
      responses:
        "202":
          description: The discards are durable. Each orphan stays listed until its switch confirms.
          content: {application/json: {schema: {$ref: "#/components/schemas/DiscardResult"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/what-if/flows/{id}:
    post:
      operationId: tryFlow
      tags: [operations]
      x-role: viewer
      summary: Find the paths that a put would get, and change nothing
      parameters:
        - $ref: "#/components/parameters/Id"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FlowSpec"}}}
      responses:
        "200":
          description: The paths, or the refusal.
          content: {application/json: {schema: {$ref: "#/components/schemas/Placement"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/what-if/cuts/{kind}/{id}:
    get:
      operationId: assessCut
      tags: [operations]
      x-role: viewer
      summary: Show what the loss of an element would do to its flows
      description: >-
        Two assessments run at a time, for at most 9 s each, and wait while a large cut is repaired; beyond that, 429.
        409 for an element inside a region. 503 while the element may carry a path that is untraced after a loss of state.
      parameters:
        - $ref: "#/components/parameters/ElementKind"
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/ElementDomain"
      responses:
        "200":
          description: The flows with a path on the element.
          content: {application/json: {schema: {$ref: "#/components/schemas/CutAssessment"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/contingencies:
    get:
      operationId: listContingencies
      tags: [operations]
      x-role: viewer
      summary: List the largest risks, their plans, and what each cut would do
      description: A page ends after about a second of assessments. Risks are in order of size only within a page.
      parameters:
        - {name: largest, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 20}, description: The number of risks in all pages together.}
        - {name: plans_only, in: query, schema: {type: boolean, default: false}, description: "Assess no cut, and return one page."}
        - $ref: "#/components/parameters/Cursor"
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/ContingencyPage"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/flows/{id}/trace:
    get:
      operationId: traceFlow
      tags: [operations]
      x-role: viewer
      summary: Probe a flow's paths, and list their switches
      description: A probe is lost after a second. After eight in a row, a route gets one a second, and traces wait for it.
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200":
          description: The trace.
          content: {application/json: {schema: {$ref: "#/components/schemas/Trace"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      tags: [network]
      x-role: viewer
      summary: Count flows, domains, boundary links and alarms
      responses:
        "200":
          description: The counts.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/topology:
    get:
      operationId: getTopology
      tags: [network]
      x-role: viewer
      summary: Get the domains and boundary links, with their state and load
      responses:
        "200":
          description: The abstract topology.
          content: {application/json: {schema: {$ref: "#/components/schemas/Topology"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/endpoints:
    get:
      operationId: listEndpoints
      tags: [network]
      x-role: viewer
      summary: List the endpoints that flows can name
      responses:
        "200":
          description: The endpoints.
          content: {application/json: {schema: {$ref: "#/components/schemas/EndpointList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/domains:
    get:
      operationId: listDomains
      tags: [network]
      x-role: viewer
      summary: List the domains, with their trust state and its evidence
      responses:
        "200":
          description: The domains.
          content: {application/json: {schema: {$ref: "#/components/schemas/DomainList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/domains/{id}/quarantine:
    put:
      operationId: quarantineDomain
      tags: [network]
      x-role: operator
      summary: Give a domain no new transit
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/QuarantineRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Quarantine"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: releaseDomain
      tags: [network]
      x-role: operator
      summary: Lift a domain's quarantine, and clear its suspicion and evidence
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "200": {$ref: "#/components/responses/Quarantine"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/alarms:
    get:
      operationId: listAlarms
      tags: [network]
      x-role: viewer
      summary: List alarms, newest first
      description: It also takes `since`, a time from which on cleared alarms are included, and `min_severity`.
      parameters:
        - {name: include_cleared, in: query, schema: {type: boolean, default: false}}
      x-parameters:
        - {name: since, in: query, schema: {type: string}, description: "Lists the alarms that were active at or after this time, given as `from` of an availability report."}
        - {name: min_severity, in: query, schema: {$ref: "#/components/schemas/Severity"}}
      responses:
        "200":
          description: The alarms.
          content: {application/json: {schema: {$ref: "#/components/schemas/AlarmList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/alarms/{id}/acknowledgement:
    put:
      operationId: acknowledgeAlarm
      tags: [network]
      x-role: operator
      summary: Acknowledge an alarm
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "204": {description: The alarm is acknowledged.}
        default: {$ref: "#/components/responses/Problem"}

  /login:
    get:
      operationId: getLoginOptions
      tags: [access]
      x-role: anonymous
      security: []
      summary: Get the address of the OpenID Connect provider's login page
      parameters:
        - {name: redirect_uri, in: query, schema: {type: string}}
        - {name: state, in: query, schema: {type: string}}
        - {name: code_challenge, in: query, schema: {type: string}, description: "PKCE, with the method S256."}
      responses:
        "200":
          description: The address.
          content: {application/json: {schema: {$ref: "#/components/schemas/LoginOptions"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: logIn
      tags: [access]
      x-role: anonymous
      x-max-body-bytes: 16384
      security: []
      summary: Exchange an authorization code or a refresh token for a bearer token
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LoginRequest"}}}
      responses:
        "200":
          description: The provider's ID token, which every gateway accepts.
          content: {application/json: {schema: {$ref: "#/components/schemas/Login"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/caller:
    get:
      operationId: getCaller
      tags: [access]
      x-role: viewer
      summary: Describe the caller's token
      responses:
        "200":
          description: The token.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tokens:
    get:
      operationId: listTokens
      tags: [access]
      x-role: admin
      summary: List tokens, without their secrets
      responses:
        "200":
          description: The tokens.
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenList"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createToken
      tags: [access]
      x-role: admin
      summary: Create a token
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "201":
          description: The token. No other response has its secret.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      tags: [access]
      x-role: admin
      summary: Revoke a token
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "204": {description: The token is revoked.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tokens/{name}/suspension:
    delete:
      operationId: resumeToken
      tags: [access]
      x-role: admin
      summary: Reinstate a token that a restore has suspended
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "204": {description: The token is not suspended.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/audit/archive:
    put:
      operationId: markAuditArchived
      tags: [access]
      x-role: admin
      summary: Record that you have a copy of the audit log up to an entry, which clears the alarm `audit_log_unarchived`
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AuditArchive"}}}
      responses:
        "204": {description: It is recorded.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/audit:
    get:
      operationId: listAuditEntries
      tags: [access]
      x-role: admin
      summary: Search the audit log, newest first
      description: It also takes `since`, the time of the oldest entry.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - $ref: "#/components/parameters/Cursor"
        - {name: actor, in: query, schema: {type: string}, description: The name of a token.}
        - {name: action, in: query, schema: {type: string}, description: "An action, or its start, such as `flow`."}
        - {name: subject, in: query, schema: {type: string}, description: "The ID of a flow, domain, alarm or token."}
      x-parameters:
        - {name: since, in: query, schema: {type: string}, description: A time as `from` of an availability report.}
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditPage"}}}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: getHealth
      tags: [monitoring]
      x-role: anonymous
      security: []
      summary: Check that the gateway runs
      responses:
        "200": {description: The gateway runs.}

  /readyz:
    get:
      operationId: getReadiness
      tags: [monitoring]
      x-role: anonymous
      security: []
      summary: Check that the gateway can serve requests
      responses:
        "200": {description: The gateway reaches the parent's leader and has its flows.}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: getMetrics
      tags: [monitoring]
      x-role: anonymous
      security: []
      summary: Get the gateway's Prometheus metrics
      responses:
        "200":
          description: The metrics.
          content: {text/plain: {schema: {type: string}}}

  /openapi.json:
    get:
      operationId: getOpenApiDocument
      tags: [monitoring]
      x-role: anonymous
      security: []
      summary: Get this document
      responses:
        "200":
          description: The document.
          content: {application/json: {schema: {type: object}}}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}

  headers:
    ETag: {schema: {type: string}, description: The revision in double quotes.}

  parameters:
    Id: {name: id, in: path, required: true, schema: {type: string}}
    ElementKind: {name: kind, in: path, required: true, schema: {$ref: "#/components/schemas/ElementKind"}}
    ElementDomain:
      name: domain
      in: query
      schema: {type: string}
      description: Required for a switch, an interior link or a private SRLG. The request then goes to that domain. For a link between two domains of one region, or optionally for such a domain, it is the region.
    Cursor: {name: cursor, in: query, schema: {type: string}, description: The `next_cursor` of the previous page.}
    IncludeDeleted: {name: include_deleted, in: query, schema: {type: boolean, default: false}}
    StateFilter: {name: state, in: query, schema: {$ref: "#/components/schemas/FlowState"}}
    ReasonFilter: {name: reason, in: query, schema: {type: string}, description: A refusal reason.}
    SourceFilter: {name: source, in: query, schema: {type: string}}
    DestinationFilter: {name: destination, in: query, schema: {type: string}}
    DomainFilter: {name: domain, in: query, schema: {type: string}, description: "Flows that start in, end in or cross it."}
    LinkFilter: {name: link, in: query, schema: {type: string}, description: Flows with a path over this boundary link.}
    SearchFilter: {name: search, in: query, schema: {type: string}, description: "Part of the ID, description, source or destination."}
    HealthFilter: {name: health, in: query, schema: {$ref: "#/components/schemas/FlowHealth"}}
    PriorityFilter: {name: priority, in: query, schema: {type: integer, minimum: 0, maximum: 7}}
    SrlgFilter: {name: srlg, in: query, schema: {type: string}, description: "Flows with a path in this shared SRLG. It omits those that a domain or region routes itself, whose SRLGs the parent does not know."}
    PathsFilter:
      name: paths
      in: query
      schema: {type: string, enum: [present, lost], default: present}
      description: "`lost` selects the flows that this gateway has seen lose a path to a failure in the last 15 minutes, and applies `link`, `srlg` and `domain` to those paths."
    From: {name: from, in: query, schema: {type: string}, description: "An RFC 3339 time, a date in UTC, or Unix milliseconds. The default is 30 days before `to`."}
    To: {name: to, in: query, schema: {type: string}, description: "The exclusive end of the period, which is at most now."}
    IfMatch:
      name: If-Match
      in: header
      schema: {type: string}
      description: >-
        Applies the change only if this is the revision of the flow or domain, in double quotes, or with `*` if the flow
        exists; otherwise 412. It also applies to a put that equals the stored flow, so retry under one Idempotency-Key.
        An operation that does not list this header rejects it with 400.
    IfNoneMatch:
      name: If-None-Match
      in: header
      schema: {type: string}
      description: "`*` applies the change only if there is no such flow; otherwise 412."
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      schema: {type: string}
      description: A unique value, repeated on each retry. For 15 minutes, the change then takes effect once, on any gateway.

  responses:
    Problem:
      description: >-
        400 invalid, unknown or nested deeper than 16, 401 no valid token, 403 role too low, 404 unknown, 409 overlapping match, flow limit or wrong state, 412 other revision,
        413, 414 and 431 too large (a request line may have 4 KiB, and the headers 32 KiB), 422 reused idempotency key, 429 overloaded, 503 no leader. Retry 429 and 503.
      headers:
        Retry-After: {schema: {type: integer}, description: "Seconds, on 429 and 503."}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Acknowledgement:
      description: A quorum of the parent's replicas has the request on disk.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgement"}}}
    Quarantine:
      description: The change is durable.
      content: {application/json: {schema: {$ref: "#/components/schemas/Quarantine"}}}

  schemas:
    Problem:
      type: object
      description: RFC 9457 problem details.
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        field: {type: string, description: "The rejected field, parameter or header."}
        value: {type: string, description: Its value.}

    FlowSpec:
      type: object
      required: [source, bandwidth_kbps, max_latency_us]
      properties:
        id: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$", description: Defaults to the ID in the path.}
        source: {type: string, description: An endpoint.}
        destination: {type: string, description: Another endpoint. Required without `destinations`.}
        destinations:
          type: array
          maxItems: 16
          items: {type: string}
          description: The receivers of a flow with `ethernet` or `group_ip`, in place of `destination`. Each has its own paths, state and health.
        protocol:
          description: Required without `ethernet`. A number takes all packets of that IP protocol, so 6 takes every TCP port.
          # With `oneOf`, generated clients would have a wrapper class in place of an enum.
          enum: [
            udp, tcp, icmp, any, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26,
            27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55,
            56, 57, 58, 59, 60, 61, 62, 63, 64, 65, 66, 67, 68, 69, 70, 71, 72, 73, 74, 75, 76, 77, 78, 79, 80, 81, 82, 83, 84,
            85, 86, 87, 88, 89, 90, 91, 92, 93, 94, 95, 96, 97, 98, 99, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109, 110,
            111, 112, 113, 114, 115, 116, 117, 118, 119, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131, 132, 133,
            134, 135, 136, 137, 138, 139, 140, 141, 142, 143, 144, 145, 146, 147, 148, 149, 150, 151, 152, 153, 154, 155, 156,
            157, 158, 159, 160, 161, 162, 163, 164, 165, 166, 167, 168, 169, 170, 171, 172, 173, 174, 175, 176, 177, 178, 179,
            180, 181, 182, 183, 184, 185, 186, 187, 188, 189, 190, 191, 192, 193, 194, 195, 196, 197, 198, 199, 200, 201, 202,
            203, 204, 205, 206, 207, 208, 209, 210, 211, 212, 213, 214, 215, 216, 217, 218, 219, 220, 221, 222, 223, 224, 225,
            226, 227, 228, 229, 230, 231, 232, 233, 234, 235, 236, 237, 238, 239, 240, 241, 242, 243, 244, 245, 246, 247, 248,
            249, 250, 251, 252, 253, 254, 255]
        port: {type: integer, minimum: 1, maximum: 65535, description: "The destination port. Required with `udp` and `tcp`, and otherwise absent."}
        source_prefix: {type: string, example: 10.1.1.0/25, description: "An address or a prefix within the source. The default is all of it."}
        destination_prefix: {type: string, example: 10.9.1.11, description: Likewise within the destination.}
        allow_fragments:
          type: boolean
          default: false
          description: >-
            With a `port`: also carry every fragment of the protocol between the addresses, whatever its port.
            A flow without a port always carries its fragments.
        group_ip: {type: string, example: 239.1.1.1, description: The multicast address to which the source sends.}
        ethernet: {$ref: "#/components/schemas/EthernetStream"}
        bandwidth_kbps: {type: integer, minimum: 1, maximum: 1000000000}
        max_latency_us: {type: integer, minimum: 1, maximum: 1000000000}
        priority: {type: integer, minimum: 0, maximum: 7, default: 0, description: 7 is restored first.}
        diversity:
          type: array
          description: If not empty, the flow gets two paths that share no link, and nothing of the kinds listed.
          items: {type: string, enum: [link, node, srlg, domain]}
        exclude_domains: {type: array, maxItems: 256, items: {type: string}}
        bidirectional:
          type: boolean
          default: false
          description: Also carry the replies, whose source port is `port`, on the same links.
        diversity_group:
          type: string
          pattern: "^([A-Za-z0-9][A-Za-z0-9._-]{0,63})?$"
          description: Up to 8 flows with the same group share no link, no SRLG, and no switch but end switches.
        description: {type: string, maxLength: 200, description: For operators. A put that changes only this moves no path.}
        pinned: {type: boolean, default: false, description: "Never rerouted, only switched between its own two paths."}
        preemptible: {type: boolean, default: false, description: "Gives its capacity to a flow of higher priority that has no other path. Not with pinned."}
        protection:
          type: string
          enum: [restoration, one_plus_one]
          default: restoration
          description: >-
            With `one_plus_one`, two disjoint paths carry every packet, and the destination gets both copies.
            An empty `diversity` then becomes `link`.

    EthernetStream:
      type: object
      description: The frames from the source's port that the flow carries unchanged, in place of IP packets.
      required: [destination_mac, ether_type]
      properties:
        destination_mac: {type: string, example: "01:0c:cd:01:00:01"}
        ether_type: {type: string, pattern: "^0[xX][0-9A-Fa-f]{1,4}$", example: "0x88b8", description: "Not that of IPv4, ARP, a VLAN tag or MPLS."}
        vlan_id: {type: integer, minimum: 0, maximum: 4094, description: Absent for untagged frames.}
        pcp: {type: integer, minimum: 0, maximum: 7, description: "The priority in the tag. Required with `vlan_id`."}

    FlowState: {type: string, enum: [pending, installed, refused, deleted]}

    RefusalReason:
      type: string
      nullable: true
      description: >-
        Null unless the flow is refused; otherwise `no_path`, `latency_bound`, `no_capacity`, `no_diverse_path`,
        `domain_unavailable`, `search_limit`, `pinned`, `preempted`, `orphan`, `withheld` or `invalid_request`.

    FlowHealth:
      type: string
      enum: [ok, degraded, down, unknown]
      description: What is known about the delivery of the flow's packets.

    HealthCause:
      type: string
      nullable: true
      description: >-
        Null if the health is `ok`; otherwise a cause such as `not_installed`, `no_standby`, `rules_not_met`,
        `path_failed`, `standby_failed`, `packet_loss`, `latency_exceeded`, `access_port_down`, `rule_missing`,
        `latency_unverified`, `domain_quarantined`, `removal_unconfirmed`, `path_unverified`, `meter_exceeded`,
        `mtu_too_small`, `port_too_slow`, `frames_dropped`,
        `fragments_dropped`, `source_domain_unreachable` or `ingress_switch_disconnected`.

    ChangeCause: {type: string, enum: [request, path_failure, retry, maintenance, reoptimization, preemption]}

    Acknowledgement:
      type: object
      required: [id, revision]
      properties:
        id: {type: string}
        revision: {type: integer, format: int64, description: Increases with each change of the flow.}

    Flow:
      type: object
      required: [id, revision, spec, state, forwarding, health, paths, changed_at_ms]
      properties:
        id: {type: string}
        revision: {type: integer, format: int64}
        spec: {$ref: "#/components/schemas/FlowSpec"}
        state: {$ref: "#/components/schemas/FlowState"}
        delete_requested: {type: boolean, description: The latest change is a delete. The state is `pending` or `deleted`.}
        reason: {$ref: "#/components/schemas/RefusalReason"}
        detail: {type: string, nullable: true, description: Explains the refusal.}
        forwarding: {type: boolean, description: The health is `ok` or `degraded`. A refused flow may still forward.}
        health: {$ref: "#/components/schemas/FlowHealth"}
        health_cause: {$ref: "#/components/schemas/HealthCause"}
        health_detail: {type: string, nullable: true, description: "For `domain_quarantined`: the domain, and the drain that moves the flow."}
        max_queue_delay_ms: {type: integer, description: "How long packets of its priority may wait in queues, which `max_latency_us` excludes."}
        measured_loss_ppm: {type: integer, description: "The packets in a million that its active path has lost between domains in the last hour or two, within a factor of two. 0.1% takes about 5 minutes to show."}
        measured_latency_us: {type: integer, nullable: true, description: Null unless it exceeds `max_latency_us`.}
        latency_error_us: {type: integer, nullable: true, description: By how much the proven latency is below `measured_latency_us`.}
        shared_srlgs: {type: array, items: {type: string}, description: A warning. Both paths cross these SRLGs. A trace also shows those inside one domain.}
        confirmed_by: {type: array, items: {type: string}, description: The domains or regions on whose word the flow is `deleted`.}
        paths: {type: array, items: {$ref: "#/components/schemas/FlowPath"}, description: Empty with `destinations`.}
        receivers: {type: array, items: {$ref: "#/components/schemas/Receiver"}, description: One for each of `destinations`.}
        changed_at_ms: {type: integer, format: int64}

    Receiver:
      type: object
      description: The fields are those of a flow with one destination. An event has only those that it has for the flow.
      required: [destination, state, forwarding, health]
      properties:
        destination: {type: string}
        state: {$ref: "#/components/schemas/FlowState"}
        reason: {$ref: "#/components/schemas/RefusalReason"}
        detail: {type: string, nullable: true}
        forwarding: {type: boolean}
        health: {$ref: "#/components/schemas/FlowHealth"}
        health_cause: {$ref: "#/components/schemas/HealthCause"}
        health_detail: {type: string, nullable: true}
        measured_loss_ppm: {type: integer}
        measured_latency_us: {type: integer, nullable: true}
        shared_srlgs: {type: array, items: {type: string}}
        paths: {type: array, items: {$ref: "#/components/schemas/FlowPath"}}

    FlowPath:
      type: object
      required: [role, domains, boundary_links, latency_us]
      properties:
        role: {type: string, enum: [active, standby]}
        domains: {type: array, items: {type: string}}
        boundary_links: {type: array, items: {type: string}}
        latency_us: {type: integer}

    FlowPage:
      type: object
      required: [flows, sequence]
      properties:
        flows: {type: array, items: {$ref: "#/components/schemas/Flow"}}
        next_cursor: {type: string, nullable: true}
        sequence: {type: integer, format: int64, description: The ID of the last event that the page reflects.}

    FlowCount:
      type: object
      required: [count]
      properties:
        count: {type: integer}

    FlowExport:
      type: object
      required: [flows, sequence]
      properties:
        flows: {type: array, items: {$ref: "#/components/schemas/FlowSpec"}}
        sequence: {type: integer, format: int64, description: The ID of the last event that the export reflects.}

    FlowEvent:
      type: object
      required: [sequence, id, revision, state, forwarding, health, cause]
      properties:
        sequence: {type: integer, format: int64, description: "The position of the change, which is the same on every gateway. Resume with the event's ID."}
        id: {type: string}
        revision: {type: integer, format: int64}
        state: {$ref: "#/components/schemas/FlowState"}
        reason: {$ref: "#/components/schemas/RefusalReason"}
        forwarding: {type: boolean}
        health: {$ref: "#/components/schemas/FlowHealth"}
        health_cause: {$ref: "#/components/schemas/HealthCause"}
        cause: {$ref: "#/components/schemas/ChangeCause"}
        receivers: {type: array, items: {$ref: "#/components/schemas/Receiver"}}

    FlowHistory:
      type: object
      required: [id, entries]
      properties:
        id: {type: string}
        entries: {type: array, items: {$ref: "#/components/schemas/FlowHistoryEntry"}}

    FlowHistoryEntry:
      type: object
      required: [changed_at_ms, revision, state, cause, paths]
      properties:
        destination: {type: string, nullable: true, description: The receiver. Null without `destinations`.}
        changed_at_ms: {type: integer, format: int64}
        revision: {type: integer, format: int64}
        state: {$ref: "#/components/schemas/FlowState"}
        cause: {$ref: "#/components/schemas/ChangeCause"}
        reason: {$ref: "#/components/schemas/RefusalReason"}
        detail: {type: string, nullable: true}
        paths: {type: array, items: {$ref: "#/components/schemas/FlowPath"}}

    Availability:
      type: object
      description: The four durations add up to the flow's time in service within the period.
      required: [id, description, ok_ms, degraded_ms, down_ms, unknown_ms, outage_count, longest_outage_ms, path_failure_count]
      properties:
        id: {type: string}
        description: {type: string}
        priority: {type: integer, nullable: true, description: Null once the parent has forgotten a deleted flow.}
        availability_percent: {type: number, format: double, nullable: true, description: "Of the time that is not unknown, how much was `ok` or `degraded`. Rounded down."}
        ok_ms: {type: integer, format: int64}
        degraded_ms: {type: integer, format: int64}
        down_ms: {type: integer, format: int64}
        unknown_ms: {type: integer, format: int64, description: "Its health was `unknown`, or the gateway did not observe it."}
        outage_count: {type: integer}
        longest_outage_ms: {type: integer, format: int64}
        path_failure_count: {type: integer, description: "Failures of its active path, including those that were repaired too fast to show as an outage. Those of a stream's receivers within 1 s count once."}

    AvailabilityList:
      type: object
      required: [gateway, from_ms, to_ms, flows]
      properties:
        gateway: {type: string}
        from_ms: {type: integer, format: int64}
        to_ms: {type: integer, format: int64}
        flows: {type: array, items: {$ref: "#/components/schemas/Availability"}}

    FlowAvailability:
      type: object
      required: [gateway, from_ms, to_ms, flow, outages]
      properties:
        gateway: {type: string}
        from_ms: {type: integer, format: int64}
        to_ms: {type: integer, format: int64}
        flow: {$ref: "#/components/schemas/Availability"}
        outages: {type: array, items: {$ref: "#/components/schemas/Outage"}}

    Outage:
      type: object
      required: [start_ms, down_ms, cause]
      properties:
        start_ms: {type: integer, format: int64}
        end_ms: {type: integer, format: int64, nullable: true, description: Null if it lasts beyond the period.}
        down_ms: {type: integer, format: int64, description: The observed part of it that is in the period.}
        cause: {type: string, description: The `health_cause` at its start.}

    Batch:
      type: object
      required: [requests]
      properties:
        requests: {type: array, maxItems: 5000, items: {$ref: "#/components/schemas/BatchRequest"}}
        dry_run: {type: boolean, default: false, description: Only validates the requests.}

    BatchRequest:
      type: object
      required: [op]
      properties:
        op: {type: string, enum: [put, delete]}
        id: {type: string, description: Required unless `flow` has it.}
        flow: {$ref: "#/components/schemas/FlowSpec"}
        if_revision: {type: integer, format: int64, description: "As If-Match, except that 0 means that there must be no such flow."}

    BatchResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}

    BatchResult:
      type: object
      required: [id, status]
      properties:
        id: {type: string}
        status: {type: integer, description: "202 if durable, 200 if valid in a dry run, or the problem's status."}
        revision: {type: integer, format: int64}
        problem: {$ref: "#/components/schemas/Problem"}

    Status:
      type: object
      required: [term, sequence, flows, flow_health, domains, boundary_links, active_update_count, route_count, alarm_count]
      properties:
        term: {type: integer, format: int64, description: The term of the parent's leader.}
        sequence: {type: integer, format: int64, description: The ID of the latest event.}
        flows: {$ref: "#/components/schemas/CountsByState"}
        flow_health: {$ref: "#/components/schemas/CountsByState"}
        domains: {$ref: "#/components/schemas/CountsByState"}
        boundary_links: {$ref: "#/components/schemas/CountsByState"}
        active_update_count: {type: integer, description: Flows that are queued or in an update.}
        route_count: {type: integer}
        alarm_count: {type: integer}
        lost_path_flow_count: {type: integer, description: The flows that a listing with `paths=lost` has.}

    Limits:
      type: object
      required: [flow_count, max_flow_count, domains]
      properties:
        flow_count: {type: integer}
        max_flow_count: {type: integer}
        domains: {type: array, items: {$ref: "#/components/schemas/DomainLimit"}}
        members: {type: array, items: {$ref: "#/components/schemas/MemberLimit"}}

    MemberLimit:
      type: object
      description: The flows that start in a domain inside a region, as that region last reported its heap and endpoints.
      required: [id, flow_count, max_flow_count, endpoints]
      properties:
        id: {type: string}
        flow_count: {type: integer}
        max_flow_count: {type: integer}
        endpoints: {type: array, items: {type: string}}

    DomainLimit:
      type: object
      description: The flows that start in a domain or, with regions, in a region. A bidirectional flow starts at both ends.
      required: [id, flow_count, max_flow_count]
      properties:
        id: {type: string}
        flow_count: {type: integer}
        max_flow_count: {type: integer}

    CountsByState: {type: object, additionalProperties: {type: integer}}

    Topology:
      type: object
      required: [domains, boundary_links]
      properties:
        domains: {type: array, items: {$ref: "#/components/schemas/Domain"}}
        boundary_links: {type: array, items: {$ref: "#/components/schemas/BoundaryLink"}}

    DomainList:
      type: object
      required: [domains]
      properties:
        domains: {type: array, items: {$ref: "#/components/schemas/Domain"}}

    Domain:
      type: object
      required: [id, kind, state, evidence]
      properties:
        id: {type: string}
        kind: {type: string}
        region: {type: string, description: Set on a domain in a region. The region itself has the kind `region`.}
        state: {type: string, enum: [healthy, suspect, quarantined, unreachable]}
        drained: {type: boolean, description: The domain itself has a drain.}
        evidence: {type: array, items: {$ref: "#/components/schemas/Evidence"}}
        revision: {type: integer, format: int64, description: "Identifies the quarantine and the evidence, for `If-Match` on a release. It has no order."}

    Evidence:
      type: object
      required: [kind, detail, observed_at_ms]
      properties:
        kind: {type: string}
        detail: {type: string}
        observed_at_ms: {type: integer, format: int64}

    BoundaryLink:
      type: object
      required: [id, a, b, state, latency_us, capacity_kbps, reservable_kbps, srlgs]
      properties:
        id: {type: string}
        a: {$ref: "#/components/schemas/LinkEnd"}
        b: {$ref: "#/components/schemas/LinkEnd"}
        state: {type: string, enum: [unconfirmed, up, down]}
        drained: {type: boolean, description: The link or one of its SRLGs has a drain.}
        latency_us: {type: integer}
        capacity_kbps: {type: integer, format: int64, description: The line rate of each direction.}
        reservable_kbps: {type: integer, format: int64, description: The part of it that flows may reserve.}
        srlgs: {type: array, items: {type: string}}

    LinkEnd:
      type: object
      required: [domain, reserved_kbps]
      properties:
        domain: {type: string}
        reserved_kbps: {type: integer, format: int64, description: In the direction that leaves this end.}
        latitude: {type: number, format: double, nullable: true}
        longitude: {type: number, format: double, nullable: true}

    EndpointList:
      type: object
      required: [endpoints]
      properties:
        endpoints: {type: array, items: {$ref: "#/components/schemas/Endpoint"}}

    Endpoint:
      type: object
      required: [id, domain, port_group, addresses]
      properties:
        id: {type: string}
        domain: {type: string}
        port_group: {type: string, description: "Equal for the endpoints that share an access port."}
        addresses: {type: array, items: {type: string}, description: "A host's address, or the prefixes of a LAN."}

    QuarantineRequest:
      type: object
      properties:
        reason: {type: string, maxLength: 500}

    Quarantine:
      type: object
      required: [domain, quarantined]
      properties:
        domain: {type: string}
        quarantined: {type: boolean}

    AlarmList:
      type: object
      required: [alarms]
      properties:
        alarms: {type: array, items: {$ref: "#/components/schemas/Alarm"}}

    Severity: {type: string, enum: [critical, major, minor, warning]}

    Alarm:
      type: object
      required: [id, state, severity, kind, subject, detail, drained, raised_at_ms]
      properties:
        severity: {$ref: "#/components/schemas/Severity"}
        drained: {type: boolean, description: Every element that it is about has a drain.}
        element_count: {type: integer}
        id: {type: integer, format: int64}
        state: {type: string, enum: [raised, acknowledged, cleared]}
        kind: {type: string}
        subject: {type: string}
        detail: {type: string}
        raised_at_ms: {type: integer, format: int64}
        acknowledged_by: {type: string, nullable: true}
        acknowledged_at_ms: {type: integer, format: int64, nullable: true}
        cleared_at_ms: {type: integer, format: int64, nullable: true}
        elements:
          type: array
          description: Up to 100 flows or interior elements of an active alarm. The latter need a domain that shares its interior and answers.
          items: {$ref: "#/components/schemas/AlarmElement"}

    AlarmElement:
      type: object
      required: [id, detail]
      properties:
        id: {type: string, description: "A flow, switch, link or endpoint."}
        detail: {type: string}

    Role: {type: string, enum: [viewer, operator, admin]}

    LoginOptions:
      type: object
      properties:
        authorization_url: {type: string, nullable: true, description: Null without a provider.}

    LoginRequest:
      type: object
      description: Has either `refresh_token` or the other three.
      properties:
        code: {type: string}
        code_verifier: {type: string}
        redirect_uri: {type: string}
        refresh_token: {type: string}

    Login:
      type: object
      required: [token, expires_in_seconds]
      properties:
        token: {type: string}
        expires_in_seconds: {type: integer, format: int64}
        refresh_token: {type: string, nullable: true}

    TokenRequest:
      type: object
      required: [name, role]
      properties:
        name: {type: string, description: "Appears in the audit log, and is never reused."}
        role: {$ref: "#/components/schemas/Role"}
        lifetime_seconds: {type: integer, format: int64, minimum: 1, maximum: 315360000, default: 7776000}

    Token:
      type: object
      required: [name, role, state]
      properties:
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        state: {type: string, enum: [active, expired, suspended, revoked]}
        created_at_ms: {type: integer, format: int64, nullable: true}
        expires_at_ms: {type: integer, format: int64, nullable: true}
        secret: {type: string, description: Only in the response that creates the token.}

    TokenList:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}

    AuditArchive:
      type: object
      required: [sequence]
      properties:
        sequence: {type: integer, format: int64, minimum: 1}

    AuditPage:
      type: object
      required: [entries]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
        archived_sequence: {type: integer, format: int64, description: "The last entry that is recorded as archived, or 0."}
        next_cursor: {type: string, nullable: true}

    AuditEntry:
      type: object
      required: [sequence, time_ms, actor, address, action, subject, detail]
      properties:
        sequence: {type: integer, format: int64}
        time_ms: {type: integer, format: int64}
        actor: {type: string, description: The name of the token; empty if it is unknown.}
        address: {type: string}
        action: {type: string, example: flow.put}
        subject: {type: string}
        detail: {type: string}
        revision: {type: integer, format: int64}
        spec: {$ref: "#/components/schemas/FlowSpec"}

    ElementKind: {type: string, enum: [link, switch, srlg, domain]}

    DrainRequest:
      type: object
      properties:
        reason: {type: string, maxLength: 500}

    Drain:
      type: object
      required: [kind, id, reason, actor, created_at_ms]
      properties:
        kind: {$ref: "#/components/schemas/ElementKind"}
        id: {type: string}
        domain: {type: string, nullable: true, description: Set for an interior element.}
        reason: {type: string}
        actor: {type: string}
        created_at_ms: {type: integer, format: int64}

    DrainList:
      type: object
      required: [drains, unanswered_domains]
      properties:
        drains: {type: array, items: {$ref: "#/components/schemas/Drain"}}
        unanswered_domains: {type: array, items: {type: string}}

    DrainStatus:
      type: object
      required: [drain, state, moving_flow_count, blocked_flows, unconfirmed_domains]
      properties:
        drain: {$ref: "#/components/schemas/Drain"}
        state:
          type: string
          enum: [draining, blocked, drained]
          description: "`blocked` means that only flows that cannot move are left."
        moving_flow_count: {type: integer}
        blocked_flows: {type: array, items: {$ref: "#/components/schemas/BlockedFlow"}}
        unconfirmed_domains:
          type: array
          description: Domains that have not confirmed the drain of a shared SRLG, or that may have an untraced path on the element after a loss of state.
          items: {type: string}

    BlockedFlow:
      type: object
      required: [id, detail]
      properties:
        id: {type: string}
        reason: {$ref: "#/components/schemas/RefusalReason"}
        detail: {type: string}

    ReoptimizationRequest:
      type: object
      description: Has either some `flows` or `all`.
      properties:
        flows: {type: array, maxItems: 5000, items: {type: string}}
        all: {type: boolean, description: Every flow that is not pinned.}

    Reoptimization:
      type: object
      required: [remaining_count, moved_count, unchanged_count, skipped_count, term]
      properties:
        remaining_count: {type: integer}
        moved_count: {type: integer}
        unchanged_count: {type: integer, description: Flows for which the search found nothing better.}
        skipped_count: {type: integer, description: "Flows that were pinned, refused or being changed."}
        blocked_count: {type: integer, description: Flows that were installed and are still refused for capacity or diversity.}
        term: {type: integer, format: int64, description: The generation of the parent.}

    OrphanPage:
      type: object
      required: [orphans, unread_domains]
      properties:
        orphans: {type: array, items: {$ref: "#/components/schemas/Orphan"}}
        next_cursor: {type: string, nullable: true}
        unread_domains:
          type: array
          items: {type: string}
          description: The domains and regions with switches that may have further orphans.

    Orphan:
      type: object
      required: [id, state, domain, source, port, reverse, bandwidth_kbps, path_count]
      properties:
        id: {type: string, description: Names the match and the entry's version.}
        state: {type: string, enum: [kept, discarding], description: The parent does not check that it delivers.}
        domain: {type: string, description: The domain or region of `source`.}
        source: {type: string}
        destination: {type: string, nullable: true, description: Null if its packets are addressed to no endpoint.}
        destination_ip: {type: string, nullable: true}
        protocol: {type: string, nullable: true, description: "`udp` or `tcp`."}
        port: {type: integer}
        match:
          type: string
          nullable: true
          description: Its packets as text, in place of `destination_ip` and `protocol`. Null for one port between two hosts.
        reverse: {type: boolean, description: "It carries a bidirectional flow's replies, whose source port is `port`."}
        bandwidth_kbps: {type: integer}
        path_count: {type: integer}
        stored_flow_id: {type: string, nullable: true, description: The flow with this match and an earlier request.}
        spec:
          allOf: [{$ref: "#/components/schemas/FlowSpec"}]
          nullable: true
          description: The lost request, by the word of a domain that still has it.
        revision: {type: integer, format: int64, description: "That of `spec`, or 0. A stream's receivers can have different ones."}

    DiscardRequest:
      type: object
      required: [ids]
      additionalProperties: false
      properties:
        ids: {type: array, minItems: 1, maxItems: 1000, items: {type: string}}

    DiscardResult:
      type: object
      required: [discarded, not_found]
      properties:
        discarded: {type: array, items: {type: string}}
        not_found: {type: array, items: {type: string}, description: "They have ended, or have another version now."}

    Placement:
      type: object
      required: [placed, paths]
      properties:
        placed: {type: boolean}
        paths: {type: array, items: {$ref: "#/components/schemas/FlowPath"}}
        reason: {$ref: "#/components/schemas/RefusalReason"}
        detail: {type: string, nullable: true}

    CutAssessment:
      type: object
      required: [rerouted_flows, degraded_flows, stranded_flows, unanswered_domains]
      properties:
        rerouted_flows: {type: array, items: {type: string}, description: Would get compliant paths.}
        degraded_flows: {type: array, items: {type: string}, description: Would forward without a standby.}
        stranded_flows: {type: array, items: {type: string}, description: Would have no path.}
        unanswered_domains: {type: array, items: {type: string}, description: "They count as unreachable, and their interior links are left out."}

    ContingencyPage:
      type: object
      required: [contingencies, unanswered_domains]
      properties:
        contingencies: {type: array, items: {$ref: "#/components/schemas/Contingency"}}
        unanswered_domains: {type: array, items: {type: string}, description: As for a what-if.}
        next_cursor: {type: string}

    Contingency:
      type: object
      description: "`kind` and `id` are absent if the risk's domain declines or does not answer. The last three fields are absent with `plans_only`, and if the risk may carry a path that has not been traced since a loss of state."
      required: [path_count, plan, planned_flow_count]
      properties:
        kind: {$ref: "#/components/schemas/ElementKind"}
        id: {type: string}
        domain: {type: string, description: The domain that has the risk in its interior.}
        path_count: {type: integer, description: Active and standby paths. A private SRLG counts a path once for each of its links.}
        plan: {type: string, enum: [none, building, ready]}
        planned_flow_count: {type: integer, description: The flows for which the plan has paths or a refusal ready.}
        rerouted_flow_count: {type: integer}
        degraded_flows: {type: array, items: {type: string}}
        stranded_flows: {type: array, items: {type: string}}

    Trace:
      type: object
      required: [id, paths]
      properties:
        id: {type: string}
        paths: {type: array, items: {$ref: "#/components/schemas/TracedPath"}}
        shared_srlgs: {type: array, items: {type: string}, description: A warning. Both paths cross these SRLGs.}

    TracedPath:
      type: object
      required: [role, probe, latency_us, boundary_links, legs]
      properties:
        destination: {type: string, nullable: true, description: The receiver. Null without `destinations`.}
        role: {type: string, enum: [active, standby]}
        probe:
          type: string
          enum: [delivered, lost, not_sent]
          description: Of a probe from the first boundary link to the destination's switch.
        latency_us: {type: integer}
        boundary_links: {type: array, items: {type: string}}
        legs: {type: array, items: {$ref: "#/components/schemas/TracedLeg"}}

    TracedLeg:
      type: object
      required: [domain, switches, links]
      properties:
        domain: {type: string}
        switches: {type: array, items: {type: string}}
        links: {type: array, items: {type: string}}
        srlgs: {type: array, items: {type: string}}
        problem: {type: string, nullable: true, description: Why the lists are empty.}
