# A node beside the example ledger. docs/operations.md has the commands.
name: blockrelay

services:
  relay:
    build: ..
    # Behind Docker's NAT, a stale conntrack entry can cut a restarted node off.
    network_mode: host
    environment:
      BLOCKRELAY_CHAIN: ${CHAIN:?the name of the chain}
      BLOCKRELAY_PRODUCER: ${PRODUCERS?the public keys of the producers, separated by commas}
      BLOCKRELAY_SEED: ${SEEDS:-}
      # Passed on only if it is set, for example to /data/producer.key.
      BLOCKRELAY_PRODUCER_KEY:
    volumes: [relay:/data]
    read_only: true
    cap_drop: [ALL]
    restart: unless-stopped

  ledger:
    image: python:3.11-slim
    # The relay's API is on the host's loopback, and its user owns the token.
    network_mode: host
    user: "65534:65534"
    init: true
    environment:
      PYTHONPATH: /source/clients/python:/source/examples
    command: python3 -m ledger --database /data/ledger.sqlite run --data-dir /data
    volumes: [relay:/data, ../clients:/source/clients:ro, ../examples:/source/examples:ro]
    depends_on:
      relay: {condition: service_healthy}
    restart: unless-stopped

volumes:
  relay:
