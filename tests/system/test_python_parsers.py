"""Seeded properties of the parsers in the Python client and the history checker."""

import contextlib
import json
import random

import pytest

import blockrelay_client as relay
from blockrelay_client.errors import parse_api_error
from blockrelay_client.event_stream import parse_events
from history_builder import HistoryBuilder
from history_checker.command_line import main

INPUT_COUNT = 300
JSON_VALUES = [None, True, -1, 0, 1, 2**70, 1.5, "", "zz", "00", [], [None], [0], {}, {"a": 1}]


@pytest.fixture(params=range(3))
def generator(request):
    return random.Random(request.param)


def mutate_bytes(generator, data):
    start = generator.randint(0, len(data))
    end = start + generator.randrange(3)
    return data[:start] + generator.randbytes(generator.randrange(3)) + data[end:]


def mutate_json(generator, value):
    """Returns a copy in which one member or element, at any depth, is replaced or deleted."""
    if not isinstance(value, dict | list) or not value or generator.random() < 0.1:
        return generator.choice(JSON_VALUES)
    value = value.copy()
    key = generator.choice(list(value) if isinstance(value, dict) else range(len(value)))
    if generator.random() < 0.1:
        del value[key]
    else:
        value[key] = mutate_json(generator, value[key])
    return value


def test_an_accepted_transaction_list_has_one_encoding(generator):
    for _ in range(INPUT_COUNT):
        transactions = [generator.randbytes(generator.randint(1, 9)) for _ in range(3)]
        encoded = relay.encode_transaction_list(transactions)
        assert relay.decode_transaction_list(encoded) == transactions
        mutated = mutate_bytes(generator, encoded)
        with contextlib.suppress(ValueError):
            assert relay.encode_transaction_list(relay.decode_transaction_list(mutated)) == mutated


def test_a_prefix_of_an_event_stream_yields_its_complete_events(generator):
    stream, events_by_end_offset = b"", {}
    for index in range(10):
        data = {"block_id": "b", "parent_id": "a", "height": generator.getrandbits(64)}
        lines = [f"id: a:{index}", "event:held", f"data: {json.dumps(data)}", ": note", "retry: 1"]
        generator.shuffle(lines)
        stream += "\n".join(lines).encode() + b"\n\n"
        events_by_end_offset[len(stream)] = relay.Event(f"a:{index}", "held", **data)
        stream += b": keepalive\n\n" * generator.randrange(2)
    for length in range(len(stream) + 1):
        expected = [event for offset, event in events_by_end_offset.items() if offset <= length]
        assert list(parse_events(stream[:length].splitlines(True))) == expected


def test_any_error_body_gives_an_api_error(generator):
    for _ in range(INPUT_COUNT):
        error = mutate_json(generator, {"error": {"code": "conflict", "message": "text"}})
        body = json.dumps(error).encode()
        assert parse_api_error(409, body).status == 409
        assert parse_api_error(409, mutate_bytes(generator, body)).status == 409


def test_any_history_gives_a_documented_exit_code(generator, tmp_path):
    run = HistoryBuilder(tmp_path)
    run.read_block(1, run.relay_block())
    path = run.finish_run()
    records = [json.loads(line) for line in path.read_text().splitlines()]
    exit_codes = set()
    for _ in range(INPUT_COUNT):
        mutated = records.copy()
        index = generator.randrange(len(records))
        mutated[index] = mutate_json(generator, records[index])
        path.write_text("".join(json.dumps(record) + "\n" for record in mutated))
        exit_codes.add(main([str(path)]))
    assert {1, 2} <= exit_codes <= {0, 1, 2, 3}
