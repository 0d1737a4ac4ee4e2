// A SQL editor that completes the catalog's names, and underlines the location of an error.

import { autocompletion } from "@codemirror/autocomplete";
import { PostgreSQL, sql } from "@codemirror/lang-sql";
import { HighlightStyle, syntaxHighlighting } from "@codemirror/language";
import { setDiagnostics } from "@codemirror/lint";
import { Compartment, type EditorState, Prec } from "@codemirror/state";
import { EditorView, tooltips } from "@codemirror/view";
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

/** The text to run, which is the selection or else all of the editor's, and the offset at which it begins there. */
export type Script = { text: string; from: number; isSelection: boolean };

type Props = {
  text: string;
  catalog: Catalog;
  /** An error, and the script that had it. */
  fault?: { problem: Problem; script: Script };
  onChange(text: string, script: Script): void;
  onRun(): void;
};

export function Editor(props: Props) {
  const holder = useRef<HTMLDivElement>(null);
  const editor = useRef<EditorView>(null);
  const latest = useRef(props);
  latest.current = props;

  useEffect(() => {
    const keydown = ({ key, ctrlKey, metaKey, repeat }: KeyboardEvent) => {
      const isRun = key === "Enter" && (ctrlKey || metaKey);
      if (isRun && !repeat) latest.current.onRun();
      return isRun;
    };
    const extensions = [
      Prec.highest(EditorView.domEventHandlers({ keydown })),
      basicSetup,
      // Enter begins a new line, unless a completion has been chosen with the arrow keys.
      autocompletion({ selectOnOpen: false }),
      // The list of completions keeps clear of the buttons below the editor.
      tooltips({
        tooltipSpace: ({ dom }) => ({ top: 0, left: 0, right: innerWidth, bottom: dom.getBoundingClientRect().bottom }),
      }),
      language.of([]),
      syntaxHighlighting(colours),
      EditorView.lineWrapping,
      EditorView.contentAttributes.of({ "aria-label": "SQL" }),
      EditorView.updateListener.of(
        ({ docChanged, selectionSet, state }) =>
          (docChanged || selectionSet) && latest.current.onChange(state.doc.toString(), scriptOf(state)),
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
    const { fault } = props;
    // The text may have been edited while the script ran.
    const isInPlace = fault && view.state.doc.toString().startsWith(fault.script.text, fault.script.from);
    const marks = isInPlace
      ? [
          {
            ...locate(fault.problem.message, fault.script, view),
            severity: "error" as const,
            message: fault.problem.message,
          },
        ]
      : [];
    view.dispatch(setDiagnostics(view.state, marks));
  }, [props.fault]);

  return <div class="editor" ref={holder} />;
}

function scriptOf({ doc, selection }: EditorState): Script {
  const highlighted = selection.ranges.filter(({ empty }) => !empty);
  if (!highlighted.length) return { text: doc.toString(), from: 0, isSelection: false };
  const text = highlighted.map(({ from, to }) => doc.sliceString(from, to)).join("\n");
  return { text, from: highlighted[0].from, isSelection: true };
}

/** Locates an error in the text. A syntax error gives its position, and most others quote the name at fault. */
function locate(message: string, script: Script, { state }: EditorView) {
  const [, line, column] = message.match(/line:? (\d+), column:? (\d+)/i)?.map(Number) ?? [];
  const lines = state.toText(script.text);
  if (line && line <= lines.lines) {
    const from = script.from + Math.min(lines.line(line).from + column - 1, lines.length);
    return { from, to: state.wordAt(from)?.to ?? from };
  }
  const name = message
    .match(/"([\w.]+)"|([\w.]+)\(/)
    ?.slice(1)
    .find(Boolean);
  const at = name ? script.text.search(new RegExp(`\\b${name}\\b`, "i")) : -1;
  const from = script.from + Math.max(at, 0);
  return { from, to: from + (at < 0 ? script.text : name!).length };
}
