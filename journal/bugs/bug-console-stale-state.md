# The console's pages showed what was no longer so, or only a part

| how it showed | cause | fix |
| --- | --- | --- |
| The next user of a tab saw the last one's catalog and SQL. | Only the token was replaced. | A change of token empties the tab's storage, and mounts every component anew. |
| A replaced view kept its old order. | The order was read when the subscription opened, and the same rows make no change. | The watch begins again when the view's definition changes. |
| A resumed view stayed "suspended". | A subscription that had ended was never opened again. | It is, every second, unless the role was refused. |
| "All is well" while the engine was paused. | The verdict ignored the age of its status. | It uses the same test as the banner. |
| Audit found nothing older than 500 records. | The page filtered its listing. | `SHOW AUDIT LOG CONTAINING` searches the gateways' files. |
| An empty search box still filtered. | The box did not show the page's state. | It does. |
| A chart of 100 rows had 60 bars. | It had a silent limit. | It draws every row. |
| Long numbers in a `jsonb` were rounded. | `JSON.parse` rounds them. | The client quotes them before parsing. A reviver cannot see the digits in Node.js 20. |
| Six watched views blocked a browser. | Each holds one of its six connections. | Tabs share three slots, and the others poll. |

**Tests.** `signing.test.js`, `following.test.js` and `sql.test.js` in `testing/console`.
