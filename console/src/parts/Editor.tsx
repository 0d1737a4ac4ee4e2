// A SQL editor that completes the catalog's names, and underlines the location of an error.

import { PostgreSQL, sql } from "@codemirror/lang-sql";
import { HighlightStyle, syntaxHighlighting } from "@codemirror/language";
import { setDiagnostics } from "@codemirror/lint";
import { Compartment, Prec } from "@codemirror/state";
import { EditorView, keymap } from "@codemirror/view";
import { tags } from "@lezer/highlight";
import { basicSetup } from "codemirror";
import { useEffect, useRef } from "preact/hooks";
import type { Catalog, Problem } from "../api/types";

const language = new Compartment();
const colours = HighlightStyle.define([
  { tag: [tags.keyword, tags.typeName], color: "var(--accent)" },
  { tag: [tags.string, tags.number, tags.bool, tags.null], color: "var(--good)" },
  { tag: tags.comment, color: "var(--quiet)" },
]);

type Props = { text: string; catalog: Catalog; problem?: Problem; onChange(text: string): void; onRun(): void };

export function Editor(props: Props) {
  const holder = useRef<HTMLDivElement>(null);
  const editor = useRef<EditorView>(null);
  const latest = useRef(props);
  latest.current = props;

  useEffect(() => {
    const extensions = [
      Prec.highest(keymap.of([{ key: "Mod-Enter", run: () => (latest.current.onRun(), true) }])),
      basicSetup,
      language.of([]),
      syntaxHighlighting(colours),
      EditorView.lineWrapping,
      EditorView.contentAttributes.of({ "aria-label": "SQL" }),
      EditorView.updateListener.of(
        ({ docChanged, state }) => docChanged && latest.current.onChange(state.doc.toString()),
      ),
    ];
    const view = (editor.current = new EditorView({ doc: props.text, extensions, parent: holder.current! }));
    view.focus();
    return () => view.destroy();
  }, []);

  useEffect(() => {
    const { items } = props.catalog;
    const schema = Object.fromEntries(items.map(({ name, columns }) => [name, columns.map((column) => column.name)]));
    editor.current!.dispatch({ effects: language.reconfigure(sql({ dialect: PostgreSQL, schema })) });
  }, [props.catalog]);

  useEffect(() => {
    const view = editor.current!;
    const problem = props.problem;
    const marks = problem
      ? [{ ...locate(problem.message, view), severity: "error" as const, message: problem.message }]
      : [];
    view.dispatch(setDiagnostics(view.state, marks));
  }, [props.problem]);

  return <div class="editor" ref={holder} />;
}

/** Locates an error in the text. A syntax error gives its position, and most others quote the name at fault. */
function locate(message: string, { state }: EditorView) {
  const [, line, column] = message.match(/line:? (\d+), column:? (\d+)/i)?.map(Number) ?? [];
  if (line && line <= state.doc.lines) {
    const from = Math.min(state.doc.line(line).from + column - 1, state.doc.length);
    return { from, to: state.wordAt(from)?.to ?? from };
  }
  const name = message
    .match(/"([\w.]+)"|([\w.]+)\(/)
    ?.slice(1)
    .find(Boolean);
  const from = name ? state.doc.toString().search(new RegExp(`\\b${name}\\b`, "i")) : -1;
  return from < 0 ? { from: 0, to: state.doc.length } : { from, to: from + name!.length };
}
