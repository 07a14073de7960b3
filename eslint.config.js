import javascript from "@eslint/js";
import { defineConfig, globalIgnores } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

export default defineConfig(
  globalIgnores(["target", "**/dist", "**/.venv", "**/.pindb", "crates/javascript/builtins/vendor/*.js"]),
  javascript.configs.recommended,
  typescript.configs.strict,
  {
    // In TypeScript files the compiler checks global names.
    files: ["**/*.{js,mjs,cjs}"],
    languageOptions: { globals: { ...globals.browser, ...globals.node, WebSocketPair: "readonly" } },
  },
  {
    files: ["**/*.ts"],
    rules: { "@typescript-eslint/explicit-module-boundary-types": "error" },
  },
  { rules: { eqeqeq: ["error", "smart"] } },
);
