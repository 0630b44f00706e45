openapi: 3.1.0
info:
  title: blockrelay
  version: "1"
  description: The HTTP API of a node. api.md explains the block format, the events and the errors.
  license: {name: MIT, identifier: MIT}
servers:
  - url: http://127.0.0.1:7341
security:
  - token: []

paths:
  /v1/transactions:
    post:
      operationId: add_transactions
      summary: Add transactions to the pool
      parameters:
        - {$ref: "#/components/parameters/Format"}
        - {$ref: "#/components/parameters/PoolEpoch"}
      requestBody:
        description: >-
          For each transaction, its length as a little-endian u32 and then its bytes. With
          format=handles, its nonzero u64 handle comes first. Known bytes lose their former handle,
          and a handle that names other bytes gets 409.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The pool has the transactions.
          content: {application/json: {schema: {$ref: "#/components/schemas/PoolAddResult"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/transactions/remove:
    post:
      operationId: remove_transactions
      summary: Remove transactions from the pool
      parameters:
        - {$ref: "#/components/parameters/Format"}
        - {$ref: "#/components/parameters/PoolEpoch"}
      requestBody:
        description: Up to 4,194,304 concatenated 32-byte IDs, or with format=handles, u64 handles.
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: Unknown IDs and handles are ignored.
          content: {application/json: {schema: {$ref: "#/components/schemas/PoolRemoveResult"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/blocks:
    post:
      operationId: publish_block
      summary: Publish or import a block
      description: Give parent to let the node sign. Give header and signature for a signed block.
      parameters:
        - {name: parent, in: query, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: extra, in: query, schema: {$ref: "#/components/schemas/Hex"}}
        - name: producer_key
          in: query
          description: With parent, the status is 409 unless the node signs with this key.
          schema: {$ref: "#/components/schemas/Hash"}
        - name: draft
          in: query
          description: >-
            The block is this whole draft followed by the body. The draft then accepts no further
            transaction.
          schema: {$ref: "#/components/schemas/Hash"}
        - name: prefix_count
          in: query
          description: This many transactions of the body precede the draft.
          schema: {$ref: "#/components/schemas/Unsigned"}
        - {name: header, in: query, schema: {$ref: "#/components/schemas/Hex"}}
        - {name: signature, in: query, schema: {$ref: "#/components/schemas/Hex"}}
        - {$ref: "#/components/parameters/Format"}
        - {$ref: "#/components/parameters/PoolEpoch"}
      requestBody: {$ref: "#/components/requestBodies/TransactionList"}
      responses:
        "201": {$ref: "#/components/responses/Block", description: The block is saved.}
        "200": {$ref: "#/components/responses/Block", description: The node already had it.}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_blocks
      summary: List the held blocks at a height, or those with an extra
      parameters:
        - {name: height, in: query, description: Required without extra., schema: {$ref: "#/components/schemas/Unsigned"}}
        - {name: extra, in: query, schema: {$ref: "#/components/schemas/Hex"}}
        - {name: after, in: query, description: A previous next_cursor for that extra., schema: {type: string}}
      responses:
        "200":
          description: >-
            The blocks, in the order in which they became held. A node that is catching up answers
            503 instead of an empty blocks.
          content:
            application/json:
              schema:
                anyOf: [{$ref: "#/components/schemas/BlockList"}, {$ref: "#/components/schemas/BlockPage"}]
        default: {$ref: "#/components/responses/Error"}
  /v1/blocks/{block_id}:
    parameters: [{$ref: "#/components/parameters/BlockId"}]
    get:
      operationId: get_block
      summary: Read a held block's header
      parameters: [{$ref: "#/components/parameters/WaitSeconds"}]
      responses:
        "200": {$ref: "#/components/responses/Block"}
        default: {$ref: "#/components/responses/Error"}
  /v1/blocks/{block_id}/transactions:
    parameters: [{$ref: "#/components/parameters/BlockId"}]
    get:
      operationId: get_block_transactions
      summary: Read a held block's transactions
      parameters:
        - {$ref: "#/components/parameters/WaitSeconds"}
        - {$ref: "#/components/parameters/Format"}
        - {$ref: "#/components/parameters/FirstIndex"}
        - {$ref: "#/components/parameters/Count"}
      responses:
        "200": {$ref: "#/components/responses/TransactionList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pending-blocks:
    get:
      operationId: list_pending_blocks
      summary: List the saved headers of one height whose blocks are neither held nor refused
      parameters:
        - {name: height, in: query, required: true, schema: {$ref: "#/components/schemas/Unsigned"}}
      responses:
        "200":
          description: A ledger that has such a block's transactions can import it.
          content:
            application/json:
              schema:
                type: object
                required: [blocks]
                properties:
                  blocks: {type: array, items: {$ref: "#/components/schemas/Block"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/side-blocks:
    get:
      operationId: list_side_blocks
      summary: List the held blocks other than the tip and its ancestors
      parameters:
        - {name: after, in: query, description: A previous next_cursor., schema: {type: string}}
      responses:
        "200":
          description: One page, oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/BlockPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: follow_events
      summary: Replay and follow the event log
      parameters:
        - {name: from_height, in: query, schema: {$ref: "#/components/schemas/Unsigned"}}
        - {name: Last-Event-ID, in: header, schema: {type: string}}
        - name: Blockrelay-Replay-Start
          in: header
          description: When reconnecting, this header's value in the reader's first response.
          schema: {type: string}
      responses:
        "200":
          description: >-
            Endless server-sent events of the types held, delivered, invalid and pruned. The data of
            each is an EventData.
          headers:
            Blockrelay-Replay-Start:
              description: Identifies the prunes that this reader is not told of. Opaque.
              schema: {type: string}
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hints:
    get:
      operationId: follow_hints
      summary: Follow the headers and drafts that arrive from now on
      responses:
        "200":
          description: >-
            Server-sent events without IDs. The data of the type header is a HeaderHint, and that of
            draft a DraftHint. The stream ends if its reader is too slow.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/drafts:
    post:
      operationId: create_draft
      summary: Start to spread a block that is still being built
      description: A ledger that signs its own headers gives producer_key and signature.
      parameters:
        - {name: height, in: query, required: true, schema: {$ref: "#/components/schemas/Unsigned"}}
        - {name: producer_key, in: query, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: signature, in: query, schema: {$ref: "#/components/schemas/Hex"}}
      responses:
        "201": {$ref: "#/components/responses/Draft"}
        default: {$ref: "#/components/responses/Error"}
  /v1/drafts/{draft_id}:
    parameters: [{$ref: "#/components/parameters/DraftId"}]
    delete:
      operationId: delete_draft
      summary: Abandon a draft
      responses:
        "200": {$ref: "#/components/responses/Draft"}
        default: {$ref: "#/components/responses/Error"}
  /v1/drafts/{draft_id}/transactions:
    parameters: [{$ref: "#/components/parameters/DraftId"}]
    get:
      operationId: get_draft_transactions
      summary: Read a received or own draft
      parameters:
        - {$ref: "#/components/parameters/Format"}
        - {$ref: "#/components/parameters/FirstIndex"}
        - {$ref: "#/components/parameters/Count"}
      responses:
        "200": {$ref: "#/components/responses/TransactionList"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: append_to_draft
      summary: Append transactions to a draft, and spread them
      parameters:
        - name: first_index
          in: query
          required: true
          description: The draft's transaction count before this request.
          schema: {$ref: "#/components/schemas/Unsigned"}
        - {$ref: "#/components/parameters/Format"}
        - {$ref: "#/components/parameters/PoolEpoch"}
      requestBody: {$ref: "#/components/requestBodies/TransactionList"}
      responses:
        "200":
          description: The draft has the transactions.
          content:
            application/json:
              schema:
                type: object
                required: [transaction_count]
                properties: {transaction_count: {$ref: "#/components/schemas/Unsigned"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/head:
    put:
      operationId: set_head
      summary: Report the ledger's head and finalized block
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/HeadRequest"}}}
      responses:
        "200":
          description: The decision is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/ChainState"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/blocks/{block_id}/reject:
    parameters: [{$ref: "#/components/parameters/BlockId"}]
    post:
      operationId: reject_block
      summary: Delete and refuse a block and its descendants
      responses:
        "200": {$ref: "#/components/responses/Rejection"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: undo_rejection
      summary: Fetch and accept a rejected block and its descendants again
      responses:
        "200": {$ref: "#/components/responses/Rejection"}
        default: {$ref: "#/components/responses/Error"}
  /v1/prune:
    post:
      operationId: prune_blocks
      summary: Delete the blocks and events below a height
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [below_height]
              properties: {below_height: {$ref: "#/components/schemas/Unsigned"}}
      responses:
        "200": {$ref: "#/components/responses/PruneHeight"}
        default: {$ref: "#/components/responses/Error"}
  /v1/prune/undo:
    post:
      operationId: undo_prune
      summary: Fetch and accept the pruned blocks from a height on again
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [from_height]
              properties: {from_height: {$ref: "#/components/schemas/Unsigned"}}
      responses:
        "200": {$ref: "#/components/responses/PruneHeight"}
        default: {$ref: "#/components/responses/Error"}

  /v1/peers:
    get:
      operationId: list_peers
      summary: List the connected and the configured peers
      responses:
        "200":
          description: The peers.
          content: {application/json: {schema: {$ref: "#/components/schemas/PeerList"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: add_peer
      summary: Dial a peer until the node stops
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [address]
              properties: {address: {type: string, description: "NODE_ID@HOST:PORT"}}
      responses:
        "200":
          description: The peer is configured, and may not be connected yet.
          content: {application/json: {schema: {$ref: "#/components/schemas/Peer"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/peers/{node_id}:
    parameters:
      - {name: node_id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
    delete:
      operationId: remove_peer
      summary: Disconnect and forget a peer
      responses:
        "200":
          description: The peer is removed.
          content:
            application/json:
              schema:
                type: object
                required: [node_id]
                properties: {node_id: {$ref: "#/components/schemas/Hash"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/producers:
    get:
      operationId: get_producers
      summary: Read the producer set
      description: A set of more than 65,536 entries comes in pages of that size, sorted by key.
      parameters:
        - {name: after, in: query, description: A previous next_cursor., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/ProducerSet"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: set_producers
      summary: Replace the producer set
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProducerSet"}}}
      responses:
        "200": {$ref: "#/components/responses/ProducerSet"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: change_producers
      summary: Remove keys from the producer set, and then add entries
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                add: {$ref: "#/components/schemas/ProducerList"}
                remove: {type: array, maxItems: 65536, items: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200":
          description: The change is durable.
          content:
            application/json:
              schema:
                type: object
                required: [producer_count]
                properties: {producer_count: {$ref: "#/components/schemas/Unsigned"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: get_status
      summary: Read the node's state
      responses:
        "200":
          description: The state.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/diagnostics:
    get:
      operationId: get_diagnostics
      summary: Read performance details
      responses:
        "200":
          description: Measurements since the node started.
          content: {application/json: {schema: {$ref: "#/components/schemas/Diagnostics"}}}
        default: {$ref: "#/components/responses/Error"}
  /livez:
    get:
      operationId: check_liveness
      summary: Check that the network thread responds
      security: []
      responses:
        "200":
          description: It responds.
          content: {application/json: {schema: {type: object, properties: {live: {const: true}}}}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: check_readiness
      summary: Check that the node can deliver the current chain
      security: []
      responses:
        "200":
          description: It can. Otherwise the status is 503, and the message has the reason.
          content: {application/json: {schema: {type: object, properties: {ready: {const: true}}}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: get_metrics
      summary: Read the metrics
      security: []
      responses:
        "200":
          description: The Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The contents of api.token, or for GET and HEAD those of api-read.token.
  parameters:
    BlockId: {name: block_id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
    DraftId: {name: draft_id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
    Format:
      name: format
      in: query
      description: Selects the format with handles, which are the ledger's names for pool transactions.
      schema: {type: string, enum: [handles]}
    FirstIndex: {name: first_index, in: query, schema: {$ref: "#/components/schemas/Unsigned"}}
    Count:
      name: count
      in: query
      description: By default, up to the end. A range that exceeds the list gets 400.
      schema: {$ref: "#/components/schemas/Unsigned"}
    PoolEpoch:
      name: pool_epoch
      in: query
      description: Another epoch than the node's gets 409 stale_pool_epoch. A handle list needs it.
      schema: {type: string}
    WaitSeconds:
      name: wait_s
      in: query
      description: Waits this long for a block that is not held, before it answers 404 or 503.
      schema: {type: integer, minimum: 0, maximum: 60}
  requestBodies:
    TransactionList:
      description: >-
        For each transaction, its length as a little-endian u32 and then its bytes. With
        format=handles, a handle list: a u32 count, that many u64 handles, and then such a list with
        one transaction for each zero handle.
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
  responses:
    TransactionList:
      description: >-
        The transaction list, exactly as the producer gave it. With format=handles, a handle list in
        which each transaction that has a handle now is that handle.
      headers:
        Blockrelay-Pool-Epoch:
          description: With format=handles, the epoch of the handles.
          schema: {type: string}
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
    Block:
      description: The block.
      content: {application/json: {schema: {$ref: "#/components/schemas/Block"}}}
    Draft:
      description: The draft.
      content:
        application/json:
          schema:
            type: object
            required: [draft_id]
            properties: {draft_id: {$ref: "#/components/schemas/Hash"}}
    Rejection:
      description: The decision is durable.
      content: {application/json: {schema: {$ref: "#/components/schemas/Rejection"}}}
    PruneHeight:
      description: The blocks below prune_height are deleted and refused.
      content:
        application/json:
          schema:
            type: object
            required: [prune_height]
            properties: {prune_height: {$ref: "#/components/schemas/Unsigned"}}
    ProducerSet:
      description: The set in effect.
      content: {application/json: {schema: {$ref: "#/components/schemas/ProducerSet"}}}
    Error:
      description: A 4xx status has changed nothing. After a 5xx status, repeat the request.
      headers:
        Retry-After:
          description: Seconds. Accompanies status 503.
          schema: {type: integer}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Hash: {type: string, pattern: "^[0-9a-fA-F]{64}$"}
    Hex: {type: string, pattern: "^([0-9a-fA-F]{2})*$"}
    Unsigned: {type: integer, format: int64, minimum: 0}
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {type: string}
            message: {type: string}
            handles:
              type: array
              description: Only with unknown_handle. All unknown handles, in ascending order.
              items: {type: integer, format: uint64, minimum: 1}
    PoolAddResult:
      type: object
      required: [added_count, duplicate_count, evicted_count, pool_epoch]
      properties:
        added_count: {$ref: "#/components/schemas/Unsigned"}
        duplicate_count: {$ref: "#/components/schemas/Unsigned"}
        evicted_count: {$ref: "#/components/schemas/Unsigned"}
        pool_epoch: {type: string, description: Changes when a restart empties the pool.}
    PoolRemoveResult:
      type: object
      required: [removed_count, pool_epoch]
      properties:
        removed_count: {$ref: "#/components/schemas/Unsigned"}
        pool_epoch: {type: string}
    Block:
      type: object
      required: [block_id, version, chain_id, height, parent_id, transaction_count,
                 transaction_bytes, transaction_root, producer_key, stream_key, extra_length, extra,
                 header, signature, delivered]
      properties:
        block_id: {$ref: "#/components/schemas/Hash"}
        version: {type: integer}
        chain_id: {$ref: "#/components/schemas/Hash"}
        height: {$ref: "#/components/schemas/Unsigned"}
        parent_id: {$ref: "#/components/schemas/Hash"}
        transaction_count: {$ref: "#/components/schemas/Unsigned"}
        transaction_bytes: {$ref: "#/components/schemas/Unsigned"}
        transaction_root: {$ref: "#/components/schemas/Hash"}
        producer_key: {$ref: "#/components/schemas/Hash"}
        stream_key: {$ref: "#/components/schemas/Hash"}
        extra_length: {type: integer}
        extra: {$ref: "#/components/schemas/Hex"}
        header: {$ref: "#/components/schemas/Hex"}
        signature: {$ref: "#/components/schemas/Hex"}
        delivered: {type: boolean}
        warnings:
          type: array
          description: Only in a 201 response. foreign_stream_key means that peers must fetch the block.
          items: {$ref: "#/components/schemas/Warning"}
    Warning:
      type: object
      required: [kind, message]
      properties: {kind: {type: string}, message: {type: string}}
    BlockList:
      type: object
      required: [blocks, pending_ids]
      properties:
        blocks: {type: array, items: {$ref: "#/components/schemas/Block"}}
        pending_ids:
          type: array
          description: The blocks that the node knows and has not refused, but does not hold. They may never arrive.
          items: {$ref: "#/components/schemas/Hash"}
    BlockPage:
      type: object
      required: [blocks, next_cursor]
      properties:
        blocks: {type: array, items: {$ref: "#/components/schemas/Block"}}
        next_cursor: {type: [string, "null"], description: Null on the last page.}
    HeaderHint:
      description: A signed header has passed its checks, and the block is not held yet.
      type: object
      required: [block_id, parent_id, height, header, signature]
      properties:
        block_id: {$ref: "#/components/schemas/Hash"}
        parent_id: {$ref: "#/components/schemas/Hash"}
        height: {$ref: "#/components/schemas/Unsigned"}
        header: {$ref: "#/components/schemas/Hex"}
        signature: {$ref: "#/components/schemas/Hex"}
    DraftHint:
      description: The first transaction_count transactions of a received draft are readable.
      type: object
      required: [draft_id, height, producer_key, transaction_count]
      properties:
        draft_id: {$ref: "#/components/schemas/Hash"}
        height: {$ref: "#/components/schemas/Unsigned"}
        producer_key: {$ref: "#/components/schemas/Hash"}
        transaction_count: {$ref: "#/components/schemas/Unsigned"}
    EventData:
      type: object
      description: Only a pruned event has below_height, and its other fields are zero or empty.
      required: [block_id, parent_id, height, extra]
      properties:
        block_id: {$ref: "#/components/schemas/Hash"}
        parent_id: {$ref: "#/components/schemas/Hash"}
        height: {$ref: "#/components/schemas/Unsigned"}
        extra: {$ref: "#/components/schemas/Hex"}
        below_height: {$ref: "#/components/schemas/Unsigned"}
    HeadRequest:
      type: object
      required: [head_id]
      properties:
        head_id: {$ref: "#/components/schemas/Hash"}
        finalized_id: {type: [string, "null"], description: The default keeps the current one.}
    ChainState:
      type: object
      required: [tip_id, tip_height, head_id, head_height, finalized_id, finalized_height]
      properties:
        tip_id: {$ref: "#/components/schemas/Hash"}
        tip_height: {$ref: "#/components/schemas/Unsigned"}
        head_id: {$ref: "#/components/schemas/Hash"}
        head_height: {$ref: "#/components/schemas/Unsigned"}
        finalized_id: {type: [string, "null"]}
        finalized_height: {$ref: "#/components/schemas/Unsigned"}
    Rejection:
      type: object
      required: [block_id, rejected, tip_id, tip_height]
      properties:
        block_id: {$ref: "#/components/schemas/Hash"}
        rejected: {type: boolean}
        tip_id: {$ref: "#/components/schemas/Hash"}
        tip_height: {$ref: "#/components/schemas/Unsigned"}
    Peer:
      type: object
      required: [node_id, address]
      properties:
        node_id: {$ref: "#/components/schemas/Hash"}
        address: {type: string}
    ConnectedPeer:
      type: object
      required: [node_id, address, direction, wire_version, configured, synchronised, connected_s,
                 silent_s, rtt_ms, min_rtt_ms, loss_percent, sent_bytes, received_bytes]
      properties:
        node_id: {$ref: "#/components/schemas/Hash"}
        address: {type: string}
        direction: {type: string, enum: [inbound, outbound]}
        wire_version: {type: integer, description: The highest version that both nodes support.}
        configured: {type: boolean}
        synchronised: {type: boolean, description: The node has every header that the peer announced.}
        connected_s: {type: number}
        silent_s: {type: number}
        rtt_ms: {type: number}
        min_rtt_ms: {type: number}
        loss_percent: {type: number}
        sent_bytes: {$ref: "#/components/schemas/Unsigned"}
        received_bytes: {$ref: "#/components/schemas/Unsigned"}
    PeerList:
      type: object
      required: [peers, disconnected_peers]
      properties:
        peers: {type: array, items: {$ref: "#/components/schemas/ConnectedPeer"}}
        disconnected_peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}
    ProducerSet:
      type: object
      required: [producers]
      properties:
        producers: {$ref: "#/components/schemas/ProducerList"}
        next_cursor: {type: string, readOnly: true, description: Present if a further page follows.}
    ProducerList:
      type: array
      maxItems: 65536
      items:
        type: object
        description: The heights are inclusive. An absent one is unbounded.
        required: [key]
        properties:
          key: {$ref: "#/components/schemas/Hash"}
          first_height: {$ref: "#/components/schemas/Unsigned"}
          last_height: {$ref: "#/components/schemas/Unsigned"}
    Status:
      type: object
      required: [node_id, stream_key, chain, chain_id, listen, version, ready, not_ready_reason,
                 warnings, peer_count, reachability, tip_id, tip_height, head_id, head_height, finalized_id,
                 finalized_height, prune_height, has_ledger_producers, held_block_count,
                 undelivered_block_count, missing_block_count, delayed_block_count, stored_bytes,
                 draft_count, draft_bytes, pool_transaction_count, pool_bytes, pool_epoch,
                 producer_key]
      properties:
        node_id: {$ref: "#/components/schemas/Hash"}
        stream_key: {$ref: "#/components/schemas/Hash"}
        producer_key: {type: [string, "null"], description: The key with which the node signs.}
        chain: {type: string}
        chain_id: {$ref: "#/components/schemas/Hash"}
        listen: {type: string}
        version: {type: string}
        ready: {type: boolean}
        not_ready_reason: {type: [string, "null"]}
        warnings:
          type: array
          description: The conditions that need the operator, each with its cause and remedy.
          items: {$ref: "#/components/schemas/Warning"}
        peer_count: {$ref: "#/components/schemas/Unsigned"}
        reachability:
          type: string
          enum: [unknown, public, nat, symmetric_nat, tcp]
          description: >-
            Whether other nodes can dial this one. Only a node with discovery tests it. With tcp,
            UDP is blocked and the node reaches its peers over TCP.
        tip_id: {$ref: "#/components/schemas/Hash"}
        tip_height: {$ref: "#/components/schemas/Unsigned"}
        head_id: {type: [string, "null"], description: Null until the ledger reports one.}
        head_height: {$ref: "#/components/schemas/Unsigned"}
        finalized_id: {type: [string, "null"], description: Null until the ledger reports one.}
        finalized_height: {$ref: "#/components/schemas/Unsigned"}
        prune_height: {$ref: "#/components/schemas/Unsigned"}
        has_ledger_producers:
          {type: boolean, description: False while the producer set is that of the configuration.}
        held_block_count: {$ref: "#/components/schemas/Unsigned"}
        undelivered_block_count:
          {$ref: "#/components/schemas/Unsigned", description: Held and waiting for a parent.}
        missing_block_count:
          {$ref: "#/components/schemas/Unsigned", description: Known from peers and not yet held.}
        delayed_block_count:
          {$ref: "#/components/schemas/Unsigned", description: Their producer exceeds its storage rate limit.}
        draft_count: {$ref: "#/components/schemas/Unsigned"}
        draft_bytes: {$ref: "#/components/schemas/Unsigned"}
        stored_bytes: {$ref: "#/components/schemas/Unsigned"}
        pool_transaction_count: {$ref: "#/components/schemas/Unsigned"}
        pool_bytes: {$ref: "#/components/schemas/Unsigned"}
        pool_epoch: {type: string}
    Diagnostics:
      type: object
      properties:
        simd_kernel: {type: string}
        uplink_mbps: {type: number, description: The estimated capacity.}
        mean_uplink_queue_ms: {type: number, description: A symbol's mean wait for the uplink.}
        socket_drop_count: {$ref: "#/components/schemas/Unsigned"}
        disk_available_bytes: {$ref: "#/components/schemas/Unsigned"}
        hop_delay:
          $ref: "#/components/schemas/Histogram"
          description: From a symbol's kernel timestamp until it can be forwarded.
        deferral_delay:
          $ref: "#/components/schemas/Histogram"
          description: The samples of hop_delay that waited for a late descriptor or announcement.
        counters: {type: object, additionalProperties: {type: number}}
        refusals:
          {type: object, additionalProperties: {type: integer}, description: Headers by reason.}
        bans: {type: array, items: {$ref: "#/components/schemas/Hash"}}
        blocks:
          type: array
          description: The last 64 held blocks.
          items: {$ref: "#/components/schemas/BlockSummary"}
    Histogram:
      type: object
      properties:
        count: {$ref: "#/components/schemas/Unsigned"}
        p50_ms: {type: number}
        p99_ms: {type: number}
        buckets:
          type: array
          description: The non-empty buckets, which are not cumulative.
          items:
            type: object
            properties: {upper_bound_ms: {type: number}, count: {type: integer}}
    BlockSummary:
      type: object
      properties:
        block_id: {$ref: "#/components/schemas/Hash"}
        height: {$ref: "#/components/schemas/Unsigned"}
        origin: {type: string, enum: [published, stream, synchronisation]}
        transaction_count: {$ref: "#/components/schemas/Unsigned"}
        missing_transaction_count: {$ref: "#/components/schemas/Unsigned"}
        missing_bytes: {$ref: "#/components/schemas/Unsigned"}
        fetched_transaction_count: {$ref: "#/components/schemas/Unsigned"}
        fetched_bytes: {$ref: "#/components/schemas/Unsigned"}
        used_symbol_count: {$ref: "#/components/schemas/Unsigned"}
        false_match_count: {$ref: "#/components/schemas/Unsigned"}
        started_at_monotonic_ms: {type: number}
        age_ms:
          type: number
          description: >-
            The estimated time from the start of the publish call until held, as peers report it. If
            hop_count is null, it counts only from the header's arrival.
        hop_count: {type: [integer, "null"], description: The links that the header has crossed.}
        header_peer: {type: [string, "null"], description: The node ID that supplied the header.}
        stage_ms:
          type: object
          description: >-
            Times from the header's arrival, or for a published block from the end of its hashing. A
            stage that did not occur is absent. blockrelay_block_stage_seconds has the same stages.
          properties:
            first_symbol: {type: number, description: The first symbol has arrived.}
            manifest: {type: number, description: The manifest's symbols suffice.}
            matched: {type: number, description: The manifest is matched with the pool.}
            last_symbol: {type: number, description: The repair symbols suffice.}
            decoded: {type: number, description: The missing transactions are recovered.}
            fetch_started: {type: number, description: The node has started to fetch.}
            first_fetched: {type: number, description: The first fetched data has arrived.}
            verified: {type: number, description: The root is checked.}
            written: {type: number, description: The file is durable.}
            held: {type: number, description: The event is durable.}
