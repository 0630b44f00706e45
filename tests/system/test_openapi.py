"""docs/openapi.yaml describes every route, and the real requests and responses."""

import json
import re
from urllib.parse import urlencode

import yaml
from jsonschema import Draft202012Validator

from block_format import CHAIN_ID, encode_list
from node_process import REPOSITORY

DOCUMENT = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())


def expand_references(value):
    """Also forbids the properties that a schema does not describe."""
    if isinstance(value, list):
        return list(map(expand_references, value))
    if not isinstance(value, dict):
        return value
    if "$ref" in value:
        section, name = value["$ref"].removeprefix("#/components/").split("/")
        return expand_references(DOCUMENT["components"][section][name])
    expanded = {key: expand_references(item) for key, item in value.items()}
    return expanded | ({"additionalProperties": False} if "properties" in value else {})


OPERATIONS = {
    f"{method.upper()} {path}": operation
    for path, item in expand_references(DOCUMENT["paths"]).items()
    for method, operation in item.items()
    if method != "parameters"
}


def validate_value(value, schema):
    Draft202012Validator.check_schema(schema)
    Draft202012Validator(schema).validate(value)


def test_operations_and_query_parameters_are_those_of_the_router():
    source = (REPOSITORY / "src/api/api_router.cpp").read_text()
    routes = re.findall(r'\{"([A-Z]+)",\s+"(/\S*)",\s+\w+([^}]*)\}', source)
    assert {
        f"{method} {path}": set(re.findall(r"\w+", names)) for method, path, names in routes
    } == {
        re.sub(r"\{\w+\}", "*", name): {
            item["name"] for item in operation.get("parameters", []) if item["in"] == "query"
        }
        for name, operation in OPERATIONS.items()
    }


def test_every_documented_response_matches_a_real_one(start_node):
    peer = start_node()
    node = start_node(peer)
    node.wait_for_status(ready=True)
    node.wait_for_status(tip_id=peer.publish_chain(1)[0])
    checked_responses = set()

    def check_response(name, response):
        key = str(response.status) if response.status < 400 else "default"
        content = OPERATIONS[name]["responses"][key]["content"]
        schema = content[response.headers.get_content_type()]["schema"]
        checked_responses.add((name, key))
        if "application/json" in content:
            validate_value(result := json.load(response), schema)
            return result

    def call_operation(name, path_value="", body=None, **query):
        method, path = re.sub(r"\{\w+\}", path_value, name).split()
        if isinstance(body, dict):
            content = OPERATIONS[name]["requestBody"]["content"]
            validate_value(body, content["application/json"]["schema"])
        with node.open_response(method, f"{path}?unknown=1", body) as response:
            check_response(name, response)
        with node.open_response(method, f"{path}?{urlencode(query)}", body) as response:
            return check_response(name, response)

    body = encode_list([b"a"])
    call_operation("POST /v1/transactions", body=body)
    call_operation("POST /v1/transactions/remove", body=bytes(32))
    for _ in range(2):
        fork = call_operation("POST /v1/blocks", body=body, parent=CHAIN_ID, extra="ab")
    draft_id = call_operation("POST /v1/drafts", height=2)["draft_id"]
    call_operation("POST /v1/drafts/{draft_id}/transactions", draft_id, body, first_index=0)
    call_operation("GET /v1/blocks", height=1)
    call_operation("GET /v1/pending-blocks", height=1)
    call_operation("POST /v1/peers", body={"address": f"{'12' * 32}@{peer.options['listen']}"})
    call_operation("PUT /v1/producers", body=node.get_json("/v1/producers"))
    call_operation("PATCH /v1/producers", body={"add": [{"key": "12" * 32}], "remove": ["34" * 32]})
    for name in OPERATIONS:
        if name.startswith("GET"):
            call_operation(name, draft_id if "draft_id" in name else fork["block_id"])
    call_operation("DELETE /v1/drafts/{draft_id}", draft_id)
    call_operation("DELETE /v1/peers/{node_id}", "12" * 32)
    call_operation("POST /v1/blocks/{block_id}/reject", fork["block_id"])
    call_operation("DELETE /v1/blocks/{block_id}/reject", fork["block_id"])
    events = node.read_events(1)
    call_operation("PUT /v1/head", body={"head_id": events[0]["block_id"]})
    call_operation("POST /v1/prune", body={"below_height": 2})
    events += node.read_events(1, last_event_id=events[0]["id"])
    call_operation("POST /v1/prune/undo", body={"from_height": 1})
    for event in events:
        del event["id"], event["event"]
        validate_value(event, expand_references(DOCUMENT["components"]["schemas"]["EventData"]))
    assert checked_responses == {
        (name, key) for name, operation in OPERATIONS.items() for key in operation["responses"]
    }
