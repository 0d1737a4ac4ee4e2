// ESLint's recommended rules. `scripts/setup.sh` installs the packages in the folder that ESLINT_HOME names, and not
// beside the console's, because typescript-eslint needs an older TypeScript than the console is checked with.
import { createRequire } from "node:module";

const require = createRequire(`${process.env.ESLINT_HOME}/`);
const globals = require("globals");

export default [
  require("@eslint/js").configs.recommended,
  ...require("typescript-eslint").configs.recommended,
  { languageOptions: { globals: { ...globals.browser, ...globals.node } } },
];
