"""pgcli: loads its completions as it does at its start, completes a query, and runs one and some backslash commands."""

import os

from pgcli.completion_refresher import CompletionRefresher
from pgcli.pgcompleter import PGCompleter
from pgcli.pgexecute import PGExecute
from pgspecial import PGSpecial
from prompt_toolkit.document import Document

executor = PGExecute(*(os.environ[name] for name in ["PGDATABASE", "PGUSER", "PGPASSWORD", "PGHOST", "PGPORT"]))
completer = PGCompleter(smart_completion=True)
for refresh in CompletionRefresher.refreshers.values():
    refresh(completer, executor)
for typed in ["SELECT * FROM stoc", "SELECT * FROM hubs h WHERE h."]:
    print(sorted(completion.text for completion in completer.get_completions(Document(typed), None) if "(" not in completion.text))
for command in ["SELECT * FROM stock ORDER BY 1", r"\dt", r"\d stock"]:
    for _, rows, headers, status, *_ in executor.run(command, PGSpecial()):
        print(headers, list(rows), status)
