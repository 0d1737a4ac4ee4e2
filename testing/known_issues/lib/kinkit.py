import os

import psycopg
from rig import Postgres, Serve, say, verdict

CONTROL = bool(os.environ.get("CONTROL"))


def compare(cases):
    """Runs each list of statements in a schema of its own, on both. The last one's outcome must agree, unless DeltaFlow refuses an earlier one."""
    servers, wrong = (Serve(), Postgres()), []
    for n, statements in enumerate(cases):
        outcomes = []
        for server in servers:
            c = psycopg.connect(server.dsn, autocommit=True)
            c.execute(f"CREATE SCHEMA s{n}; SET search_path = s{n}")
            for statement in statements:
                try:
                    k = c.execute(statement if server is servers[0] else statement.replace("MATERIALIZED ", ""))
                    outcome = k.fetchall() if k.description else "accepted"
                except psycopg.Error as error:
                    say("refused:", error)
                    outcome = "refused" if statement is statements[-1] else None
                    break
            outcomes.append(outcome)
            c.close()
        assert outcomes[1] is not None
        if outcomes[0] is not None and outcomes[0] != outcomes[1]:
            wrong.append(f"{outcomes[0]} for {outcomes[1]}")
            say(statements[-1], *outcomes)
    verdict(wrong, f"{len(wrong)} of {len(cases)} differ from PostgreSQL: " + "; ".join(wrong))
