"""Holds a server to the OpenAPI description that it serves. Takes its address and its token.

The description must have every route in the gateway's source, every method and option that the server owns to, and every field
that it sends. And every status that the description names must be seen, so that neither can change without the other.
"""

import json
import re
import sys
from http.client import HTTPConnection
from pathlib import Path

import yaml
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

ADDRESS, TOKEN = sys.argv[1:]
GATEWAY = Path(__file__).parents[3] / "crates/gateway/src"
seen = set()


def send(method, target, body=None, token=TOKEN, **headers):
    connection = HTTPConnection(ADDRESS)
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    connection.request(method, target, body, headers | ({"Authorization": f"Bearer {token}"} if token else {}))
    return connection.getresponse()


def closed(schema):
    """Clients should let by a field that they don't know. We shouldn't."""
    if isinstance(schema, list):
        return [closed(part) for part in schema]
    if not isinstance(schema, dict):
        return schema
    is_object = schema.get("type") == "object"
    return ({"additionalProperties": False} if is_object else {}) | {name: closed(part) for name, part in schema.items()}


DESCRIPTION = yaml.safe_load(send("GET", "/openapi.yaml"))
validate(DESCRIPTION)
PATHS, COMPONENTS = DESCRIPTION["paths"], closed(DESCRIPTION["components"])


def followed(part):
    return COMPONENTS[part["$ref"].split("/")[2]][part["$ref"].split("/")[3]] if "$ref" in part else part


def check(status, method, target, body=None, meanwhile=None, **options):
    """Sends a request, and holds the reply to the description. A stream is read until `meanwhile` has ended it."""
    path = next(path for path in PATHS if re.fullmatch(path.replace("{name}", r"\w+"), target.split("?")[0]))
    reply = send(method, target, body, **options)
    assert reply.status == status, f"{method} {target}: {reply.status} {reply.read()}"
    seen.add((path, method, str(status)))
    kind = reply.headers.get_content_type()
    schema = followed(PATHS[path][method.lower()]["responses"][str(status)])["content"][kind].get("schema")
    if schema:
        first = reply.readline()
        meanwhile and meanwhile()
        lines = (first + reply.read()).decode().splitlines()
        values = [json.loads(line.removeprefix("data: ")) for line in lines if line and not line.startswith("id: ")]
        for value in values:
            Draft202012Validator(schema | {"components": COMPONENTS}).validate(value)
        return values[-1]


def sql(script):
    return check(200, "POST", "/v1/sql", script)


def batch(status, lines, target="/v1/tables/events/rows", **headers):
    return check(status, "POST", target, "\n".join(["n,at", *lines]), Content_Type="text/csv", **headers)


def routes_methods_and_options():
    # The console's files are routed by name, and only its page is of interest.
    sources = [source.read_text() for source in GATEWAY.rglob("*.rs") if source.name != "console.rs"]
    routes = {route.strip('"') for source in sources for route in re.findall(r"\.(?:route|nest)\w*\(\s*([^,]+),", source)}
    assert routes | {"/"} == set(PATHS), f"docs/reference/openapi.yaml and the gateway differ on {(routes | {'/'}) ^ set(PATHS)}"
    for path, operations in PATHS.items():
        allowed = set(send("TRACE", path.format(name="x")).headers["Allow"].lower().split(",")) - {"head"}
        assert allowed == set(operations), f"{path} takes {allowed}"
        for method, operation in operations.items():
            reply = send(method.upper(), path.format(name="x") + "?unheard_of=1")
            complaint = reply.read().decode() if reply.status == 400 else ""
            known = re.search("unknown field `unheard_of`(.*)", complaint)
            described = {it["name"] for it in map(followed, operation.get("parameters", [])) if it["in"] == "query"}
            assert set(re.findall(r"`(\w+)`", known[1] if known else "")) == described, f"{path}: {complaint}"


def answers():
    sql("""CREATE TABLE events (n int, at timestamptz) WITH (event_time = 'at', lateness = '1 hour');
           CREATE TABLE keyed (n int PRIMARY KEY); CREATE VIEW plain AS SELECT * FROM keyed;
           CREATE MATERIALIZED VIEW inverse AS SELECT 1 / n AS x, at, ARRAY[n] FROM events ORDER BY x""")
    [[now]] = sql("SELECT now()")["rows"]
    good, late, pair = f"1,{now}", "1,2000-01-01", {"Deltaflow_Producer": "p", "Deltaflow_Sequence": "1"}
    assert batch(200, [good], **pair)["time"] == batch(200, [good], **pair)["time"]
    batch(409, [good, good], **pair)
    batch(207, [good, late])
    batch(422, [late])
    check(200, "GET", "/v1/tables/events/loads")
    batch(413, [good] * 100_001)
    batch(404, [good], "/v1/tables/nothing/rows")
    batch(400, [good], "/v1/tables/events/rows?op=merge")
    check(400, "POST", "/v1/sql", "SELECT nn FROM events")
    check(413, "POST", "/v1/sql", " " * (17 << 20))

    check(200, "GET", "/v1/views/inverse?bigint=string")
    for status, table, limit in (200, "events", 1), (404, "nothing", 1), (400, "events", 0):
        check(status, "GET", f"/v1/tables/{table}/rows?limit={limit}")
    sql("CREATE TABLE notes AS SELECT repeat('x', 3000) || n AS note FROM generate_series(1, 3) n")
    cursor = check(200, "GET", "/v1/tables/notes/rows?limit=1")["next"]
    sql("DELETE FROM notes WHERE note LIKE '%1'")
    check(410, "GET", f"/v1/tables/notes/rows?limit=1&cursor={cursor}")
    for status, view, option in (404, "nothing", "1"), (410, "inverse", "1"), (400, "inverse", "soon"):
        check(status, "GET", f"/v1/views/{view}?as_of={option}")
        check(status, "GET", f"/v1/subscribe?views={view}&after={option}")
    batch(200, [f"0,{now}"])
    check(409, "GET", "/v1/views/inverse")
    for kind in "application/x-ndjson", "text/event-stream":
        sql("CREATE MATERIALIZED VIEW brief AS SELECT count(*) FROM events")
        drop = lambda: sql("DROP MATERIALIZED VIEW brief")
        assert "error" in check(200, "GET", "/v1/subscribe?views=inverse,brief", meanwhile=drop, Accept=kind)

    [[*_, signer]] = sql("CREATE TOKEN signer FOR ROLE admin")["rows"]
    check(400, "POST", "/v1/signed-tokens", '{"query": "TABLE nothing"}', token=signer)
    wanted = '{"query": "SELECT * FROM keyed WHERE n = $1", "parameters": [1]}'
    signed = check(200, "POST", "/v1/signed-tokens", wanted, token=signer)["token"]
    assert "error" in check(200, "GET", f"/v1/subscribe?token={signed}", meanwhile=lambda: sql("DROP TOKEN signer"), token=None)

    plain = [path for path, operations in PATHS.items() if "parameters" not in operations.get("get", {"parameters"})]
    snapshot = {path: check(200, "GET", path) for path in [*plain, "/v1/backup"]}["/v1/backup"]
    for status, name in (200, snapshot["manifest"]), (410, "tables/1.0123456789abcdef.parquet"), (400, "../lock"):
        check(status, "GET", f"/v1/backup/blob?name={name}&tick={snapshot['tick']}")


def doors():
    [[*_, powerless]] = sql("CREATE ROLE powerless; CREATE TOKEN key FOR ROLE powerless")["rows"]
    for path, operations in PATHS.items():
        target = path.format(name="events" if "tables" in path else "inverse") + "?views=inverse" * ("subscribe" in path)
        for method, operation in operations.items():
            call = lambda status, token: check(status, method.upper(), target, token=token, Content_Type="text/csv")
            call(200 if operation.get("security") == [] else 401, None)
            call(403 if "403" in operation["responses"] else 200, powerless)


routes_methods_and_options()
answers()
doors()
described = {(path, method.upper(), status) for path in PATHS for method, it in PATHS[path].items() for status in it["responses"]}
# Two transactions must race for this one, as they do in the tests of counters.
unseen = {it for it in described - seen if it[2] != "default"} - {("/v1/sql", "POST", "409")}
assert not unseen, f"nothing here brings about {unseen}"
