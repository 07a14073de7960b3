// `URLPattern`, on the package urlpattern-polyfill.

import { URLPattern } from "../vendor/urlpattern-polyfill.js";
import { defineTag } from "../web-idl.ts";

defineTag(URLPattern, "URLPattern");

export { URLPattern };
